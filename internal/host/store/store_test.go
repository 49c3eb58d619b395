package store_test

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/holiman/uint256"

	"weft.dev/weft/internal/host/store"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/rpc"
)

var foreign = common.Address{0xff}

func word(n uint64) common.Hash { return uint256.NewInt(n).Bytes32() }

func open(t testing.TB, fs vfs.FS) *store.Store {
	t.Helper()
	s, err := store.Open(fs, "state", store.Options{CacheBytes: 2 << 20})
	must(t, err)
	t.Cleanup(func() { s.Close() })
	return s
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// A model is the list of all results. Every answer is worked out from it anew.
type model struct {
	*rand.Rand
	results []protocol.Result
	through entry.Position
}

func (m *model) key() entry.Key {
	k := entry.Key{Address: common.Address{byte(m.IntN(4))}, Kind: entry.Kind(m.IntN(3))}
	if k.Kind == entry.Storage {
		k.Slot = word(m.Uint64N(10))
	}
	return k
}

func (m *model) state(at entry.Position) map[entry.Key]common.Hash {
	state := map[entry.Key]common.Hash{}
	for _, r := range m.results {
		if r.Record.Position <= at {
			apply(state, r.Outcome)
		}
	}
	return state
}

func apply(state map[entry.Key]common.Hash, o *entry.Outcome) {
	for _, c := range o.Changes {
		if o.Verdict == entry.Void {
			return
		}
		if state[c.Key] = c.After; c.After == (common.Hash{}) {
			delete(state, c.Key)
		}
	}
}

func (m *model) grow(n int) []protocol.Result {
	state, old := m.state(m.through), len(m.results)
	for range n {
		if len(m.results) > 0 {
			m.through += 1 + entry.Position(m.IntN(3))
		}
		o := &entry.Outcome{Position: m.through, Verdict: entry.Verdict(1 + m.IntN(3)), Digest: m.Uint64()}
		for range m.IntN(4) {
			if k := m.key(); !slices.ContainsFunc(o.Changes, func(c entry.Change) bool { return c.Key == k }) {
				o.Changes = append(o.Changes, entry.Change{Key: k, Before: state[k], After: word(m.Uint64N(3))})
			}
		}
		if m.IntN(20) == 0 {
			code := bytes.Repeat([]byte{byte(m.Int())}, 3000)
			k := entry.Key{Address: common.BytesToAddress(word(m.Uint64()).Bytes()), Kind: entry.Code}
			o.Changes, o.Code = append(o.Changes, entry.Change{Key: k, After: crypto.Keccak256Hash(code)}), [][]byte{code}
		}
		if o.Verdict == entry.Committed && m.through > 0 {
			own := m.key().Address
			o.Logs = []entry.Log{{Address: foreign, Group: 1}, {Address: own, Topics: []common.Hash{word(m.Uint64N(2))}, Data: make([]byte, 1+m.IntN(9000))}}
		}
		apply(state, o)
		m.results = append(m.results, protocol.Result{Record: protocol.Record{Position: m.through}, Outcome: o})
	}
	m.through += entry.Position(m.IntN(2))
	return m.results[old:]
}

func (m *model) between(first, last entry.Position) []protocol.Result {
	return slices.DeleteFunc(slices.Clone(m.results), func(r protocol.Result) bool {
		return r.Record.Position < first || r.Record.Position > last
	})
}

func encode(results []protocol.Result) (b []byte) {
	for _, r := range results {
		b, _ = r.MarshalMsg(b)
	}
	return b
}

func (m *model) checkState(t *testing.T, s *store.Store, at entry.Position) {
	t.Helper()
	want, k := m.state(at), m.key()
	value, getErr := s.Get(k, at)
	digest, digestErr := s.Digest(at)
	page, scanErr := s.Scan(&protocol.ScanRequest{At: at})
	if at < s.Oldest() {
		for _, err := range []error{getErr, digestErr, scanErr} {
			if rpc.CodeOf(err) != rpc.Pruned {
				t.Fatalf("at %d, below %d: %v", at, s.Oldest(), err)
			}
		}
		return
	}
	tally, err := s.Tally(at)
	must(t, errors.Join(getErr, digestErr, scanErr, err))
	for _, r := range m.between(1, at) {
		tally.Results, tally.Outcomes = tally.Results-1, tally.Outcomes-r.Outcome.Digest
	}
	if tally != (protocol.Tally{State: digest}) {
		t.Fatalf("at %d the tally is off by %v", at, tally)
	}
	got := map[entry.Key]common.Hash{}
	for i, k := range page.Keys {
		got[k] = page.Values[i]
		digest -= store.Weight(&k, &page.Values[i])
	}
	if value != want[k] || !maps.Equal(got, want) || digest != 0 {
		t.Fatalf("at %d: got %x, want %x; %d keys, want %d; digest off by %d", at, value, want[k], len(got), len(want), digest)
	}
}

// checkSlots pages through a contract, some of which is in the buffer, some on disk, and one slot not yet in the store.
func (m *model) checkSlots(t *testing.T, s *store.Store) {
	t.Helper()
	address, newer := common.Address{byte(m.through % 4)}, protocol.Slot{Key: word(uint64(m.through % 11)), Value: word(7)}
	state := m.state(m.through)
	state[entry.Key{Address: address, Slot: newer.Key}] = newer.Value
	var got, want []protocol.Slot
	for n := range uint64(11) {
		if value := state[entry.Key{Address: address, Slot: word(n)}]; value != word(0) {
			want = append(want, protocol.Slot{Key: word(n), Value: value})
		}
	}
	for request := (protocol.SlotsRequest{Address: address, Limit: 3}); ; {
		page, err := s.Slots(&request, []protocol.Slot{newer})
		if must(t, err); len(page.Slots) > request.Limit {
			t.Fatalf("a page has %d slots", len(page.Slots))
		}
		if got, request.Start = append(got, page.Slots...), page.Next; page.Next == word(0) {
			break
		}
	}
	if !slices.Equal(got, want) {
		t.Fatalf("the slots of %v are %v, not %v", address, got, want)
	}
}

func (m *model) checkResults(t *testing.T, s *store.Store, first, last entry.Position) {
	t.Helper()
	filter := protocol.Filter{Topics: [][]common.Hash{{word(1)}}}
	for range m.IntN(3) {
		filter.Addresses = append(filter.Addresses, m.key().Address, foreign)
	}
	results, through, resultsErr := s.Results(first-1, last, m.IntN(100_000))
	page, logsErr := s.Logs(&protocol.LogsRequest{First: first, Last: last, Filter: filter}, time.Hour)
	one, resultErr := s.Result(first)
	if first < s.Oldest() {
		if rpc.CodeOf(resultsErr) != rpc.Pruned || rpc.CodeOf(logsErr) != rpc.Pruned || rpc.CodeOf(resultErr) != rpc.Pruned {
			t.Fatalf("from %d, below %d: %v, %v, %v", first, s.Oldest(), resultsErr, logsErr, resultErr)
		}
		return
	}
	must(t, errors.Join(resultsErr, logsErr, resultErr))
	if through < first || through > last || !bytes.Equal(encode(results), encode(m.between(first, through))) {
		t.Fatalf("wrong results from %d through %d of %d", first, through, last)
	}
	if want := m.between(first, first); (one == nil) != (len(want) == 0) {
		t.Fatalf("result at %d: got %v, want %v", first, one, want)
	}
	var got, want []entry.Position
	for _, e := range page.Events {
		got = append(got, e.Record.Position)
	}
	for _, r := range m.between(first, last) {
		if logs := r.Outcome.Logs; logs != nil && logs[1].Topics[0] == word(1) && (filter.Addresses == nil || slices.Contains(filter.Addresses, logs[1].Address)) {
			want = append(want, r.Record.Position)
		}
	}
	if !slices.Equal(got, want) {
		t.Fatalf("events from %d to %d: got %v, want %v", first, last, got, want)
	}
}

func TestASearchThatIsOutOfTimeEndsItsPage(t *testing.T) {
	m, s := &model{Rand: rand.New(rand.NewPCG(1, 0))}, open(t, vfs.NewMem())
	defer s.Close()
	must(t, s.Apply(m.grow(500), m.through))
	filters := map[string]protocol.Filter{
		"nothing":      {Topics: [][]common.Hash{{word(99)}}},
		"one topic":    {Topics: [][]common.Hash{{word(1)}}},
		"one contract": {Addresses: []common.Address{m.key().Address}},
	}
	for name, filter := range filters {
		whole, err := s.Logs(&protocol.LogsRequest{First: 1, Last: m.through, Filter: filter}, time.Hour)
		must(t, err)
		var events []protocol.Event
		pages := 0
		for next := entry.Position(1); next != 0; pages++ {
			page, err := s.Logs(&protocol.LogsRequest{First: next, Last: m.through, Filter: filter}, -time.Hour)
			must(t, err)
			if page.Next != 0 && page.Next <= next {
				t.Fatalf("%s: the page from %d goes on at %d", name, next, page.Next)
			}
			events, next = append(events, page.Events...), page.Next
		}
		if whole.Next != 0 || pages < 2 || !reflect.DeepEqual(events, whole.Events) {
			t.Errorf("%s: %d pages have %d events, and one has %d", name, pages, len(events), len(whole.Events))
		}
	}
}

func TestAgreesWithAModelThroughCrashes(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			agreeWithAModel(t, seed, open)
		})
	}
}

