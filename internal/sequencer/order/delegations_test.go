package order_test

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/sequencer/order"
)

// A delegating log is restored from a snapshot before each step.
type delegating struct {
	*testing.T
	machine *order.Machine
	wallMs  int64
}

var oneGroup = &cluster.File{Groups: 1}

func (d *delegating) apply(request *protocol.SubmitRequest) *protocol.SubmitReply {
	for d.machine.Snapshot() == nil {
		d.wallMs += 200
		d.machine.Apply(&protocol.Proposal{WallMs: d.wallMs})
	}
	var err error
	if d.machine, err = order.Restore(oneGroup, d.machine.Snapshot()()); err != nil {
		d.Fatal(err)
	}
	_, replies := d.machine.Apply(&protocol.Proposal{WallMs: d.wallMs, Requests: []*protocol.SubmitRequest{request}})
	return replies[0]
}

// submit demands a status, and returns a function that settles the attempt.
func (d *delegating) submit(want protocol.Status, sender byte, nonce uint64, hasDelegated bool, list ...entry.Authorization) func(entry.Verdict) {
	d.Helper()
	a := entry.Attempt{Hash: common.Hash{sender, byte(nonce)}, Sender: common.Address{sender}, Nonce: nonce, Delegations: entry.NewDelegations(hasDelegated, list)}
	got := d.apply(&protocol.SubmitRequest{Submissions: []protocol.Submission{{Attempt: a}}}).Admissions[0]
	if got.Status != want {
		d.Fatalf("got %+v, want status %d", got, want)
	}
	return func(verdict entry.Verdict) {
		d.apply(&protocol.SubmitRequest{Settled: []entry.Settlement{{Position: got.Place.Position, Sender: a.Sender, Nonce: nonce, Verdict: verdict}}})
	}
}

func authorized(by byte, nonce uint64, isValid bool) entry.Authorization {
	return entry.Authorization{Authority: common.Address{by}, Nonce: nonce, Valid: isValid}
}

func TestAnAuthorizationAndATransactionNeverShareANonce(t *testing.T) {
	d := &delegating{T: t, machine: order.New(oneGroup)}
	settle := d.submit(protocol.Placed, 's', 0, false, authorized('a', 0, true))
	d.submit(protocol.NonceHeld, 'a', 0, false)
	d.submit(protocol.NonceHeld, 't', 0, false, authorized('a', 0, true))
	d.submit(protocol.Placed, 't', 0, false, authorized('a', 2, false))

	settle(entry.Void) // so the authority's own transaction wins
	settle = d.submit(protocol.Placed, 'a', 0, false)
	d.submit(protocol.NonceHeld, 's', 0, false, authorized('a', 0, true))
	settle(entry.Reverted)
	d.submit(protocol.OtherDelegations, 's', 0, false, authorized('a', 0, true))
	d.submit(protocol.Placed, 's', 0, false, authorized('a', 0, false))(entry.Committed)

	d.submit(protocol.Placed, 's', 1, false, authorized('a', 1, true))(entry.Reverted) // and now the authorization does
	d.submit(protocol.NonceUsed, 'a', 1, true)
	d.submit(protocol.OtherDelegations, 'a', 2, false)
	settle = d.submit(protocol.Placed, 'a', 2, true, authorized('a', 2, false), authorized('a', 3, true))
	d.submit(protocol.NonceHeld, 'a', 3, true)
	settle(entry.Committed)
	d.submit(protocol.NonceUsed, 'a', 3, true)
	d.submit(protocol.Placed, 'a', 4, true)(entry.Committed)
	d.submit(protocol.OtherDelegations, 'a', 5, false)
}

func TestSavedTransactionsDoNotWaitForEachOthersAuthorizations(t *testing.T) {
	d := &delegating{T: t, machine: order.New(oneGroup)}
	ofB, ofA := authorized('b', 1, false), authorized('a', 2, false)
	first := d.submit(protocol.Placed, 'a', 0, false, ofB)
	second := d.submit(protocol.Placed, 'b', 0, false, ofA)
	d.submit(protocol.Placed, 'a', 1, false)
	first(entry.Void)
	second(entry.Void)
	d.submit(protocol.NonceHeld, 'c', 0, false, ofB) // which is not saved
	d.submit(protocol.Placed, 'a', 0, false, ofB)
	d.submit(protocol.Placed, 'b', 0, false, ofA)
}
