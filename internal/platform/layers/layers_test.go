package layers_test

import (
	"bytes"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"weft.dev/weft/internal/platform/layers"
	"weft.dev/weft/internal/platform/objects"
)

// A model is a set of records with random keys and values, which don't compress.
type model struct {
	*testing.T
	random  *rand.Rand
	store   objects.Store
	records map[string]string
	stack   layers.Stack
}

func newModel(t *testing.T, records int) *model {
	m := &model{t, rand.New(rand.NewPCG(1, 2)), objects.Folder(vfs.NewMem(), "/store"), map[string]string{}, layers.Stack{Directory: "group"}}
	m.must(m.store.Create(t.Context()))
	for range records {
		m.records[m.bytes(32)] = m.bytes(32)
	}
	return m
}

func (m *model) must(err error) {
	m.Helper()
	if err != nil {
		m.Fatal(err)
	}
}

func (m *model) bytes(n int) string {
	b := make([]byte, n)
	for i := range b {
		b[i] = byte(m.random.Uint32())
	}
	return string(b)
}

// change overwrites, empties, deletes or adds one record in so many, evenly over the keys.
func (m *model) change(oneIn int) {
	for _, key := range slices.Sorted(maps.Keys(m.records)) {
		switch m.random.IntN(4 * oneIn) {
		case 0:
			m.records[key] = m.bytes(32)
		case 1:
			m.records[key] = ""
		case 2:
			delete(m.records, key)
		case 3:
			m.records[key+"x"] = m.bytes(32)
		}
	}
}

func (m *model) each(yield func(key, value []byte) error) error {
	for _, key := range slices.Sorted(maps.Keys(m.records)) {
		if err := yield([]byte(key), []byte(m.records[key])); err != nil {
			return err
		}
	}
	return nil
}

// add returns how much the store has grown.
func (m *model) add() int64 {
	m.Helper()
	before := m.stored()
	stack, err := m.stack.Add(m.Context(), m.store, m.each)
	m.must(err)
	m.stack = stack
	return m.stored() - before
}

func (m *model) list() []objects.Object {
	listed, err := m.store.List(m.Context(), "group", "")
	m.must(err)
	return listed
}

func (m *model) stored() (sum int64) {
	for _, o := range m.list() {
		sum += o.Bytes
	}
	return sum
}

func (m *model) read(s layers.Stack) (map[string]string, error) {
	got := map[string]string{}
	return got, s.Read(m.Context(), m.store)(func(key, value []byte) error {
		got[string(key)] = string(value)
		return nil
	})
}

func (m *model) expect(s layers.Stack, want map[string]string) {
	m.Helper()
	if got, err := m.read(s); err != nil || !maps.Equal(got, want) {
		m.Fatalf("read %d records, and not the %d that were stored: %v", len(got), len(want), err)
	}
}

func (m *model) flip(o objects.Object) {
	data, err := m.store.Read(m.Context(), o.Name, 0, int(o.Bytes))
	m.must(err)
	data[len(data)/2] ^= 1
	m.must(m.store.Put(m.Context(), o.Name, bytes.NewReader(data), o.Bytes))
}

func TestOnceTwoCopiesHaveTakenTurnsNeitherMaySweep(t *testing.T) {
	store := objects.Folder(vfs.NewMem(), "/store")
	if err := store.Create(t.Context()); err != nil {
		t.Fatal(err)
	}
	take := func(turn layers.Turn, earlier ...layers.Turn) error {
		return turn.Take(t.Context(), store, "turns", earlier)
	}
	// The keeper is killed after it has saved turn 2, and again after it has stored turn 3.
	if err := errors.Join(take(1), layers.Turn(3).Leave(t.Context(), store, "turns"), take(4, 1, 2, 3), take(5, 4)); err != nil {
		t.Fatal(err)
	}
	if err := take(6, 4); !errors.Is(err, layers.ErrShared) {
		t.Errorf("a copy from before the last turn got %v", err)
	}
	const object = "group/0000000000000009-00000-00"
	if err := store.Put(t.Context(), object, bytes.NewReader([]byte{1}), 1); err != nil {
		t.Fatal(err)
	}
	err := layers.Sweep(t.Context(), store, "group", nil, func() error { return take(7, 5) })
	if _, unread := store.Read(t.Context(), object, 0, 1); !errors.Is(err, layers.ErrShared) || unread != nil {
		t.Errorf("the original's sweep gave %v, and a read then %v", err, unread)
	}
}

