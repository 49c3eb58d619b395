package machine

import (
	"io"
	"os"
	"testing"
	"time"

	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/ops/launch"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/uptime"
)

func TestAnOrderToDeleteExpires(t *testing.T) {
	if clocktest.Run(t, TestAnOrderToDeleteExpires) {
		return
	}
	const freeze = 15 * time.Second
	deletion := &protocol.Assignment{Current: true, Delete: []string{"host-0-0"}}
	for name, c := range map[string]struct {
		steps     func(*agent)
		isDeleted bool
	}{
		"with no freeze":                   {func(a *agent) { a.take(nil, deletion, uptime.Now()) }, true},
		"after a freeze behind the answer": {steps: func(a *agent) { a.take(nil, deletion, uptime.Now()); time.Sleep(freeze) }},
		"after a freeze before the answer is read": {steps: func(a *agent) {
			askedAt := uptime.Now()
			time.Sleep(freeze)
			a.take(nil, deletion, askedAt)
		}},
		"by an answer that a later one has overtaken": {steps: func(a *agent) {
			askedAt := uptime.Now()
			time.Sleep(protocol.AttendEvery)
			a.take(nil, &protocol.Assignment{Current: true}, uptime.Now())
			a.take(nil, deletion, askedAt)
		}},
	} {
		dir := t.TempDir()
		folder := launch.NodeFolder(dir, "host-0-0")
		launcher, err := launch.Lock(launch.Config{Dir: dir})
		if err == nil {
			defer launcher.Stop()
			err = os.MkdirAll(folder, 0o755)
		}
		if err != nil {
			t.Fatal(err)
		}
		a := &agent{caretaker: caretaker{launcher: launcher, out: io.Discard}}
		c.steps(a)
		err = a.caretaker.tendDisk()
		if _, missing := os.Stat(folder); err != nil || (missing != nil) != c.isDeleted {
			t.Errorf("%s, the folder is deleted: %v (%v)", name, missing != nil, err)
		}
	}
}
