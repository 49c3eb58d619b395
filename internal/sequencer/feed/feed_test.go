package feed

import (
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/sequencer/order"
)

const seed = 7

// A leader is the log's real rules with a feed.
type leader struct {
	*testing.T
	rules  *order.Machine
	feed   *Feed
	wallMs int64
}

func newLeader(t *testing.T) *leader {
	l := &leader{t, order.New(&cluster.File{ChainID: cluster.DevChainID, Groups: 2}), new(Feed), 1_000_000}
	l.apply()
	return l
}

func (l *leader) apply(requests ...*protocol.SubmitRequest) *entry.Batch {
	proposal := &protocol.Proposal{WallMs: l.wallMs, Requests: requests}
	batch, _ := l.rules.Apply(proposal)
	l.feed.Add(proposal.Requests, batch.Pack())
	return batch
}

// follow returns a function that gives a reader's next page.
func (l *leader) follow() func() *protocol.UpdatesReply {
	request := &protocol.UpdatesRequest{Seed: seed}
	next := func() *protocol.UpdatesReply {
		reply := l.feed.Read(request)
		request.After = reply.Seq
		return reply
	}
	if first := next(); len(first.Updates) > 0 {
		l.Fatalf("a new reader was told of the past: %+v", first)
	}
	return next
}

func (l *leader) expect(page *protocol.UpdatesReply, want ...entry.Update) {
	l.Helper()
	if got := ofKeys(page); !slices.Equal(got, want) {
		l.Fatalf("got %+v\nwant %+v", got, want)
	}
}

// ofKeys returns a page's updates, without the numbers of blocks.
func ofKeys(page *protocol.UpdatesReply) []entry.Update {
	return slices.DeleteFunc(slices.Collect(entry.Updates(page.Updates)), func(u entry.Update) bool { return u.News == entry.InBlock })
}

func slot(n int) entry.Key {
	return entry.Key{Address: common.Address{0xcc}, Slot: common.Hash{byte(n >> 16), byte(n >> 8), byte(n)}}
}

// attempt returns a gateway's request with a sender's first transaction. That reads slot 0, and writes the keys.
func attempt(gateway string, sender byte, writes ...entry.Key) *protocol.SubmitRequest {
	a := entry.Attempt{Hash: common.Hash{sender}, Sender: common.Address{sender}, Claims: entry.Claims{{Key: slot(0)}}}
	for _, k := range writes {
		a.Claims = append(a.Claims, entry.Claim{Key: k, Write: true})
	}
	return &protocol.SubmitRequest{Gateway: gateway, Submissions: []protocol.Submission{{Attempt: a}}}
}

func settlement(gateway string, e *entry.Entry, verdict entry.Verdict, values ...common.Hash) *protocol.SubmitRequest {
	note := entry.Settlement{Position: e.Position, Sender: e.Sender, Nonce: e.Nonce, Verdict: verdict, Outputs: e.PackOutputs(values)}
	return &protocol.SubmitRequest{Gateway: gateway, Settled: []entry.Settlement{note}}
}

func claimed(k entry.Key, p entry.Position) entry.Update {
	return entry.Update{Tag: k.Tag(seed), Position: p}
}

func left(k entry.Key, p entry.Position, value common.Hash) entry.Update {
	return entry.Update{Tag: k.Tag(seed), Position: p, News: entry.Written, Value: value}
}

func ordered(hash common.Hash, p entry.Position) entry.Update {
	return entry.Update{Tag: new(protocol.TransactionKey(hash)).Tag(seed), Position: p, News: entry.Ordered}
}

func hasSent(sender byte, p entry.Position) entry.Update {
	return left(protocol.SenderKey(common.Address{sender}), p, protocol.NonceValue(1))
}

func TestEveryReaderHearsOfEachEntryOnce(t *testing.T) {
	l := newLeader(t)
	readers := []func() *protocol.UpdatesReply{l.follow(), l.follow()}
	// c repeats a's transaction, and so makes no entry.
	l.apply(attempt("a", 1, slot(1)), attempt("c", 1, slot(1)), attempt("b", 2, slot(2), slot(3)))
	for _, next := range readers {
		l.expect(next(), hasSent(1, 1), ordered(common.Hash{1}, 1), claimed(slot(1), 1), hasSent(2, 2), ordered(common.Hash{2}, 2), claimed(slot(2), 2), claimed(slot(3), 2))
		l.expect(next())
	}
}

func TestValuesFollowClaims(t *testing.T) {
	l := newLeader(t)
	entries := l.apply(attempt("a", 1, slot(1), slot(2)), attempt("a", 2, slot(3))).Entries
	next := l.follow()
	read, five, six := common.Hash{4}, common.Hash{5}, common.Hash{6}

	committed := settlement("a", entries[0], entry.Committed, read, five, common.Hash{})
	l.apply(committed)
	l.expect(next(), left(slot(1), 1, five), left(slot(2), 1, common.Hash{}))
	l.apply(committed)
	l.expect(next())

	// Those who wait for a void entry's keys get the values that it left alone.
	l.apply(settlement("a", entries[1], entry.Void, read, six))
	l.expect(next(), left(slot(3), 2, six))
}

