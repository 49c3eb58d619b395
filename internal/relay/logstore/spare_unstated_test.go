package logstore_test

import (
	"math"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/placement"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/relay/logstore"
	"weft.dev/weft/internal/sequencer/order"
)

// cannotRun is for entries that hold no transaction. Their chains are spared whole.
func cannotRun(*entry.Work, func(common.Hash) ([]byte, bool)) (*entry.Outcome, error) {
	return nil, nil
}

// For longer than the retention, each transaction creates a contract and calls the one that the previous has created.
// Its code is no input that a settlement can state. The last contract is in a group that then stops.
// Without history, that group has only the relay to get its input from.
func TestAChainOfCreationsIsSparedForAGroupThatStops(t *testing.T) {
	t.Parallel()
	const stopsAt, dead = 600, entry.Group(1)
	a, machine := open(t, vfs.NewMem(), "a", 16*time.Second), order.New(&cluster.File{Groups: 2})
	addressIn := func(g entry.Group, n int) common.Address {
		address := common.Address{1, byte(n), byte(n >> 8)}
		for placement.ByHash(address, 2) != g {
			address[19]++
		}
		return address
	}
	var last *entry.Entry
	for i := 1; i <= 2*stopsAt; i++ {
		request := &protocol.SubmitRequest{Gateway: "gateway-0"}
		if last != nil && i <= stopsAt+1 {
			outcome := entry.Outcome{Position: last.Position, Verdict: entry.Committed, Inputs: last.PackInputs([]common.Hash{{1}, {}})}
			request.Settled = append(request.Settled, outcome.Settlement(last.Sender, last.Nonce))
		}
		if i <= stopsAt {
			asOf := entry.Witness{AsOf: entry.Position(max(i-2, 0))}
			called := entry.Claim{Key: entry.Key{Address: addressIn(0, i-1), Kind: entry.Code}, Witness: asOf}
			created := entry.Claim{Key: entry.Key{Address: addressIn(entry.Group(i/stopsAt), i), Kind: entry.Code}, Witness: asOf, Write: true}
			attempt := entry.Attempt{Hash: common.Hash{byte(i), byte(i >> 8)}, Sender: addressIn(0, 2*stopsAt+i), Claims: entry.Claims{called, created}}
			request.Submissions = []protocol.Submission{{Attempt: attempt}}
		}
		batch, _ := machine.Apply(&protocol.Proposal{WallMs: 1.7e12 + 100*int64(i), Requests: []*protocol.SubmitRequest{request}})
		if len(batch.Entries) != len(request.Submissions) {
			t.Fatalf("the test is wrong: the attempt of batch %d was turned down", i)
		}
		if len(batch.Entries) > 0 {
			last = batch.Entries[0]
		}
		must(t, a.Write([]*entry.Batch{batch}))
		for a.Due(math.MaxUint64) {
			must(t, a.PruneAlone([]entry.Position{batch.Last, min(batch.Last, stopsAt-1)}, cannotRun))
		}
	}
	must(t, a.Read(func(v *logstore.View) error {
		for e := follow(t, v, dead, stopsAt-1)[0]; e.Claims[0].Writer != 0; {
			if _, stated := e.UnpackInputs(v.SettlementAt(e.Position).Inputs); stated {
				break
			}
			writer, err := v.Entry(e.Claims[0].Writer)
			if err != nil {
				t.Fatalf("the group's entry at %d needs the one at %d: %v", stopsAt, e.Claims[0].Writer, err)
			}
			e = writer
		}
		return nil
	}))
}