func agreeWithAModel(t *testing.T, seed uint64, open func(testing.TB, vfs.FS) *store.Store) {
	m, fs := &model{Rand: rand.New(rand.NewPCG(seed, 0))}, vfs.NewCrashableMem()
	s := open(t, fs)
	must(t, s.Apply(m.grow(2), m.through))
	must(t, s.Sync())
	recent := func() entry.Position { return m.through - min(m.through, entry.Position(m.IntN(400))) }
	for range 250 {
		switch m.IntN(12) {
		case 0:
			must(t, s.Sync())
		case 1, 2:
			must(t, s.Prune(recent()/8*7))
		case 3:
			durable := s.Durable()
			fs = fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: m.IntN(2) * 50, RNG: m.Rand})
			must(t, s.Close())
			s = open(t, fs)
			if m.through, _ = s.Position(); m.through < durable {
				t.Fatalf("came back at %d, but %d was durable", m.through, durable)
			}
			m.results = m.between(0, m.through)
		default:
			must(t, s.Apply(m.grow(m.IntN(40)), m.through))
		}
		a, b := max(recent(), 1), max(recent(), 1)
		m.checkSlots(t, s)
		m.checkResults(t, s, min(a, b), max(a, b)) // first, because a scan empties the buffer
		m.checkState(t, s, a)
		m.checkResults(t, s, min(a, b), max(a, b))
	}
}

