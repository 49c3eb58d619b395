package backup_test

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"weft.dev/weft/internal/host/hosttest"
	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/ops/backup"
	"weft.dev/weft/internal/ops/recovery"
	"weft.dev/weft/internal/ops/restore"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/format"
	"weft.dev/weft/internal/platform/node/nodetest"
)

func TestNothingIsConvertedWhileAnOlderNodeAnswers(t *testing.T) {
	if clocktest.Run(t, TestNothingIsConvertedWhileAnOlderNodeAnswers) {
		return
	}
	const why = "host-1-2 still runs an earlier release"
	r := hosttest.NewWithHistory(t, 2, 0, 600)
	b := newBackup(t, r)
	r.Run(10)
	backUp(t, r, b)
	r.Stop("host-1-2")
	stop := r.AnswerAsRelease3("host-1-2")
	self, _ := r.File.Node(replicas[0])
	b.Network = r.Dial(self.Name)
	r.Stop(self.Name)
	r.LabelAsRelease3(self.Name)
	_, err := restore.Node(t.Context(), b, self, r.FS(self.Name), nodetest.Dir)
	mustFail(t, err, why)

	names, err := b.FS.List(b.Dir)
	mustSucceed(t, err)
	for _, name := range names {
		if format.Parse(name) != 0 {
			mustSucceed(t, b.FS.Remove(b.Dir+"/"+name))
		}
	}
	mustSucceed(t, format.Mark(b.FS, b.Dir, compat.Version2))
	_, err = restore.Node(t.Context(), b, self, vfs.NewMem(), nodetest.Dir)
	mustFail(t, err, why)
	mustFail(t, b.Keep(t.Context(), r.Operator, once), why)
	if version, err := format.Of(b.FS, b.Dir); version != compat.Version2 {
		t.Errorf("the backup has version %d, %v", version, err)
	}

	stop()
	mustSucceed(t, b.Keep(t.Context(), r.Operator, once))
	_, err = restore.Node(t.Context(), b, self, vfs.NewMem(), nodetest.Dir)
	mustSucceed(t, err)
}

// Bug 704.
func TestABackupIsMarkedWithItsLogsRules(t *testing.T) {
	if clocktest.Run(t, TestABackupIsMarkedWithItsLogsRules) {
		return
	}
	r := hosttest.NewWithHistory(t, 2, 0, 600)
	kept, made := newBackup(t, r), newBackup(t, r)
	backUp(t, r, kept)
	_, err := recovery.Run(t.Context(), made, recovery.Options{Logs: leave(r, "sequencer-0")})
	mustSucceed(t, err)
	for _, b := range []*backup.Backup{kept, made} {
		if version, err := format.Of(b.FS, b.Dir); version != compat.Rules.Newest {
			t.Errorf("the backup has the version %d, %v", version, err)
		}
		_, err := b.Identity()
		mustSucceed(t, err)
	}
}
