package store_test

import (
	"errors"
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/host/store"
	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/rpc"
)

func TestARewoundStoreAgreesWithAModelThatNeverHadTheRest(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		m, fs := &model{Rand: rand.New(rand.NewPCG(seed, 0))}, vfs.NewMem()
		s := open(t, fs)
		must(t, s.Apply(m.grow(2), m.through))
		recent := func() entry.Position { return m.through - min(m.through, entry.Position(m.IntN(200))) }
		for range 200 {
			switch m.IntN(10) {
			case 0:
				must(t, s.Sync())
			case 1, 2:
				must(t, s.Prune(recent()/8*7*entry.Position(seed%2))) // an archive's epochs stay
			case 3:
				to, oldest := recent(), s.Oldest()
				must(t, s.Close())
				err := store.Rewind(fs, "state", 0, to)
				if s = open(t, fs); to < oldest && rpc.CodeOf(err) == rpc.Pruned {
					break
				}
				m.through, m.results = to, m.between(0, to)
				last := m.results[len(m.results)-1].Record.Position
				if end, _ := s.Position(); err != nil || end != to || s.Oldest() != oldest || s.LastResult() != last && last >= oldest {
					t.Fatalf("seed %d: rewound to %d, it has %d to %d, and its last result at %d, not %d: %v", seed, to, s.Oldest(), end, s.LastResult(), last, err)
				}
			default:
				must(t, s.Apply(m.grow(m.IntN(40)), m.through))
			}
			if a, b := max(recent(), 1), max(recent(), 1); m.through > 0 {
				m.checkSlots(t, s)
				m.checkResults(t, s, min(a, b), max(a, b))
				m.checkState(t, s, a)
			}
		}
	}
}

func TestARewoundStoreHasTheOwnersAndCreditsOfThatTime(t *testing.T) {
	t.Parallel()
	for seed := range uint64(12) {
		m := &ownersModel{
			t: t, random: rand.New(rand.NewPCG(seed, 0)), rules: compat.Version2, disks: [2]vfs.FS{vfs.NewMem(), vfs.NewMem()},
			values: map[entry.Key]common.Hash{}, owners: map[entry.Key]uint16{}, due: map[string]int64{},
		}
		genesis := [2]*entry.Outcome{{}, {}}
		for i := range byte(40) {
			k := entry.Key{Address: common.Address{1 + i%4}, Slot: common.Hash{i}}
			if m.keys = append(m.keys, k); i%8 == 0 {
				m.values[k] = word(7)
				genesis[0].Changes = append(genesis[0].Changes, entry.Change{Key: k, After: word(7)})
			}
		}
		for g := range entry.Group(2) {
			m.open(g)
			must(t, m.stores[g].Apply([]protocol.Result{{Outcome: genesis[g]}}, 0))
		}
		for range 6 {
			m.transact(m.random.IntN(30))
			then := *m
			then.values, then.owners, then.due = maps.Clone(m.values), maps.Clone(m.owners), maps.Clone(m.due)
			if m.transact(1 + m.random.IntN(30)); seed%2 == 0 {
				m.move()
			}
			for g := range entry.Group(2) {
				must(t, errors.Join(m.stores[g].Close(), store.Rewind(m.disks[g], "store", g, then.position)))
				then.open(g)
			}
			*m = then
			page := m.scan(m.host, m.position)
			for i, k := range page.Keys {
				if page.Owners[i] != m.owners[k] {
					t.Fatalf("seed %d: at %d, %+v is team %d's, want %d's", seed, m.position, k, page.Owners[i], m.owners[k])
				}
			}
			if got := credits(m.stores[:]...); !maps.Equal(got, m.due) {
				t.Fatalf("seed %d: the credits are %v, want %v", seed, got, m.due)
			}
			m.move()
		}
		must(t, errors.Join(m.stores[0].Close(), m.stores[1].Close()))
	}
}
