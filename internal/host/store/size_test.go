package store_test

import (
	"crypto/rand"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"weft.dev/weft/internal/host/store"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

// A replica's size decides whether another copies all of it, or only takes its results.
func TestTheSizeCountsCodeAfterARestart(t *testing.T) {
	disk, code := vfs.NewMem(), make([]byte, 1<<20)
	rand.Read(code)
	s, err := store.Open(disk, "state", store.Options{})
	must(t, err)
	must(t, s.Apply([]protocol.Result{{Outcome: &entry.Outcome{Code: [][]byte{code}}}}, 0))
	must(t, s.Close())
	s, err = store.Open(disk, "state", store.Options{})
	must(t, err)
	defer s.Close()
	if size := s.DiskBytes(); size < 1<<20 || size > 2<<20 {
		t.Errorf("it has %d bytes", size)
	}
}
