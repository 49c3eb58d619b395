package store_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/host/store"
	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

// An ownersModel is a log of random writes, with the owner that each key must have and the credits that are due.
// Its two groups hand all the state back and forth.
type ownersModel struct {
	t        *testing.T
	random   *rand.Rand
	keys     []entry.Key
	rules    compat.Version
	position entry.Position
	host     entry.Group
	mirrors  bool

	values map[entry.Key]common.Hash
	owners map[entry.Key]uint16
	due    map[string]int64

	disks  [2]vfs.FS
	stores [2]*store.Store
}

var everything = entry.Range{Last: common.MaxAddress}

func (m *ownersModel) open(g entry.Group) {
	var err error
	m.stores[g], err = store.Open(m.disks[g], "store", store.Options{Group: g})
	must(m.t, err)
}

// apply gives an entry to its participants, whose stores may then be synced or opened again.
func (m *ownersModel) apply(e *entry.Entry, o *entry.Outcome, participants ...entry.Group) {
	m.position++
	e.Position, e.Rules, o.Position = m.position, m.rules, m.position
	for g := range entry.Group(2) {
		must(m.t, m.stores[g].Apply(nil, m.position-1))
	}
	for _, g := range participants {
		must(m.t, m.stores[g].Apply([]protocol.Result{protocol.ResultOf(e, o, g)}, m.position))
		switch m.random.IntN(60) {
		case 0:
			must(m.t, m.stores[g].Close())
			m.open(g)
		case 1, 2:
			must(m.t, m.stores[g].Sync())
		}
	}
}

func (m *ownersModel) transact(count int) {
	for range count {
		e, o := &entry.Entry{Payer: uint16(1 + m.random.IntN(3))}, &entry.Outcome{Verdict: entry.Committed}
		for _, i := range m.random.Perm(len(m.keys))[:3] {
			k := m.keys[i]
			c := entry.Change{Key: k, Group: m.host, Before: m.values[k], After: word(uint64(m.random.IntN(3)))}
			o.Changes, m.values[k] = append(o.Changes, c), c.After
			switch filled, cleared := c.Before == word(0), c.After == word(0); {
			case filled == cleared, m.rules == compat.Version1:
			case filled:
				m.owners[k] = e.Payer
			case m.owners[k] == entry.NoPayer:
				m.due[k.Contract().Hex()] += entry.KeyBytes
			default:
				m.due[fmt.Sprint("team ", m.owners[k])] += entry.KeyBytes
			}
		}
		if m.mirrors {
			e.Moves = []entry.Move{{Range: everything, To: 1 - m.host, Step: entry.Mirror}}
			m.apply(e, o, 0, 1)
		} else {
			m.apply(e, o, m.host)
		}
	}
}

func (m *ownersModel) scan(g entry.Group, at entry.Position) *protocol.ScanReply {
	must(m.t, m.stores[g].Apply(nil, m.position))
	page, err := m.stores[g].Scan(&protocol.ScanRequest{At: at, Owners: true})
	must(m.t, err)
	return page
}

// move has transactions come between all its steps, and between a page's position, its reading and its Copy.
func (m *ownersModel) move() {
	from, to := m.host, 1-m.host
	m.mirrors = true
	m.transact(m.random.IntN(10))
	at := m.position
	m.transact(m.random.IntN(10))
	page := m.scan(from, at)
	m.transact(m.random.IntN(10))
	copied := &entry.Outcome{Verdict: entry.Void}
	for _, k := range page.Keys {
		copied.Changes = append(copied.Changes, entry.Change{Key: k, Group: from, Before: m.values[k], After: m.values[k]})
	}
	m.apply(&entry.Entry{Moves: []entry.Move{{Range: everything, To: to, Step: entry.Copy, Owners: page.Owners}}}, copied, to)
	m.transact(m.random.IntN(10))
	m.host, m.mirrors = to, false
	drop := entry.Move{Range: everything, To: to, Step: entry.Drop, Keys: m.scan(from, m.position).Keys}
	m.apply(&entry.Entry{Moves: []entry.Move{drop}}, &entry.Outcome{Verdict: entry.Void}, from)
}

// credits adds up the stores' totals, which it reads in small reports.
func credits(stores ...*store.Store) map[string]int64 {
	sums := map[string]int64{}
	for _, s := range stores {
		for after := entry.Position(0); after < s.LastCredit(); {
			report := s.Credits(after, 2)
			for _, total := range report.Teams {
				sums[fmt.Sprint("team ", total.Team)] += total.Bytes
			}
			for _, total := range report.Contracts {
				sums[total.Contract.Hex()] += total.Bytes
			}
			after = report.Through
		}
	}
	return sums
}

