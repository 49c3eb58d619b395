package importer_test

import (
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"weft.dev/weft/internal/model/placement"
	"weft.dev/weft/internal/ops/backup"
	"weft.dev/weft/internal/platform/certs"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/objects/objectstest"
)

// Bug 610. A store that takes long for each small object stands for a contract of gigabytes.
func TestAnUploadEndsThoughItTakesLongToPassWhatHasLeftTheGroup(t *testing.T) {
	if clocktest.Run(t, TestAnUploadEndsThoughItTakesLongToPassWhatHasLeftTheGroup) {
		return
	}
	const (
		slowReads = 4
		readTime  = 19 * time.Second // just within a call's deadline
	)
	n := newNetwork(t, 600)
	var left atomic.Int64
	own := fmt.Sprintf("-group-%d/", placement.ByHash(large, 2))
	store := objectstest.BucketBehind(t, func(r *http.Request) {
		if r.Method == http.MethodGet && strings.Contains(r.URL.Path, own) && left.Add(-1) >= 0 {
			time.Sleep(readTime)
		}
	})
	b := n.newBackup()
	check(b.Keep(t.Context(), n.Dial(certs.Operator), backup.Schedule{Upload: store}))
	n.move(large, 2)
	time.Sleep(time.Second)                                      // for the hosts to store the move's end
	n.Stop(fmt.Sprintf("host-%d-0", placement.ByHash(large, 2))) // which would find the store quick again
	left.Store(slowReads)
	if n.backUp(b); left.Load() > 0 {
		t.Errorf("the host has read only %d objects", slowReads-left.Load())
	}
}
