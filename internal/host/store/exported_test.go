package store_test

import (
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"weft.dev/weft/internal/host/store"
)

func TestAnExportedStoreGoesOnLikeItsOriginal(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		m, fs := &model{Rand: rand.New(rand.NewPCG(seed, 0))}, vfs.NewMem()
		s := open(t, fs)
		must(t, s.ApplyChecked(m.grow(2), m.through))
		for range 12 {
			for range m.IntN(4) {
				must(t, s.ApplyChecked(m.grow(m.IntN(40)), m.through))
				must(t, s.Prune(m.through/2))
			}
			oldest := m.through
			unconfirmed := m.grow(m.IntN(20) * int(seed%2))
			if must(t, s.Apply(unconfirmed, m.through)); len(unconfirmed) == 0 {
				oldest = m.through
			}
			must(t, s.Close())
			var origin store.Origin
			next := vfs.NewMem()
			must(t, store.Import(next, "state", func(yield func(key, value []byte) error) (err error) {
				origin, err = store.Export(fs, "state", yield)
				return err
			}))
			if got, err := store.OriginOf(next, "state"); err != nil || got != origin || got.Position != m.through || got.Oldest != oldest {
				t.Fatalf("seed %d: expected positions %d to %d, and the origin %+v; got %+v, %v", seed, oldest, m.through, origin, got, err)
			}
			fs, s = next, open(t, next)
			m.checkSlots(t, s)
			m.checkState(t, s, max(oldest, 1))
			m.checkState(t, s, m.through)
			m.checkResults(t, s, max(oldest, 1), max(m.through, 1))
			s.NoteChecked(m.through)
		}
	}
}
