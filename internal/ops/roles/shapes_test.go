package roles_test

import (
	"archive/zip"
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"weft.dev/weft/internal/host"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/model/stored"
	"weft.dev/weft/internal/ops/roles"
	"weft.dev/weft/internal/ops/roles/rolestest"
	"weft.dev/weft/internal/platform/certs"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/database"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/node/nodetest"
	"weft.dev/weft/internal/platform/ports"
)

// The commit 5f19178 was never released. Its folders are marked as version 1, but its records have other shapes.
// The file is what its "weft dev --groups 1 --replicas 1 --sequencers 1 --relays 1 --retention 12s" left after 6 s, without certificates and logs.
func TestAFolderOfAnUnreleasedCommitIsRefusedAndKept(t *testing.T) {
	if clocktest.Run(t, TestAFolderOfAnUnreleasedCommitIsRefusedAndKept) {
		return
	}
	dir := t.TempDir()
	packed, err := zip.OpenReader("testdata/5f19178.zip")
	must(t, err)
	defer packed.Close()
	must(t, os.CopyFS(dir, packed))
	file, err := cluster.Load(filepath.Join(dir, cluster.FileName))
	must(t, err)
	var reserved ports.Reservation
	defer reserved.Release()
	must(t, reserved.Assign(file.Nodes))
	keys := t.TempDir()
	must(t, certs.Make(keys, file.Nodes))

	for _, self := range file.Nodes {
		if self.Role == cluster.Gateway { // it stores nothing
			continue
		}
		before := contents(t, dir)
		err := serve(t, node.Config{Self: self, Cluster: file, Certs: keys, Sockets: clocktest.Sockets(), FS: vfs.Default, Dir: filepath.Join(dir, "nodes", self.Name)})
		if t.Log(err); !errors.Is(err, compat.ErrUnknown) {
			t.Errorf("%s gave %v", self.Name, err)
		}
		if !maps.Equal(contents(t, dir), before) {
			t.Errorf("%s has changed a file", self.Name)
		}
	}
}

// Two unreleased commits may both write the present version, and so neither folder is inspected.
func TestARecordOfAnotherShapeIsNoDamage(t *testing.T) {
	if clocktest.Run(t, TestARecordOfAnotherShapeIsNoDamage) {
		return
	}
	c := rolestest.Start(t, cluster.Shape{Relays: 1})
	for _, n := range c.File.Nodes {
		c.Stop(n.Name)
	}
	archiveHead := "\xff\xff\xff\xff\xff\xff\xff\xffA\x00\x00\x00\x00\x00\x00\x00\x00"
	for _, test := range []struct {
		name, folder, key string
		format            compat.Format
	}{
		{"relay-0", "relay", archiveHead, compat.Archive},
		{"sequencer-0", "relay", archiveHead, compat.Archive},
		{"host-0-0", host.StateFolder, "s", compat.Store},
		{"host-0-0", host.StateFolder, "t", compat.Store},
	} {
		disk, dir := c.FS(test.name).(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{}), nodetest.Dir+"/"+test.folder
		const emptyArray = 0x90
		value := append(stored.Begin(nil), emptyArray)
		db, err := database.Open(dir, test.format, database.Options(disk, slog.New(slog.DiscardHandler), func(error) {}))
		must(t, err)
		must(t, errors.Join(db.Set([]byte(test.key), value, pebble.NoSync), db.Flush(), db.Close()))

		self, _ := c.File.Node(test.name)
		err = serve(t, node.Config{Self: self, Cluster: c.File, Certs: certs.Beside(c.Path), Sockets: clocktest.Sockets(), FS: disk, Dir: nodetest.Dir})
		if t.Log(err); !errors.Is(err, compat.ErrUnknown) {
			t.Errorf("%s gave %v", test.name, err)
		}
		db, err = database.OpenToRead(disk, dir)
		must(t, err)
		if got, closer, err := db.Get([]byte(test.key)); err != nil || string(got) != string(value) {
			t.Errorf("%s no longer has the record: %v", test.name, err)
		} else {
			must(t, closer.Close())
		}
		must(t, db.Close())
	}
}

// serve runs a node that should stop by itself.
func serve(t *testing.T, config node.Config) error {
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	config.Log = slog.New(slog.DiscardHandler)
	return roles.Serve(ctx, config)
}

func contents(t *testing.T, dir string) map[string]string {
	files := map[string]string{}
	must(t, filepath.WalkDir(dir, func(path string, e fs.DirEntry, err error) error {
		if err != nil || e.IsDir() {
			return err
		}
		data, err := os.ReadFile(path)
		files[path] = string(data)
		return err
	}))
	return files
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
