package roles_test

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"log/slog"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"weft.dev/weft/internal/host"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/ops/roles/rolestest"
	"weft.dev/weft/internal/platform/certs"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/format"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/node/nodetest"
	"weft.dev/weft/internal/platform/snapshot"
	"weft.dev/weft/internal/relay"
	"weft.dev/weft/internal/sequencer"
)

func TestAFolderOfAnotherReleaseIsRefusedAndKept(t *testing.T) {
	if clocktest.Run(t, TestAFolderOfAnotherReleaseIsRefusedAndKept) {
		return
	}
	c := rolestest.Start(t, cluster.Shape{Relays: 1})
	for _, n := range c.File.Nodes {
		c.Stop(n.Name)
	}
	newer := func(f compat.Format) func(vfs.FS, string) error {
		return func(disk vfs.FS, dir string) error {
			if v, err := format.Of(disk, dir); v != compat.Written {
				return fmt.Errorf("the folder has version %d: %v", v, err)
			}
			return format.Mark(disk, dir, f.Newest+1)
		}
	}
	label := func(line string) func(vfs.FS, string) error {
		return func(disk vfs.FS, _ string) error {
			return snapshot.WriteFile(disk, nodetest.Dir+"/label", func(w io.Writer) error {
				_, err := fmt.Fprintf(w, "%s\n%08x\n", line, crc32.ChecksumIEEE([]byte(line)))
				return err
			})
		}
	}
	for _, test := range []struct {
		name, folder string
		role         node.Role
		change       func(disk vfs.FS, dir string) error
	}{
		{"host-0-0", host.StateFolder, host.Run, newer(compat.Store)},
		{"relay-0", "relay", relay.Run, newer(compat.Archive)},
		{"sequencer-0", "raft", sequencer.Run, newer(compat.RaftLog)},
		{"host-0-0", host.StateFolder, host.Run, label(`{"Role":"host"}`)},
		{"host-0-0", host.StateFolder, host.Run, label(`{"Format":200,"Roster":"in another form"}`)},
	} {
		disk, dir := c.FS(test.name).(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{}), nodetest.Dir+"/"+test.folder
		if err := test.change(disk, dir); err != nil {
			t.Fatal(err)
		}
		files := func() []string {
			names, _ := disk.List(dir)
			return slices.Sorted(slices.Values(names))
		}
		before := files()
		self, _ := c.File.Node(test.name)
		config := node.Config{Self: self, Cluster: c.File, Certs: certs.Beside(c.Path), Sockets: clocktest.Sockets(), FS: disk, Dir: nodetest.Dir, Log: slog.New(slog.DiscardHandler)}
		err := node.Serve(t.Context(), config, test.role)
		if t.Log(err); !errors.Is(err, compat.ErrUnknown) || !slices.Equal(files(), before) {
			t.Errorf("%s: got %v, and %v became %v", dir, err, before, files())
		}
	}
}