func TestEachAttemptTellsItsHashAndItsSendersNextNonce(t *testing.T) {
	l := newLeader(t)
	next := l.follow()
	for nonce := range uint64(3) {
		request := attempt("a", 2)
		request.Submissions[0].Attempt.Nonce, request.Submissions[0].Attempt.Hash = nonce, common.Hash{2, byte(nonce)}
		l.apply(request)
		p := entry.Position(nonce + 1)
		l.expect(next(), left(protocol.SenderKey(common.Address{2}), p, protocol.NonceValue(nonce+1)), ordered(common.Hash{2, byte(nonce)}, p))
	}
}

func TestReadersHearTheHintsAndTheBlock(t *testing.T) {
	l := newLeader(t)
	next, request := l.follow(), attempt("a", 1, slot(1))
	request.Misleading, request.Reserved = []entry.Key{slot(2)}, []entry.Key{slot(3)}
	block := l.apply(request).Block
	misleading, reserved := claimed(slot(2), 0), claimed(slot(3), 0)
	misleading.News, reserved.News = entry.Misleading, entry.Reserved
	want := []entry.Update{misleading, reserved, {Tag: block, News: entry.InBlock}, hasSent(1, 1), ordered(common.Hash{1}, 1), claimed(slot(1), 1)}
	if got := slices.Collect(entry.Updates(next().Updates)); !slices.Equal(got, want) {
		t.Errorf("got %+v\nwant %+v", got, want)
	}
}

func TestReadersShareAPageUnlessTheirSeedsDiffer(t *testing.T) {
	l := newLeader(t)
	a, b := l.follow(), l.follow()
	batch := l.apply(attempt("a", 1, slot(1)))
	if &a().Updates[0] != &b().Updates[0] {
		t.Error("the page was encoded twice")
	}
	other := l.feed.Read(&protocol.UpdatesRequest{Seed: seed + 1, After: batch.Seq - 1})
	if got := ofKeys(other)[2].Tag; got != new(slot(1)).Tag(seed+1) {
		t.Errorf("a reader with another seed got the tag %x", got)
	}
}

func TestAReaderGoesOnAtAnotherSequencer(t *testing.T) {
	l, follower := newLeader(t), new(Feed)
	next := l.follow()
	follower.Add(nil, l.apply(attempt("a", 1, slot(1))).Pack())
	next()
	follower.Add(nil, l.apply(attempt("a", 2, slot(2))).Pack())
	l.feed = follower
	l.expect(next(), hasSent(2, 2), ordered(common.Hash{2}, 2), claimed(slot(2), 2))
}

func (l *leader) expectOutput(p entry.Position, k entry.Key, want protocol.Output) {
	l.Helper()
	request := &protocol.OutputsRequest{Sources: []protocol.Source{{Position: p, Key: k}}}
	if got := l.feed.Outputs(request).Outputs; len(got) != 1 || got[0] != want {
		l.Fatalf("the output of entry %d is %+v, want %+v", p, got, want)
	}
}

// A receipt can rest on an output, so each must be that of the very entry which is named, or else unknown.
func TestAnOutputIsThatOfTheNamedEntry(t *testing.T) {
	l := newLeader(t)
	var unknown protocol.Output
	entries := l.apply(attempt("a", 1, slot(1), slot(2)), attempt("a", 2, slot(1))).Entries
	l.expectOutput(1, slot(1), protocol.Output{Pending: true})
	l.expectOutput(3, slot(1), unknown)

	read, five, six, seven := common.Hash{4}, common.Hash{5}, common.Hash{6}, common.Hash{7}
	l.apply(settlement("a", entries[1], entry.Void, read, seven))
	l.expectOutput(1, slot(1), protocol.Output{Pending: true})
	l.apply(settlement("a", entries[0], entry.Committed, read, five, six))
	l.expectOutput(1, slot(1), protocol.Output{Verdict: entry.Committed, Value: five})
	l.expectOutput(1, slot(2), protocol.Output{Verdict: entry.Committed, Value: six})
	l.expectOutput(2, slot(1), protocol.Output{Verdict: entry.Void, Value: seven})
	l.expectOutput(2, protocol.SenderKey(entries[1].Sender), protocol.Output{Verdict: entry.Void})

	l.expectOutput(1, slot(0), unknown) // which it only reads
	l.expectOutput(2, slot(2), unknown)
	l.expectOutput(0, slot(1), unknown)
	l.expectOutput(entry.Forever, slot(1), unknown)
}

func TestASettlementWithoutValuesTellsOnlyTheVerdict(t *testing.T) {
	l := newLeader(t)
	e := l.apply(attempt("a", 1, slot(1))).Entries[0]
	request := settlement("a", e, entry.Committed, common.Hash{}, common.Hash{})
	request.Settled[0].Outputs = nil
	l.apply(request)
	l.expectOutput(1, slot(1), protocol.Output{})
	l.expectOutput(1, protocol.SenderKey(e.Sender), protocol.Output{Verdict: entry.Committed})
}

