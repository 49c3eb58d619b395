package catalog_test

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/internal/history/catalog"
	"weft.dev/weft/internal/history/segment"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/limits"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/objects"
	"weft.dev/weft/internal/platform/rpc"
	"weft.dev/weft/internal/platform/rpc/rpctest"
)

var small = log{perBlock: 100, contracts: 50, senders: 300}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newStore(t testing.TB) objects.Store {
	store := objects.Folder(vfs.NewMem(), "/store")
	must(t, store.Create(t.Context()))
	return store
}

func open(t testing.TB, store objects.Store) *catalog.Catalog {
	c := catalog.New(store, &cluster.File{})
	must(t, c.Refresh(t.Context(), true))
	return c
}

// events pages through a range, as a gateway does.
func events(ctx context.Context, c *catalog.Catalog, request protocol.LogsRequest) (all []protocol.Event, _ error) {
	for request.First != 0 {
		page, err := c.Events(ctx, &request)
		if err != nil {
			return nil, err
		}
		all, request.First = append(all, page.Events...), page.Next
	}
	return all, nil
}

// check compares a catalog's answers with the log's first blocks.
func (l log) check(t *testing.T, c *catalog.Catalog, r *rand.Rand, blocks uint64) {
	t.Helper()
	ctx, end := t.Context(), entry.Position(blocks*l.perBlock)
	for range 10 {
		want := l.record(1 + entry.Position(r.Uint64N(uint64(end))))
		attempts, err := c.Attempts(ctx, want.Entry.Hash, blocks)
		if must(t, err); len(attempts) != 1 || !reflect.DeepEqual(attempts[0], want.Entry) {
			t.Fatalf("position %d is found as %v", want.Entry.Position, attempts)
		}
		b := l.block(want.Entry.Block)
		for _, hash := range []common.Hash{b.Ancestry.Hash(), entry.Opening(b.Number, b.Ancestry).Hash, entry.Voided(b.Rules, b.Last).Hash} {
			if number, err := c.Locate(ctx, hash, blocks); number != b.Number {
				t.Fatalf("block %d is found as %d, %v", b.Number, number, err)
			}
		}
		if code, err := c.Code(ctx, crypto.Keccak256Hash(word(10, b.Number).Bytes())); !bytes.Equal(code, word(10, b.Number).Bytes()) {
			t.Fatalf("the code of block %d is %x, %v", b.Number, code, err)
		}
		for _, sender := range []common.Address{want.Entry.Sender, account(r.Uint64N(l.senders)), {1}} {
			l.checkSent(t, c, sender, want.Entry.Position)
		}
		almost := want.Entry.Hash // it has the same term
		almost[31]++
		if attempts, err := c.Attempts(ctx, almost, blocks); attempts != nil || err != nil {
			t.Fatalf("an unknown hash has %v, %v", attempts, err)
		}
	}
	someone := func() common.Hash { return topicOf(account(r.Uint64N(l.senders))) }
	var many []common.Address // each then gets so small a share of a step that its search is cut short
	for n := range uint64(600) {
		many = append(many, contract(n))
	}
	for _, filter := range []protocol.Filter{
		{},
		{Addresses: many},
		{Addresses: []common.Address{contract(0), contract(1 + r.Uint64N(l.contracts))}},
		{Topics: [][]common.Hash{{transferTopic}}},
		{Topics: [][]common.Hash{{transferTopic}, nil, {someone(), someone()}}},
		{Addresses: []common.Address{contract(0)}, Topics: [][]common.Hash{{transferTopic}, {someone()}}},
		{Topics: [][]common.Hash{{transferTopic}, nil, nil, nil}},
	} {
		request := protocol.LogsRequest{First: 1 + entry.Position(r.Uint64N(uint64(end/4))), Last: end - entry.Position(r.Uint64N(uint64(end/4))), Filter: filter}
		var want, got []entry.Position
		for p := request.First; p <= request.Last; p++ {
			if logs := l.record(p).Logs; len(logs) > 0 && filter.Matches(&logs[0]) {
				want = append(want, p)
			}
		}
		found, err := events(ctx, c, request)
		for _, e := range found {
			got = append(got, e.Record.Position)
		}
		if must(t, err); !slices.Equal(got, want) {
			t.Fatalf("%d addresses and topics %v give %d events, want %d", len(filter.Addresses), filter.Topics, len(got), len(want))
		}
	}
}

func (l log) checkSent(t *testing.T, c *catalog.Catalog, sender common.Address, at entry.Position) {
	t.Helper()
	var want uint64
	for p := at; p > 0 && want == 0 && sender != (common.Address{1}); p-- { // that one never sends
		if r := l.record(p); r.Entry.Sender == sender && r.Verdict != entry.Void {
			want = r.Entry.Nonce + 1
		}
	}
	if sent, err := c.Sent(t.Context(), sender, at); err != nil || sent != want {
		t.Fatalf("by position %d, %v has sent %d, %v; want %d", at, sender, sent, err, want)
	}
}