func count(k entry.Key, p entry.Position) []protocol.Result {
	o := &entry.Outcome{Position: p, Verdict: entry.Committed, Changes: []entry.Change{{Key: k, Before: word(uint64(p - 1)), After: word(uint64(p))}}}
	return []protocol.Result{{Record: protocol.Record{Position: p}, Outcome: o}}
}

func TestReadsAreRightWhileWritingAndPruning(t *testing.T) {
	s, k := open(t, vfs.NewMem()), entry.Key{Kind: entry.Balance}
	var done atomic.Bool
	var readers sync.WaitGroup
	for range 4 {
		readers.Go(func() {
			for !done.Load() {
				p, _ := s.Position()
				at := p - min(p, rand.N[entry.Position](150))
				if v, err := s.Get(k, at); rpc.CodeOf(err) != rpc.Pruned && (err != nil || v != word(uint64(at))) {
					t.Errorf("at %d: %x, %v", at, v, err)
					return
				}
				if results, _, err := s.Results(at, p, 1<<20); rpc.CodeOf(err) != rpc.Pruned && p > 0 && (err != nil || len(results) != int(p-at)) {
					t.Errorf("%d results from %d to %d: %v", len(results), at, p, err)
					return
				}
			}
		})
	}
	defer readers.Wait()
	defer done.Store(true)
	for p := entry.Position(1); p < 3000; p++ {
		must(t, s.Apply(count(k, p), p))
		if p%50 == 0 {
			must(t, s.Prune(p-min(p, 70)))
		} else if p%7 == 0 {
			must(t, s.Sync())
		}
	}
}

func TestPruningFreesTheDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, fs := &model{Rand: rand.New(rand.NewPCG(1, 0))}, vfs.NewMem()
		s := open(t, fs)
		for range 60 {
			results := m.grow(100)
			for _, r := range results {
				for _, log := range r.Outcome.Logs {
					rand.NewChaCha8(word(m.Uint64())).Read(log.Data)
				}
			}
			must(t, errors.Join(s.Apply(results, m.through), s.Prune(m.through-min(m.through, 400)), s.Sync()))
		}
		written := uint64(len(encode(m.results)))
		for deadline := time.Now().Add(time.Minute); s.DiskBytes() > written/3; time.Sleep(10 * time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatalf("%d of %d bytes remain", s.DiskBytes(), written)
			}
		}
	})
}

func TestContradictionsAreReported(t *testing.T) {
	var got []store.Contradiction
	s, err := store.Open(vfs.NewMem(), "state", store.Options{Contradicted: func(c store.Contradiction) { got = append(got, c) }})
	must(t, err)
	defer s.Close()
	k := entry.Key{Kind: entry.Balance}
	must(t, s.Apply(count(k, 1), 1))
	must(t, s.Apply(slices.Concat(count(k, 3), count(k, 4), count(k, 6)), 6))
	if want := []store.Contradiction{{Key: k, Found: word(5), Stored: word(4)}, {Key: k, Found: word(2), Stored: word(1)}}; !slices.Equal(got, want) {
		t.Fatalf("got %v", got)
	}
}

