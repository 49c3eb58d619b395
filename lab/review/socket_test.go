package review

import (
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/gorilla/websocket"
)

func TestASilentSubscriptionOwesALogUnlessItsSocketBreaks(t *testing.T) {
	for name, breaks := range map[string]bool{"lasting": false, "broken": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			gateway := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				conn := must(new(websocket.Upgrader).Upgrade(w, r, nil))
				defer conn.Close()
				for conn.ReadJSON(new(any)) == nil && conn.WriteJSON(reply{Result: []byte(`"0x1"`)}) == nil && !breaks {
				}
			}))
			defer gateway.Close()
			path := filepath.Join(t.TempDir(), "record.gz")
			c := &client{recorder: must(newRecorder(path, []string{gateway.URL})), deadline: time.Now().Add(listenFor + time.Second)}
			c.lastLogs = map[common.Address]mark{{}: {never, 7}}
			c.watch(common.Address{})
			if err := c.close(); err != nil {
				t.Fatal(err)
			}
			// TestEveryCheckCanFail shows that a debt fails a run.
			if owed := must(readRecord(path))[0].Owed; (owed == 0) != breaks {
				t.Errorf("it owes the log at %d", owed)
			}
		})
	}
}