func TestWritersThatOverlapMakeOneHistory(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			r, store := rand.New(rand.NewPCG(seed, 0)), newStore(t)
			writers, reader := []*catalog.Catalog{open(t, store), open(t, store)}, open(t, store)
			for round := 0; reader.End().LastBlock < 250; round++ {
				// A writer hears of the other's segments only now and then.
				w := writers[r.IntN(2)]
				if r.IntN(3) == 0 {
					must(t, w.Refresh(t.Context(), false))
				}
				first := w.End().LastBlock + 1
				small.seal(t, w, first, first+r.Uint64N(8))
				must(t, reader.Refresh(t.Context(), false))
				if mergeAll(t, w); round%20 == 19 { // the reader still goes by indexes that have just been deleted
					small.check(t, reader, r, reader.End().LastBlock)
				}
			}
			fresh := open(t, store)
			mergeAll(t, fresh)
			small.check(t, fresh, r, fresh.End().LastBlock)
			if segments := len(fresh.Segments(0)); fresh.Indexes() > segments/3 || fresh.Gaps() != nil {
				t.Errorf("seed %d: %d segments have %d indexes, and gaps %v", seed, segments, fresh.Indexes(), fresh.Gaps())
			}
		})
	}
}

func TestSmallAndLargeMergesRunBesideTheWriterAndReaders(t *testing.T) {
	tiny, c := log{perBlock: 2, contracts: 2, senders: 2}, open(t, newStore(t))
	var others sync.WaitGroup
	var done atomic.Bool
	for _, levels := range []catalog.Levels{{Lowest: 0, Highest: 1}, {Lowest: 2, Highest: 9}} {
		others.Go(func() {
			for !done.Load() {
				if _, err := c.Merge(t.Context(), levels); err != nil {
					t.Error(err)
				}
				time.Sleep(time.Millisecond)
			}
		})
	}
	for n := uint64(1); n <= 256; n++ {
		p := 1 + rand.N(tiny.seal(t, c, n, n).Last)
		if attempts, err := c.Attempts(t.Context(), hashAt(p), n); len(attempts) != 1 {
			t.Errorf("position %d is found as %v, %v", p, attempts, err)
		}
	}
	done.Store(true)
	others.Wait()
	if mergeAll(t, c); c.Indexes() != 1 {
		t.Errorf("256 segments have %d indexes", c.Indexes())
	}
}

func TestNoneIsSaidOnlyIfItIsCertain(t *testing.T) {
	store, ctx := newStore(t), t.Context()
	c := open(t, store)
	var refs []segment.Ref
	for first := uint64(1); first <= 60; first += 10 {
		refs = append(refs, small.seal(t, c, first, first+9))
	}
	mergeAll(t, c)
	expect := func(what string, hash common.Hash, through uint64, code rpc.Code) {
		t.Helper()
		if _, err := c.Attempts(ctx, hash, through); rpc.CodeOf(err) != code {
			t.Errorf("%s gives %v", what, err)
		}
	}
	unknown := common.Hash{1}
	expect("an unknown hash", unknown, 60, 0)
	expect("a search of blocks that are not sealed", unknown, 61, rpc.NotReady)

	// An operator drops old segments, and keeps their index.
	must(t, store.Delete(ctx, refs[0].Name()))
	expect("a dropped transaction", hashAt(1), 60, rpc.Pruned)
	expect("an unknown hash, with the index whole", unknown, 60, 0)

	must(t, errors.Join(store.Delete(ctx, refs[4].Name()), c.Refresh(ctx, true)))
	expect("a lost transaction", hashAt(refs[4].First), 60, rpc.Pruned)
	expect("an unknown hash, beside a gap", unknown, 60, rpc.Pruned)
	expect("a transaction after the gap", hashAt(refs[5].First), 60, 0)
	if _, err := events(ctx, c, protocol.LogsRequest{First: refs[3].First, Last: refs[5].Last}); rpc.CodeOf(err) != rpc.Pruned {
		t.Errorf("logs across the gap give %v", err)
	}
	if want := []catalog.Gap{{First: 1, Last: 10}, {First: 41, Last: 50}}; !slices.Equal(c.Gaps(), want) {
		t.Errorf("the gaps are %v", c.Gaps())
	}
}

