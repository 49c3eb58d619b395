package catalog_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/history/catalog"
	"weft.dev/weft/internal/history/segment"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/platform/objects"
	"weft.dev/weft/internal/platform/rpc"
)

func TestNoncesOutlastTheirTransactions(t *testing.T) {
	const first = 7
	senders := []common.Address{{1}, {2}, {1}, {2}, {3}, {3}, {1}, {3}} // by position
	nonceAt := func(sender common.Address, at entry.Position) (nonce uint64) {
		for _, other := range senders[:at] {
			if other == sender {
				nonce++
			}
		}
		return first + nonce
	}
	c := without(t, blockByBlock(t, func(r *segment.Record) [][]byte {
		r.Entry.Sender = senders[r.Entry.Position-1]
		r.Entry.Nonce = nonceAt(r.Entry.Sender, r.Entry.Position-1)
		return nil
	}), 4).Linked()
	for _, sender := range []common.Address{{1}, {2}, {3}, {4}} {
		for at := range entry.Position(9) {
			got, err := c.Nonce(t.Context(), sender, at, first, func(end segment.Ref) (uint64, error) { return nonceAt(sender, end.Last), nil })
			if want := nonceAt(sender, at); got != want || err != nil {
				t.Errorf("account %d has the nonce %d at position %d, not %d: %v", sender[0], want, at, got, err)
			}
		}
	}
	// As if one of its two positions were another account's, with the same term.
	if got, err := c.Nonce(t.Context(), common.Address{2}, 2, first, func(segment.Ref) (uint64, error) { return first + 1, nil }); rpc.CodeOf(err) != rpc.Pruned {
		t.Errorf("counts that do not add up give the nonce %d, and %v", got, err)
	}
}

// The first four positions are dropped. Every other position is a sponsor's transaction that uses some of the account's nonces.
func TestNoncesThatAuthorizationsHaveUsedOutlastThemToo(t *testing.T) {
	account, sponsor := common.Address{1}, common.Address{2}
	for _, used := range [][]uint64{{0, 1, 0, 1, 0, 2, 0, 1}, {0, 2, 0, 2, 0, 1, 0, 0}} { // by position
		nonceAt := func(at entry.Position) (nonce uint64) {
			for _, n := range used[:at] {
				nonce += n
			}
			return nonce
		}
		c := without(t, blockByBlock(t, func(r *segment.Record) [][]byte {
			var list []entry.Authorization
			for nonce := nonceAt(r.Entry.Position - 1); nonce < nonceAt(r.Entry.Position); nonce++ {
				list = append(list, entry.Authorization{Authority: account, Nonce: nonce, Valid: true})
			}
			r.Entry.Sender, r.Entry.Delegations = sponsor, entry.NewDelegations(false, list)
			return nil
		}), 4).Linked()
		for at := range entry.Position(9) {
			got, err := c.Nonce(t.Context(), account, at, 0, func(end segment.Ref) (uint64, error) { return nonceAt(end.Last), nil })
			isInDoubt := used[3] > 1 && at < 4 && rpc.CodeOf(err) == rpc.Pruned // an index does not say how many nonces a position has used
			if !isInDoubt && (got != nonceAt(at) || err != nil) {
				t.Errorf("with %v, the nonce at position %d is %d, not %d: %v", used, at, got, nonceAt(at), err)
			}
		}
	}
}

func expectHeaders(t *testing.T, c *catalog.Catalog, first, last uint64) {
	t.Helper()
	for number := uint64(1); number <= last; number++ {
		want := small.block(number)
		byNumber, err := c.Header(t.Context(), number)
		byPosition, other := c.HeaderAt(t.Context(), want.First)
		located, _ := c.Locate(t.Context(), want.Ancestry.Hash(), last)
		if number < first {
			if rpc.CodeOf(err) != rpc.Pruned || rpc.CodeOf(other) != rpc.Pruned {
				t.Fatalf("block %d has no header, but gives %v and %v", number, err, other)
			}
			continue
		}
		if must(t, errors.Join(err, other)); byNumber.Ancestry != want.Ancestry || byNumber.Last != want.Last || byPosition.Number != number || located != number {
			t.Fatalf("block %d is %+v, by position %+v, and by hash %d", number, byNumber, byPosition, located)
		}
	}
}

// fifty returns a catalog of five segments of ten blocks.
func fifty(t *testing.T, store objects.Store) *catalog.Catalog {
	c := open(t, store)
	for first := uint64(1); first <= 50; first += 10 {
		small.seal(t, c, first, first+9)
	}
	return c
}

type wholeObject []byte

func (o wholeObject) Read(_ context.Context, offset int64, bytes int) ([]byte, error) {
	return o[offset:][:bytes], nil
}

