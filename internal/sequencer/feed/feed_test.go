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
	rules *order.Machine
	feed  *Feed
}

func newLeader(t *testing.T) *leader {
	l := &leader{t, order.New(&cluster.File{ChainID: cluster.DevChainID, Groups: 2}), new(Feed)}
	l.apply()
	return l
}

func (l *leader) apply(requests ...*protocol.SubmitRequest) *entry.Batch {
	proposal := &protocol.Proposal{Requests: requests}
	batch, replies := l.rules.Apply(proposal)
	l.feed.Add(proposal, batch, replies, l.rules.Moved())
	return batch
}

// follow returns a function that gives a gateway's next page.
func (l *leader) follow(gateway string) func() *protocol.UpdatesReply {
	request := &protocol.UpdatesRequest{Gateway: gateway, Seed: seed}
	next := func() *protocol.UpdatesReply {
		reply := l.feed.Read(request)
		request.After = reply.Next
		return reply
	}
	if first := next(); !first.IsEmpty() {
		l.Fatalf("a new reader was told of the past: %+v", first)
	}
	return next
}

func (l *leader) expect(page *protocol.UpdatesReply, want ...entry.Update) {
	l.Helper()
	if got := slices.Collect(entry.Updates(page.Updates)); !slices.Equal(got, want) {
		l.Fatalf("got %+v\nwant %+v", got, want)
	}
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
	return entry.Update{Tag: k.Tag(seed), Position: p, Settled: true, Value: value}
}

func hasSent(sender byte, p entry.Position) entry.Update {
	return left(protocol.SenderKey(common.Address{sender}), p, protocol.NonceValue(1, false))
}

func TestAGatewayHearsOfAllEntriesButItsOwn(t *testing.T) {
	l := newLeader(t)
	a, b, c := l.follow("a"), l.follow("b"), l.follow("c")
	// c repeats a's transaction, and so makes no entry.
	l.apply(attempt("a", 1, slot(1)), attempt("c", 1, slot(1)), attempt("b", 2, slot(2), slot(3)))
	ofA := []entry.Update{claimed(slot(1), 1), hasSent(1, 1)}
	ofB := []entry.Update{claimed(slot(2), 2), claimed(slot(3), 2), hasSent(2, 2)}
	l.expect(a(), ofB...)
	l.expect(b(), ofA...)
	l.expect(c(), slices.Concat(ofA, ofB)...)
	l.expect(c())
}

func TestValuesFollowClaims(t *testing.T) {
	l := newLeader(t)
	entries := l.apply(attempt("a", 1, slot(1), slot(2)), attempt("a", 2, slot(3))).Entries
	a, b := l.follow("a"), l.follow("b")
	read, five, six := common.Hash{4}, common.Hash{5}, common.Hash{6}

	committed := settlement("a", entries[0], entry.Committed, read, five, common.Hash{})
	l.apply(committed)
	l.expect(b(), left(slot(1), 1, five), left(slot(2), 1, common.Hash{}), hasSent(1, 1))
	l.apply(committed)
	l.expect(b())

	// Those who wait for a void entry's keys get the values that it left alone. Its nonce has not run.
	l.apply(settlement("a", entries[1], entry.Void, read, six))
	l.expect(b(), left(slot(3), 2, six))
	if l.expect(a()); len(l.feed.unsettled) > 0 {
		t.Errorf("it still keeps the claims of %d entries", len(l.feed.unsettled))
	}
}

