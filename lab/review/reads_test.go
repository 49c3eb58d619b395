package review

import (
	"io"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"slices"
	"testing"
	"time"
)

func TestGoodDigestsAfterTheDeadlineFailTheRun(t *testing.T) {
	gateway := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		io.WriteString(w, `{"result":[{"name":"host-0-0","digest":"0x1"}]}`)
	}))
	defer gateway.Close()
	for left, late := range map[time.Duration]bool{time.Hour: false, -time.Second: true} {
		path := filepath.Join(t.TempDir(), "record.gz")
		c := &client{recorder: must(newRecorder(path, []string{gateway.URL})), deadline: time.Now().Add(left)}
		c.lastDigests()
		if err := c.close(); err != nil {
			t.Fatal(err)
		}
		// TestEveryCheckCanFail shows that such a line fails a run.
		if got := slices.ContainsFunc(must(readRecord(path)), func(c *call) bool { return c.Method == gaveUp }); got != late {
			t.Errorf("with %v left, the client gave up: %v", left, got)
		}
	}
}
