package store_test

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"weft.dev/weft/internal/host/store"
	"weft.dev/weft/internal/model/protocol"
)

func TestAnIdleStoreSavesItsNewestProof(t *testing.T) {
	disk := vfs.NewCrashableMem()
	s := open(t, disk)
	must(t, s.Apply(nil, 1))
	for seq := range uint64(3) {
		proof := protocol.Proof{Log: 7, Seq: 1 + seq, Hash: 100 + seq, Position: 1, Block: 1 + seq}
		s.Reach(proof)
		must(t, s.Sync())
		origin, err := store.OriginOf(disk.CrashClone(vfs.CrashCloneCfg{}), "state")
		if must(t, err); origin.Reached != proof {
			t.Fatalf("after a crash the store has the proof %+v, and not %+v", origin.Reached, proof)
		}
	}
}