func TestANonceSaysWhetherItsAttemptWaitsForAnother(t *testing.T) {
	l := newLeader(t)
	b := l.follow("b")
	expectNonce := func(p entry.Position, next uint64, waits bool) {
		t.Helper()
		updates := slices.Collect(entry.Updates(b().Updates))
		if got, want := updates[len(updates)-1], left(protocol.SenderKey(common.Address{2}), p, protocol.NonceValue(next, waits)); got != want {
			t.Fatalf("got %+v\nwant %+v", got, want)
		}
	}
	l.apply(attempt("a", 1, slot(1)))
	first := l.apply(attempt("a", 2, slot(1))).Entries[0]
	expectNonce(2, 1, true)

	second := attempt("a", 2, slot(2))
	second.Submissions[0].Attempt.Nonce, second.Submissions[0].Attempt.Hash = 1, common.Hash{2, 1}
	middle := l.apply(second).Entries[0]
	expectNonce(3, 2, true)

	l.apply(settlement("a", first, entry.Committed, common.Hash{}, common.Hash{}))
	expectNonce(3, 2, false)

	// The next waits for another sender's too, so the end of its predecessor does not free it.
	third := attempt("a", 2, slot(3))
	third.Submissions[0].Attempt.Nonce, third.Submissions[0].Attempt.Hash = 2, common.Hash{2, 2}
	l.apply(attempt("a", 3, slot(3)), third)
	expectNonce(5, 3, true)
	l.apply(settlement("a", middle, entry.Committed, common.Hash{}, common.Hash{7}))
	l.expect(b(), left(slot(2), 3, common.Hash{7}))
}

func TestAGatewayThatFallsBehindGetsTheLatestUpdatesInOrder(t *testing.T) {
	const keys = 1000
	l := newLeader(t)
	slow, quick := l.follow("slow"), l.follow("quick")
	var all []entry.Update
	for p := entry.Position(1); len(all) < keptUpdates*3/2; p++ {
		var writes []entry.Key
		for i := range keys {
			writes = append(writes, slot(int(p)*keys+i))
			all = append(all, claimed(writes[i], p))
		}
		all = append(all, hasSent(byte(p), p))
		l.apply(attempt("a", byte(p), writes...))
		l.expect(quick(), all[len(all)-keys-1:]...)
	}
	if got := slices.Collect(entry.Updates(slow().Updates)); !slices.Equal(got, all[len(all)-keptUpdates:]) {
		t.Errorf("it got %d updates, which are not the last %d", len(got), keptUpdates)
	}
}

func TestAGatewayHearsAllThatANewLeaderHas(t *testing.T) {
	for name, change := range map[string]func(l *leader, own *Feed){
		"another sequencer":  func(l *leader, _ *Feed) { l.feed = new(Feed) },
		"the same one again": func(l *leader, own *Feed) { l.feed = own },
	} {
		t.Run(name, func(t *testing.T) {
			l := newLeader(t)
			b, own := l.follow("b"), l.feed
			old := l.apply(attempt("a", 1, slot(1), slot(2), slot(3))).Entries[0]
			b()
			l.feed = new(Feed) // of a leader that b never asks
			l.apply(attempt("a", 2, slot(4)))

			// b's cursor is beyond all that this one has.
			change(l, own)
			l.apply(settlement("a", old, entry.Committed, make([]common.Hash, 4)...), attempt("a", 3, slot(5)))
			l.expect(b(), claimed(slot(5), 3), hasSent(3, 3))
			l.expect(b())
		})
	}
}

func TestEveryGatewayHearsOfLeasesThatChangeHands(t *testing.T) {
	l := newLeader(t)
	readers := []func() *protocol.UpdatesReply{l.follow("a"), l.follow("b")}
	for _, step := range []struct {
		gateway string
		request protocol.LeaseRequest
		want    []protocol.Lease
	}{
		{"a", protocol.LeaseRequest{Action: protocol.TakeLease}, []protocol.Lease{{Key: slot(1), Holder: "a"}}},
		{"a", protocol.LeaseRequest{Action: protocol.RenewLease}, nil},
		{"b", protocol.LeaseRequest{Action: protocol.TakeLease}, nil},
		{"a", protocol.LeaseRequest{Action: protocol.GiveLease, To: "b"}, []protocol.Lease{{Key: slot(1), Holder: "b"}}},
		{"b", protocol.LeaseRequest{Action: protocol.GiveLease}, []protocol.Lease{{Key: slot(1)}}},
	} {
		step.request.Key = slot(1)
		batch := l.apply(&protocol.SubmitRequest{Gateway: step.gateway, Leases: []protocol.LeaseRequest{step.request}})
		for _, next := range readers {
			if page := next(); !slices.Equal(page.Leases, step.want) || page.Seq != batch.Seq {
				t.Fatalf("after %+v in batch %d, the page is %+v", step, batch.Seq, page)
			}
		}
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