func TestEachClearedKeyIsCreditedOnceToItsOwner(t *testing.T) {
	t.Parallel()
	for seed := range uint64(12) {
		m := &ownersModel{
			t: t, random: rand.New(rand.NewPCG(seed, 0)), rules: compat.Version1, disks: [2]vfs.FS{vfs.NewMem(), vfs.NewMem()},
			values: map[entry.Key]common.Hash{}, owners: map[entry.Key]uint16{}, due: map[string]int64{},
		}
		genesis := [2]*entry.Outcome{{}, {}}
		for i := range byte(40) {
			k := entry.Key{Address: common.Address{1 + i%4}, Slot: common.Hash{i}}
			if i%4 == 3 {
				k = entry.Key{Address: common.Address{9, i}, Kind: entry.Balance}
			}
			if m.keys = append(m.keys, k); i%8 == 0 || i%8 == 3 {
				m.values[k] = word(7)
				genesis[0].Changes = append(genesis[0].Changes, entry.Change{Key: k, After: word(7)})
			}
		}
		for g := range entry.Group(2) {
			m.open(g)
			must(t, m.stores[g].Apply([]protocol.Result{{Outcome: genesis[g]}}, 0))
		}
		if seed%2 == 0 {
			m.transact(20)
		}
		if seed%4 == 0 {
			for g := range entry.Group(2) {
				must(t, store.ForgetOwners(m.stores[g]))
			}
		}
		m.rules = compat.Version2
		for range 8 {
			m.transact(m.random.IntN(30))
			m.move()
			page := m.scan(m.host, m.position)
			for i, k := range page.Keys {
				if page.Owners[i] != m.owners[k] {
					t.Fatalf("seed %d: after the move that ends at %d, %+v is team %d's, want %d's", seed, m.position, k, page.Owners[i], m.owners[k])
				}
			}
		}
		if got := credits(m.stores[:]...); !maps.Equal(got, m.due) {
			t.Errorf("seed %d: the credits are %v, want %v", seed, got, m.due)
		}

		// A replica with an empty disk takes its peer's stored results, all at once.
		for g, peer := range m.stores {
			replica, err := store.Open(vfs.NewMem(), "store", store.Options{Group: entry.Group(g)})
			must(t, err)
			results, through, err := peer.Results(0, 0, 1<<30)
			must(t, err)
			must(t, replica.Apply(append([]protocol.Result{{Outcome: genesis[g]}}, results...), through))
			if got, want := credits(replica), credits(peer); !maps.Equal(got, want) {
				t.Errorf("seed %d: a replica of group %d has the credits %v, and its peer %v", seed, g, got, want)
			}
			must(t, replica.Close())
			must(t, peer.Close())
		}
	}
}

// BenchmarkOwners applies transfers that each overwrite one slot, fill one and clear one, among 200,000 that are filled.
// Its CPU figure includes flushes and compactions.
func BenchmarkOwners(b *testing.B) {
	const filled, batch = 200_000, 750
	for _, teams := range []int{1, 9000} {
		b.Run(fmt.Sprint(teams, " teams"), func(b *testing.B) {
			s, err := store.Open(vfs.Default, b.TempDir(), store.Options{})
			must(b, err)
			defer s.Close()
			must(b, s.Apply([]protocol.Result{{Outcome: new(entry.Outcome)}}, 0))
			results := make([]protocol.Result, batch*b.N)
			for i := range results {
				o := &entry.Outcome{Position: entry.Position(i + 1), Verdict: entry.Committed}
				o.Changes = []entry.Change{{Key: slot(0), Before: word(uint64(i)), After: word(uint64(i + 1))}, {Key: slot(i + 1), After: word(1)}}
				if i >= filled {
					o.Changes = append(o.Changes, entry.Change{Key: slot(i + 1 - filled), Before: word(1)})
				}
				results[i] = protocol.Result{Record: protocol.Record{Position: o.Position}, Outcome: o, Payer: uint16(1 + i%teams)}
			}
			b.ResetTimer()
			began := processCPU()
			for i := range b.N {
				must(b, s.Apply(results[batch*i:batch*(i+1)], entry.Position(batch*(i+1))))
				if i%100 == 99 {
					must(b, s.Sync())
				}
			}
			must(b, s.Sync())
			b.ReportMetric(float64((processCPU()-began).Microseconds())/float64(len(results)), "cpu-µs/result")
			b.ReportMetric(float64(s.DiskBytes())/float64(len(results)), "disk-B/result")
		})
	}
}
