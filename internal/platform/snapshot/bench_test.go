package snapshot_test

import (
	"context"
	"encoding/binary"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/platform/certs"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/node/nodetest"
	"weft.dev/weft/internal/platform/snapshot"
)

// BenchmarkFetch copies a database of 24 tables of 16 MiB from disk to disk, over loopback, and reads it through.
func BenchmarkFetch(b *testing.B) {
	const files, fileBytes, valueBytes = 24, 16 << 20, 256
	dir, disk := b.TempDir(), vfs.Default
	options := &pebble.Options{DisableWAL: true, DisableAutomaticCompactions: true, L0StopWritesThreshold: 1000, MemTableSize: 4 * fileBytes}
	options.TargetFileSizes[0] = 2 * fileBytes
	db, err := pebble.Open(dir+"/original", options)
	random, value := rand.NewChaCha8([32]byte{}), make([]byte, valueBytes)
	for i := uint64(1); i <= files*fileBytes/valueBytes && err == nil; i++ {
		random.Read(value)
		if err = db.Set(binary.BigEndian.AppendUint64(nil, i), value, pebble.NoSync); err == nil && i%(fileBytes/valueBytes) == 0 {
			err = db.Flush()
		}
	}
	if err != nil {
		b.Fatal(err)
	}
	defer db.Close()
	c := nodetest.New(b, cluster.Shape{})
	c.Start("host-0-0", func(ctx context.Context, env *node.Env) error {
		snapshot.Serve(ctx, &node.Env{FS: disk, Dir: dir, Server: env.Server, Log: env.Log}, func(to string) error { return db.Checkpoint(to) })
		return nil
	})
	time.Sleep(100 * time.Millisecond)
	sources := c.Dial(certs.Operator).Hosts(0)
	b.SetBytes(files * fileBytes)
	var checking time.Duration
	for b.Loop() {
		var arrived time.Time
		if err := snapshot.Fetch(b.Context(), &node.Env{FS: disk}, sources, dir+"/copy", func(snapshot.Progress) { arrived = time.Now() }); err != nil {
			b.Fatal(err)
		}
		checking += time.Since(arrived)
		_ = disk.RemoveAll(dir + "/copy")
	}
	b.ReportMetric(float64(checking)/float64(b.N), "checking-ns/op")
}