func TestEveryKeptVersionReadsAsItWasStored(t *testing.T) {
	m := newModel(t, 3000)
	var stacks []layers.Stack
	var versions []map[string]string
	firsts, mostLayers := map[uint64]bool{}, 0
	for round := range 60 {
		if round == 50 {
			clear(m.records)
		}
		m.add()
		stacks, versions = append(stacks, m.stack), append(versions, maps.Clone(m.records))
		firsts[m.stack.Layers[0].ID], mostLayers = true, max(mostLayers, len(m.stack.Layers))
		needed := map[uint64]bool{}
		for _, s := range stacks[max(round-3, 0):] {
			for _, l := range s.Layers {
				needed[l.ID] = true
			}
		}
		m.must(layers.Sweep(t.Context(), m.store, "group", needed, func() error { return nil }))
		for i := max(round-3, 0); i <= round; i++ {
			m.expect(stacks[i], versions[i])
		}
		m.change(40)
	}
	if _, err := m.read(stacks[0]); mostLayers != 12 || len(firsts) < 2 || err == nil {
		t.Errorf("stacks had up to %d layers, on %d first ones, and the oldest gives %v after the sweeps", mostLayers, len(firsts), err)
	}
}

func TestAHundredthOfChangesCostsUnderATwentieth(t *testing.T) {
	m := newModel(t, 50_000)
	whole := m.add()
	m.change(100)
	if second := m.add(); second*20 >= whole {
		t.Errorf("the first version took %d bytes, and the second %d", whole, second)
	}
	m.expect(m.stack, m.records)
}

func TestAnyOneObjectOfAStripeMayBeDamagedOrLost(t *testing.T) {
	m := newModel(t, 10_000)
	m.add()
	first := m.stack
	for i, o := range m.list() {
		if m.flip(o); i%2 == 0 {
			m.must(m.store.Delete(t.Context(), o.Name))
		}
		m.must(first.CheckListed(m.list()))
		m.expect(first, m.records)
		m.stack = first
		m.add() // which mends it, or else the next damage would be the stripe's second
	}
}

func TestWorseDamageIsNamedAndCanBeLeftBehind(t *testing.T) {
	m := newModel(t, 10_000)
	m.add()
	listed := m.list()
	m.change(100)
	m.add()
	m.flip(listed[0])
	m.flip(listed[1])
	_, unread := m.read(m.stack)
	_, unadded := m.stack.Add(t.Context(), m.store, m.each)
	m.must(errors.Join(m.store.Delete(t.Context(), listed[0].Name), m.store.Delete(t.Context(), listed[1].Name)))
	for _, err := range []error{unread, unadded, m.stack.CheckListed(m.list())} {
		if damage, is := errors.AsType[*layers.DamageError](err); !is || damage.Layer != m.stack.Layers[0].ID {
			t.Fatalf("got %v", err)
		}
	}
	m.stack = m.stack.Below(m.stack.Layers[0].ID)
	m.add()
	m.expect(m.stack, m.records)
}

func TestAStackThatLacksALayerIsRefused(t *testing.T) {
	m := newModel(t, 1000)
	m.add()
	m.change(100)
	m.add()
	m.stack.Layers = m.stack.Layers[:1]
	if _, err := m.read(m.stack); err == nil {
		t.Error("an earlier version passed for the later")
	}
}
