package order_test

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/sequencer/order"
)

func TestTheFirstAttemptsDeadlineBindsItsRetries(t *testing.T) {
	d := &delegating{T: t, machine: order.New(oneGroup), wallMs: 100_000}
	sender, deadline := common.Address{'s'}, entry.Deadline{Time: 1000}
	submit := func(want protocol.Status, isValid bool, s protocol.Submission) entry.Place {
		t.Helper()
		s.Attempt = entry.Attempt{Hash: common.Hash{1}, Sender: sender, Delegations: entry.NewDelegations(false, []entry.Authorization{authorized('a', 0, isValid)})}
		got := d.apply(&protocol.SubmitRequest{Submissions: []protocol.Submission{s}}).Admissions[0]
		if got.Status != want {
			t.Fatalf("got %+v, want status %d", got, want)
		}
		return got.Place
	}
	submit(protocol.TooLate, true, protocol.Submission{Deadline: entry.Deadline{Time: 100}})
	submit(protocol.TooLate, true, protocol.Submission{Deadline: entry.Deadline{Time: 1000, Block: 1}})
	first := submit(protocol.Placed, true, protocol.Submission{Deadline: deadline})

	d.wallMs = 900_000
	submit(protocol.NotExpired, false, protocol.Submission{Replaces: first.Position, Deadline: entry.Deadline{Time: 1}, Expires: true})
	second := submit(protocol.Placed, true, protocol.Submission{Deadline: entry.Deadline{Time: 1}})

	d.wallMs = 1000_000
	submit(protocol.OtherDelegations, true, protocol.Submission{Replaces: second.Position})
	last := submit(protocol.Placed, false, protocol.Submission{})
	if first.Expired || second.Expired || !last.Expired {
		t.Fatalf("only the last should be expired: %+v, %+v, %+v", first, second, last)
	}
	d.apply(&protocol.SubmitRequest{Settled: []entry.Settlement{{Position: last.Position, Sender: sender, Verdict: entry.Reverted}}})
	submit(protocol.NonceUsed, false, protocol.Submission{})
	d.submit(protocol.Placed, 'a', 0, false) // its authorization has used no nonce
}