func TestHugeRecordsComeInPages(t *testing.T) {
	c, builder, block := open(t, newStore(t)), segment.NewBuilder(), log{perBlock: 40}.block(1)
	var records []*segment.Record
	for p := block.First; p <= block.Last; p++ {
		r := small.record(p)
		r.Entry.Groups, r.Logs[0].Data = []entry.Group{7}, make([]byte, limits.LogBytes)
		records = append(records, r)
	}
	builder.Add(block, records, nil)
	ref, data := builder.Finish()
	must(t, c.Put(t.Context(), ref, data))
	if page, err := c.Events(t.Context(), &protocol.LogsRequest{First: 1, Last: block.Last}); err != nil || len(page.Events) != 1 || page.Next != 2 {
		t.Errorf("the first page of events has %d: %v", len(page.Events), err)
	}
	if share, through, err := c.Share(t.Context(), 7, 0); err != nil || through >= block.Last || len(share) != int(through) {
		t.Errorf("the first share has %d records, through %d: %v", len(share), through, err)
	}
}

func flip(t *testing.T, store objects.Store, ref segment.Ref, at int64) {
	data, err := store.Read(t.Context(), ref.Name(), 0, int(ref.Bytes))
	must(t, err)
	data[at] ^= 1 << (at % 8)
	must(t, store.Put(t.Context(), ref.Name(), bytes.NewReader(data), ref.Bytes))
}

func TestDamageIsNeverAnAnswer(t *testing.T) {
	tiny, store := log{perBlock: 3, contracts: 2, senders: 2}, newStore(t)
	ref := tiny.seal(t, open(t, store), 1, 2)
	for at := range ref.Bytes {
		flip(t, store, ref, at)
		c := open(t, store)
		attempts, err := c.Attempts(t.Context(), hashAt(4), 2)
		if err == nil && (len(attempts) != 1 || !reflect.DeepEqual(attempts[0], tiny.record(4).Entry)) || err != nil && len(c.Damaged()) != 1 {
			t.Fatalf("a flip at byte %d of %d gives %v, %v", at, ref.Bytes, attempts, err)
		}
		if must(t, c.Scrub(t.Context(), func() bool { return true })); len(c.Damaged()) != 1 {
			t.Fatalf("a scrub misses a flip at byte %d", at)
		}
		flip(t, store, ref, at)
	}
}

func mergedIndexes(t *testing.T, store objects.Store) (refs []segment.Ref) {
	listed, err := store.List(t.Context(), segment.Indexes, "")
	must(t, err)
	for _, object := range listed {
		ref, _ := segment.ParseRef(object.Name, object.Bytes)
		refs = append(refs, ref)
	}
	return refs
}

func copyFrom(t *testing.T, c, source *catalog.Catalog) error {
	server := new(rpc.Server)
	source.ServeCopies(server)
	authority := rpctest.NewAuthority(t)
	addr, _ := authority.Serve(server, "history-0", cluster.History)
	peer := rpctest.Peer("history-0", addr, authority.Config("history-1", cluster.History))
	defer peer.Close()
	return c.Copy(t.Context(), peer, func(segment.Ref) {})
}

func TestACopyGoesOnPastASegmentThatIsDamagedAtItsSource(t *testing.T) {
	if clocktest.Run(t, TestACopyGoesOnPastASegmentThatIsDamagedAtItsSource) {
		return
	}
	store := newStore(t)
	source, first := open(t, store), segment.Ref{}
	for block := uint64(1); block <= 30; block += 10 {
		first = cmp.Or(first, small.seal(t, source, block, block+9))
	}
	flip(t, store, first, 100)

	c := open(t, newStore(t))
	if err := copyFrom(t, c, source); !errors.Is(err, catalog.ErrSource) {
		t.Errorf("the copy ended with %v", err)
	}
	if gaps := c.Gaps(); c.End().LastBlock != 30 || !slices.Equal(gaps, []catalog.Gap{{First: 1, Last: 10}}) {
		t.Errorf("the copy ends at block %d, and lacks %v", c.End().LastBlock, gaps)
	}
}

func TestACopyFillsGapsAndMendsDamage(t *testing.T) {
	if clocktest.Run(t, TestACopyFillsGapsAndMendsDamage) {
		return
	}
	whole, store := open(t, newStore(t)), newStore(t)
	var refs []segment.Ref
	for first := uint64(1); first <= 100; first += 10 {
		if refs = append(refs, small.seal(t, whole, first, first+9)); first < 70 && first != 51 {
			small.seal(t, open(t, store), first, first+9)
		}
	}
	mergeAll(t, open(t, store))
	merged := mergedIndexes(t, store)[0]
	flip(t, store, merged, merged.Bytes-20)
	flip(t, store, refs[4], 100)

	c := open(t, store)
	_, _ = c.Attempts(t.Context(), hashAt(1), 0) // it meets the damaged index
	must(t, c.Scrub(t.Context(), func() bool { return true }))
	if len(c.Damaged()) != 2 {
		t.Fatalf("the damage found is %v", c.Damaged())
	}
	must(t, copyFrom(t, c, whole))
	mergeAll(t, c)
	small.check(t, c, rand.New(rand.NewPCG(1, 1)), 100)
	if c.Damaged() != nil || c.Gaps() != nil {
		t.Errorf("there are still %v and %v", c.Damaged(), c.Gaps())
	}
}
