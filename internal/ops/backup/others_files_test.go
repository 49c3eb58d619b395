package backup_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"weft.dev/weft/internal/history"
	"weft.dev/weft/internal/host"
	"weft.dev/weft/internal/host/hosttest"
	"weft.dev/weft/internal/host/store"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/ops/backup"
	"weft.dev/weft/internal/ops/restore"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/node/nodetest"
)

func TestABackupTakesOverNoFolderThatHoldsSomething(t *testing.T) {
	if clocktest.Run(t, TestABackupTakesOverNoFolderThatHoldsSomething) {
		return
	}
	r := hosttest.NewWithHistory(t, 2, 0, 600)
	r.Run(100)
	for path, taken := range map[string]bool{"cluster.json": false, "work/thesis": false, "history/segments/1": false, "lock": false, "lost+found/1": true} {
		b := newBackup(t, r)
		b.FS, b.Dir = vfs.Default, t.TempDir()
		file := filepath.Join(b.Dir, path)
		if os.MkdirAll(filepath.Dir(file), 0o755) != nil || os.WriteFile(file, []byte("mine"), 0o644) != nil {
			t.Fatal("can't write", file)
		}
		err := b.Keep(t.Context(), r.Operator, once)
		content, _ := os.ReadFile(file)
		if names, _ := b.FS.List(b.Dir); (err == nil) != taken || string(content) != "mine" || !taken && len(names) > 1 {
			t.Errorf("with %s it gave %v, and left %v", path, err, names)
		}
	}
}

func TestARestoreDestroysNoOldState(t *testing.T) {
	if clocktest.Run(t, TestARestoreDestroysNoOldState) {
		return
	}
	r := hosttest.NewWithHistory(t, 2, 0, retentionSeconds)
	r.Run(100)
	r.Stop(replicas[0]) // its store begins before the others', as an archive host's does
	archive, ordinary := r.CopyDisk(replicas[0]), r.CopyDisk(replicas[0])
	r.StartHost(replicas[0])
	r.Pruned(0, r.Last()+100)
	b := newBackup(t, r)
	if err := b.Keep(t.Context(), r.Operator, backup.Schedule{Groups: []entry.Group{0}}); err != nil {
		t.Fatal(err)
	}
	oldest := func(disk vfs.FS, name string) entry.Position {
		s, err := store.Open(disk, nodetest.Dir+"/"+name, store.Options{})
		if err != nil {
			t.Fatal(err)
		}
		defer s.Close()
		return s.Oldest()
	}
	want := oldest(archive, host.StateFolder)
	for range 2 {
		for disk, isArchive := range map[vfs.FS]bool{archive: true, ordinary: false} {
			if _, err := restore.Node(t.Context(), b, cluster.Node{Name: replicas[0], Role: cluster.Host, Archive: isArchive}, disk, nodetest.Dir); err != nil {
				t.Fatal(err)
			}
		}
	}
	names, _ := archive.List(nodetest.Dir)
	if got := oldest(archive, host.StateFolder); got != want || slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, host.AsideFolder) }) {
		t.Errorf("the archive began at %d, and now at %d; its folder has %v", want, got, names)
	}
	if aside, now := oldest(ordinary, host.AsideFolder), oldest(ordinary, host.StateFolder); aside != want || now <= want {
		t.Errorf("an ordinary store began at %d. What is aside begins at %d, and the restored one at %d", want, aside, now)
	}
}

// The log has gone on since the backup, and the only history node has then lost its disk.
func TestARestoreSaysIfNothingLeadsOnFromTheBackup(t *testing.T) {
	if clocktest.Run(t, TestARestoreSaysIfNothingLeadsOnFromTheBackup) {
		return
	}
	r := hosttest.NewWithHistory(t, 2, 0, retentionSeconds)
	r.Run(100)
	b := newBackup(t, r)
	backUp(t, r, b)
	r.Pruned(0, r.Last()+100)
	b.Network = r.Dial(replicas[0])
	restore := func() error {
		_, err := restore.Node(t.Context(), b, cluster.Node{Name: replicas[0], Role: cluster.Host}, vfs.NewMem(), nodetest.Dir)
		return err
	}
	for _, name := range replicas {
		r.Stop(name)
	}
	mustSucceed(t, restore())
	r.Stop("history-0")
	r.SetFS("history-0", vfs.NewCrashableMem())
	r.Start("history-0", history.Run)
	mustFail(t, restore(), "the group will stay down")
}

// The history node has lost what follows the archive's store, and the cluster file does not say so.
func TestARestoreThatKeepsAnArchiveBringsItsGroupBack(t *testing.T) {
	if clocktest.Run(t, TestARestoreThatKeepsAnArchiveBringsItsGroupBack) {
		return
	}
	r := hosttest.NewWithHistory(t, 2, 0, retentionSeconds)
	r.Run(100)
	r.Stop(replicas[0])
	archive := r.CopyDisk(replicas[0])
	r.StartHost(replicas[0])
	r.Pruned(0, r.Last()+100)
	b := newBackup(t, r)
	if err := b.Keep(t.Context(), r.Operator, backup.Schedule{Groups: []entry.Group{0}}); err != nil {
		t.Fatal(err)
	}
	keeper := r.File.WithRole(cluster.History)[0].Name
	r.Stop(keeper)
	r.SetFS(keeper, vfs.NewCrashableMem())
	r.Start(keeper, history.Run)
	for _, name := range replicas {
		r.Stop(name)
	}
	if _, err := restore.Node(t.Context(), b, cluster.Node{Name: replicas[0], Role: cluster.Host, Archive: true}, archive, nodetest.Dir); err != nil {
		t.Fatal(err)
	}
	r.SetFS(replicas[0], archive)
	r.StartHost(replicas[0])
	for deadline := time.Now().Add(20 * time.Second); r.Env(replicas[0]).NotReady() != ""; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the restore succeeded, but its host is not ready:", r.Env(replicas[0]).NotReady())
		}
	}
}
