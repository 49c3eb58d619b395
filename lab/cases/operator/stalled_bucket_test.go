//go:build slow

package operator_test

import (
	"context"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/devnet"
)

func TestABackupOutlastsOneStalledReplyOfItsBucket(t *testing.T) {
	var stalled atomic.Bool
	store := serveBucket(t, func(bucket http.Handler, w http.ResponseWriter, r *http.Request) {
		ofBackup := strings.Contains(r.Header.Get("Authorization"), "Credential=backup/")
		if ofBackup && r.Method == http.MethodGet && strings.Contains(r.URL.Path, "/segments/") && stalled.CompareAndSwap(false, true) {
			whole := httptest.NewRecorder()
			bucket.ServeHTTP(whole, r)
			for name, values := range whole.Header() {
				w.Header()[name] = values
			}
			w.WriteHeader(whole.Code)
			w.(http.Flusher).Flush()
			<-r.Context().Done()
			return
		}
		bucket.ServeHTTP(w, r)
	})
	n := start(t, devnet.Config{
		Shape: cluster.Shape{Sequencers: 1, Groups: 1, Replicas: 1, History: 1}, Retention: 4 * time.Second, HistoryStore: store,
	})
	n.awaitSealed(n.count(n.deployCounter()))
	backup := filepath.Join(t.TempDir(), "backup")
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	round := exec.CommandContext(ctx, n.Binary(), "backup", "--cluster", n.ClusterFile, "--to", backup)
	round.Env = append(os.Environ(), "AWS_ACCESS_KEY_ID=backup")
	if said, err := round.CombinedOutput(); ctx.Err() != nil || !stalled.Load() {
		t.Fatalf("a reply has stalled: %v. The round ends with %v: %s", stalled.Load(), err, said)
	}
	n.Weft("backup", "--cluster", n.ClusterFile, "--to", backup)
}