func TestAFlippedBitIsNeverAnAnswer(t *testing.T) {
	t.Parallel()
	m, pristine := &model{Rand: rand.New(rand.NewPCG(1, 0))}, vfs.NewCrashableMem()
	s := open(t, pristine)
	must(t, s.Apply(m.grow(300), m.through))
	must(t, s.Close())
	names, err := pristine.List("state")
	must(t, err)
	slices.Sort(names)
	noticed := 0
	for range 40 {
		for _, name := range names {
			fs := pristine.CrashClone(vfs.CrashCloneCfg{})
			if !flipBit(t, fs, "state/"+name, m.Rand) {
				continue
			}
			err := readBack(t, fs, m)
			if errors.Is(err, store.ErrCorrupt) {
				noticed++
			} else if err != nil {
				t.Fatalf("%s: %v", name, err)
			}
		}
	}
	if noticed < 40 || !slices.ContainsFunc(names, func(name string) bool { return strings.HasSuffix(name, ".blob") }) {
		t.Fatalf("only %d flips were noticed in %v", noticed, names)
	}
}

func flipBit(t *testing.T, fs vfs.FS, path string, r *rand.Rand) bool {
	f, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	must(t, err)
	defer f.Close()
	info, err := f.Stat()
	must(t, err)
	if info.Size() == 0 {
		return false
	}
	b, at := []byte{0}, r.Int64N(info.Size())
	if r.IntN(2) == 0 { // footers are small, and read by other code
		at = info.Size() - 1 - at%min(info.Size(), 64)
	}
	_, err = f.ReadAt(b, at)
	must(t, err)
	b[0] ^= 1 << r.IntN(8)
	_, err = f.WriteAt(b, at)
	must(t, err)
	return true
}

// readBack fails the test on a wrong answer. An older prefix is not one.
func readBack(t *testing.T, fs vfs.FS, m *model) error {
	s, err := store.Open(fs, "state", store.Options{})
	if err != nil {
		return err
	}
	defer s.Close()
	results, through, err := s.Results(0, 0, 1<<30)
	if err == nil && !bytes.Equal(encode(results), encode(m.between(1, through))) {
		t.Fatal("wrong results")
	}
	if err != nil || through == 0 {
		return err
	}
	for k, want := range m.state(through / 2) {
		if got, err := s.Get(k, through/2); err != nil {
			return err
		} else if got != want {
			t.Fatal("wrong value")
		}
	}
	return nil
}

// A hot key has many versions in one spill, and a key that was read is cached when it changes.
func TestAHotKeysPastIsRightBeforeAndAfterASpill(t *testing.T) {
	s, k := open(t, vfs.NewMem()), entry.Key{Kind: entry.Balance}
	check := func(last entry.Position) {
		for at := range last + 2 {
			if v, err := s.Get(k, at); err != nil || v != word(uint64(min(at, last))) {
				t.Fatalf("at %d of %d: %x, %v", at, last, v, err)
			}
		}
	}
	for p := entry.Position(1); p <= 1800; p++ {
		must(t, s.Apply(count(k, p), p))
		if p%600 == 0 {
			check(p)
			must(t, s.Sync())
			check(p)
		}
	}
}

// The store is reopened with more keys than it surveys at once, and gains others during the survey.
func TestNoKeyIsTakenForAbsent(t *testing.T) {
	t.Parallel()
	fs, through, keys := vfs.NewMem(), entry.Position(0), uint64(0)
	key := func(i uint64) entry.Key { return entry.Key{Kind: entry.Storage, Slot: word(i * 0x9e3779b97f4a7c15)} }
	write := func(s *store.Store, n uint64) {
		through++
		o := &entry.Outcome{Position: through, Verdict: entry.Committed}
		for ; n > 0; n, keys = n-1, keys+1 {
			o.Changes = append(o.Changes, entry.Change{Key: key(keys), After: word(1)})
		}
		must(t, s.Apply([]protocol.Result{{Record: protocol.Record{Position: through}, Outcome: o}}, through))
	}
	s := open(t, fs)
	write(s, 140_000)
	must(t, s.Close())
	s = open(t, fs)
	for round := range uint64(4) {
		write(s, 100)
		for i := uint64(0); i < keys+100; i++ {
			if round < 3 && i%16 != 0 {
				continue
			}
			if v, err := s.Get(key(i), through); err != nil || (v == word(1)) != (i < keys) {
				t.Fatalf("key %d of %d in round %d: %x, %v", i, keys, round, v, err)
			}
		}
		must(t, s.Sync())
	}
}