func TestVoidEntriesWithoutOutputsPassOnTheirInputs(t *testing.T) {
	l := newLeader(t)
	first := l.apply(attempt("a", 1, slot(1))).Entries[0]
	for sender := range byte(2) {
		request := settlement("a", l.apply(attempt("a", 2+sender, slot(1))).Entries[0], entry.Void, common.Hash{}, common.Hash{})
		request.Settled[0].Outputs = nil
		l.apply(request)
	}
	l.expectOutput(3, slot(1), protocol.Output{Pending: true, Instead: 1})
	l.apply(settlement("a", first, entry.Committed, common.Hash{}, common.Hash{5}))
	l.expectOutput(3, slot(1), protocol.Output{Verdict: entry.Void, Value: common.Hash{5}})
}

func TestAnOutputIsForgottenByTimeOrForWantOfMemory(t *testing.T) {
	for name, pass := range map[string]func(*leader){
		"time":   func(l *leader) { l.wallMs += entry.BlockInterval.Milliseconds() },
		"memory": func(l *leader) { l.feed.bytes += keptBytes/(keptBlocks+1) + 1 },
	} {
		t.Run(name, func(t *testing.T) {
			l := newLeader(t)
			e := l.apply(attempt("a", 1, slot(1))).Entries[0]
			l.apply(settlement("a", e, entry.Committed, common.Hash{}, common.Hash{5}))
			for range keptBlocks + 1 {
				l.expectOutput(1, slot(1), protocol.Output{Verdict: entry.Committed, Value: common.Hash{5}})
				pass(l)
				l.apply()
			}
			l.expectOutput(1, slot(1), protocol.Output{})
		})
	}
}

func TestANewLeaderKnowsNoOutputOfItsPredecessors(t *testing.T) {
	l := newLeader(t)
	e := l.apply(attempt("a", 1, slot(1))).Entries[0]
	l.feed = new(Feed)
	l.expectOutput(1, slot(1), protocol.Output{})
	l.apply(settlement("a", e, entry.Committed, common.Hash{}, common.Hash{5}))
	l.expectOutput(1, slot(1), protocol.Output{})
}

func TestAGatewayThatFallsBehindGetsTheLatestUpdatesInOrder(t *testing.T) {
	const keys = 8192 // so that each attempt has a sender of its own
	l := newLeader(t)
	slow, quick := l.follow(), l.follow()
	var all []entry.Update
	for p := entry.Position(1); l.feed.bytes < readBytes*3/2; p++ {
		var writes []entry.Key
		all = append(all, hasSent(byte(p), p), ordered(common.Hash{byte(p)}, p))
		for i := range keys {
			writes = append(writes, slot(int(p)*keys+i))
			all = append(all, claimed(writes[i], p))
		}
		l.apply(attempt("a", byte(p), writes...))
		l.expect(quick(), all[len(all)-keys-2:]...)
	}
	if got := ofKeys(slow()); len(got) < len(all)/2 || len(got) > len(all)*3/4 || !slices.Equal(got, all[len(all)-len(got):]) {
		t.Errorf("it got %d of %d updates, which are not the last two thirds", len(got), len(all))
	}
}

func TestAGatewayHearsAllThatANewLeaderHas(t *testing.T) {
	for name, change := range map[string]func(l *leader, own *Feed){
		"another sequencer":  func(l *leader, _ *Feed) { l.feed = new(Feed) },
		"the same one again": func(l *leader, own *Feed) { l.feed = own },
	} {
		t.Run(name, func(t *testing.T) {
			l := newLeader(t)
			b, own := l.follow(), l.feed
			old := l.apply(attempt("a", 1, slot(1), slot(2), slot(3))).Entries[0]
			b()
			l.feed = new(Feed) // of a leader that b never asks
			l.apply(attempt("a", 2, slot(4)))

			change(l, own)
			l.apply(settlement("a", old, entry.Committed, make([]common.Hash, 4)...), attempt("a", 3, slot(5)))
			l.expect(b(), hasSent(3, 3), ordered(common.Hash{3}, 3), claimed(slot(5), 3))
			l.expect(b())
		})
	}
}

func TestTheNextBatchWakesThoseWhoWait(t *testing.T) {
	l := newLeader(t)
	for range 2 {
		grown := l.feed.Grown()
		for _, want := range []bool{false, true} {
			closed := true
			select {
			case <-grown:
			default:
				closed = false
			}
			if l.apply(); closed != want {
				t.Fatalf("closed is %v", closed)
			}
		}
	}
}

func TestValuesFollowTheClaimsOfAnAttemptThatWasVoidWithItsSendersPrevious(t *testing.T) {
	l := newLeader(t)
	second := attempt("a", 1, slot(2))
	second.Submissions[0].Attempt.Nonce, second.Submissions[0].Attempt.Hash = 1, common.Hash{1, 1}
	entries := l.apply(attempt("a", 1, slot(1)), second).Entries
	read, five, six := common.Hash{4}, common.Hash{5}, common.Hash{6}
	l.apply(settlement("a", entries[0], entry.Void, read, five))

	next, late := l.follow(), settlement("a", entries[1], entry.Void, read, six)
	l.apply(late, late)
	l.expect(next(), left(slot(2), 2, six))
}
