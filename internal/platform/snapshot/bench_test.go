package snapshot_test

import (
	"context"
	"io"
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/platform/certs"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/node/nodetest"
	"weft.dev/weft/internal/platform/snapshot"
)

// BenchmarkFetch copies 24 files of 16 MiB from disk to disk, over loopback.
func BenchmarkFetch(b *testing.B) {
	const files, fileBytes = 24, 16 << 20
	dir, disk := b.TempDir(), vfs.Default
	original := dir + "/original"
	if err := snapshot.WriteFile(disk, original, func(w io.Writer) error {
		_, err := io.CopyN(w, rand.NewChaCha8([32]byte{}), fileBytes)
		return err
	}); err != nil {
		b.Fatal(err)
	}
	c := nodetest.New(b, cluster.Shape{})
	c.Start("host-0-0", func(ctx context.Context, env *node.Env) error {
		snapshot.Serve(ctx, &node.Env{FS: disk, Dir: dir, Server: env.Server, Log: env.Log}, func(to string) error {
			err := disk.MkdirAll(to, 0o755)
			for i := 0; i < files && err == nil; i++ {
				err = disk.Link(original, to+"/"+strconv.Itoa(i))
			}
			return err
		})
		return nil
	})
	time.Sleep(100 * time.Millisecond)
	sources := c.Dial(certs.Operator).Hosts(0)
	b.SetBytes(files * fileBytes)
	for b.Loop() {
		if err := snapshot.Fetch(b.Context(), &node.Env{FS: disk}, sources, dir+"/copy", nil); err != nil {
			b.Fatal(err)
		}
		_ = disk.RemoveAll(dir + "/copy")
	}
}