func (wholeObject) Cached(ctx context.Context, _ int64, load func(context.Context) ([]byte, error)) ([]byte, error) {
	return load(ctx)
}

func TestAnEarlierReleasesIndexGetsItsHeadersBeforeADrop(t *testing.T) {
	store := newStore(t)
	mergeAll(t, fifty(t, store))
	index := mergedIndexes(t, store)[0]
	data, err := store.Read(t.Context(), index.Name(), 0, int(index.Bytes))
	must(t, err)
	file, err := segment.Open(t.Context(), wholeObject(data), index.Bytes)
	must(t, err)
	var bare bytes.Buffer
	must(t, segment.Merge(t.Context(), &bare, []*segment.File{file}, func(func(*segment.Block, error) bool) {}))
	must(t, store.Put(t.Context(), index.Name(), &bare, -1))
	without(t, store, 1) // that release has dropped these

	c := openDropped(t, store, 31)
	if !c.NeedsDropped(t.Context()) {
		t.Error("the segments may go, though only they have the headers")
	}
	if mergeAll(t, c); c.NeedsDropped(t.Context()) || len(mergedIndexes(t, store)) != 1 {
		t.Errorf("the merges have left %v, and still need the segments: %v", mergedIndexes(t, store), c.NeedsDropped(t.Context()))
	}
	c = without(t, store, 2)
	for first := uint64(51); first <= 160; first += 10 { // so that it is merged again
		small.seal(t, c, first, first+9)
	}
	mergeAll(t, c)
	expectHeaders(t, open(t, store).Linked(), 11, 160)
}

// A fullStore takes nothing until something has been deleted.
type fullStore struct {
	objects.Store
	hasRoom bool
}

func (s *fullStore) Put(ctx context.Context, name string, data io.Reader, size int64) error {
	if !s.hasRoom {
		return errors.New("it is full")
	}
	return s.Store.Put(ctx, name, data, size)
}

func (s *fullStore) Delete(ctx context.Context, name string) error {
	s.hasRoom = true
	return s.Store.Delete(ctx, name)
}

func TestADropFromAFullStoreLeavesIndexesHeadersAndANote(t *testing.T) {
	store := newStore(t)
	c := fifty(t, store)
	mergeAll(t, c)
	kept := small.seal(t, c, 51, 60)
	if err := c.Drop(t.Context(), 61, 0); err == nil {
		t.Error("the last block was dropped")
	}
	for range 2 {
		must(t, open(t, &fullStore{Store: store, hasRoom: len(open(t, store).Segments(0)) == 1}).Drop(t.Context(), 55, 0))
	}
	if c = open(t, store); len(c.Segments(0)) != 1 || c.Intact() != kept || c.Gaps() != nil {
		t.Errorf("the store has the segments %v, and reports the gaps %v", c.Segments(0), c.Gaps())
	}
	expectLookups(t, "after the drop", c, true)
	expectHeaders(t, c.Linked(), 1, 60)
}

func TestADropDeletesNoSegmentOnTheWordOfADamagedIndex(t *testing.T) {
	store := newStore(t)
	mergeAll(t, fifty(t, store))
	flip(t, store, mergedIndexes(t, store)[0], 100)
	c := open(t, store)
	if err := c.Drop(t.Context(), 21, 0); !errors.Is(err, segment.ErrDamaged) || len(open(t, store).Segments(0)) != 5 {
		t.Fatalf("the drop gives %v, and leaves %v", err, c.Segments(0))
	}
	must(t, c.Drop(t.Context(), 21, 0))
	expectLookups(t, "after the second try", c, true)
	expectHeaders(t, c, 1, 50)
}

func TestADropKeepsADamagedSegmentThatHasNoIndex(t *testing.T) {
	store := newStore(t)
	c := fifty(t, store)
	bad := c.Segments(0)[1]
	good, err := store.Read(t.Context(), bad.Name(), 0, int(bad.Bytes))
	must(t, err)
	flip(t, store, bad, 100)
	must(t, c.Scrub(t.Context(), func() bool { return true }))
	if err := c.Drop(t.Context(), 31, 0); err == nil || !strings.Contains(err.Error(), bad.Name()+" is damaged") {
		t.Fatalf("the drop gives %v, and leaves no index of %v", err, c.Unindexed())
	}
	must(t, store.Put(t.Context(), bad.Name(), bytes.NewReader(good), bad.Bytes))
	c.Recheck(t.Context())
	must(t, c.Drop(t.Context(), 31, 0))
	expectLookups(t, "with a good copy", c, true)
	expectHeaders(t, c, 1, 50)
}
