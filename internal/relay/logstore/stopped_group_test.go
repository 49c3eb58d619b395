package logstore_test

import (
	"log/slog"
	"math"
	"math/big"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/internal/host/schedule"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/placement"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/relay/logstore"
	"weft.dev/weft/internal/sequencer/order"
)

// These tests have the default retention of ten minutes, the sequencers' real rules and the hosts' real scheduler.
// There are ten swaps a second on one pool. Each adds one to a key in group 0 and to one in group 1, and is settled at
// once, with its inputs. Both witnesses are renewed every 1.6 s, as the lane does.
const (
	batchesASecond  = 10
	batchesAMinute  = 60 * batchesASecond
	unsyncedBatches = 5 * batchesASecond
	crashBatch      = 5 * batchesAMinute
)

// A group is down for 13 minutes. By then the other hosts have pruned their outcomes, so it has only the relay's archive.
func TestAGroupRestartsAfterTheRetention(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		name string
		pool busyPool
	}{
		{"control: both witnesses are of one position", busyPool{dead: 1}},
		{"the group has one of the pool's keys", busyPool{dead: 1, skew: 1}},
		{"control: a new sender, and witnesses of one position", busyPool{dead: 2}},
		{"the group only has a new sender who swaps", busyPool{dead: 2, skew: 1}},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			c.pool.run(t, 13*batchesAMinute, c.pool.restart)
		})
	}
}

// A group is down for 40 minutes, and takes part in one swap a minute. The relays may keep those for it, but not all swaps.
func TestADeadGroupDoesNotKeepAPoolsWholeLog(t *testing.T) {
	t.Parallel()
	for name, pool := range map[string]busyPool{"control": {dead: 2}, "one witness is 100 ms older": {dead: 2, skew: 1}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			pool.run(t, 40*batchesAMinute, func(t *testing.T, v *logstore.View, durable entry.Position) {
				old, kept := v.Head.Position-15*batchesAMinute-durable, entry.Position(0)
				for p := durable + 1; p <= durable+old; p++ {
					if _, err := v.Entry(p); err == nil {
						kept++
					}
				}
				if kept > old/10 {
					t.Fatalf("the relay keeps %d of the %d entries that are older than 15 minutes", kept, old)
				}
			})
		})
	}
}

type busyPool struct {
	// If dead is 1, the swaps end when it crashes. If it is 2, they go on, and once
	// a minute one is the first transaction of a sender whose account is in that group.
	dead entry.Group
	skew int // by how many batches group 1's witness is older than group 0's
}

// valueWrittenAt is what both keys hold at a position.
func valueWrittenAt(p entry.Position) common.Hash { return common.BigToHash(big.NewInt(int64(p))) }

// valuesAround returns the values of an entry's claims before and after it.
func valuesAround(e *entry.Entry) (before, after []common.Hash) {
	before = []common.Hash{valueWrittenAt(e.Position - 1), valueWrittenAt(e.Position - 1), {}}
	after = []common.Hash{valueWrittenAt(e.Position), valueWrittenAt(e.Position), {31: 1}}
	return before[:len(e.Claims)], after[:len(e.Claims)]
}

func nthAddressIn(g entry.Group, n int) common.Address {
	address := common.BytesToAddress(crypto.Keccak256(valueWrittenAt(entry.Position(n)).Bytes()))
	for placement.ByHash(address, 3) != g {
		address[0]++
	}
	return address
}

func (pool busyPool) run(t *testing.T, outage int, inspect func(*testing.T, *logstore.View, entry.Position)) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	archive, err := logstore.Open(logstore.Options{
		FS: vfs.NewMem(), Dir: "relay", Retention: cluster.DefaultRetentionSeconds * time.Second,
		Log: slog.New(slog.DiscardHandler), Damaged: func(err error) { t.Error(err) },
	})
	check(err)
	defer archive.Close()

	machine, ends := order.New(&cluster.File{Groups: 3}), []entry.Position{0}
	var previous []*entry.Entry
	for i := 1; i <= crashBatch+outage; i++ {
		request := &protocol.SubmitRequest{Gateway: "gateway-0"}
		for _, e := range previous {
			before, after := valuesAround(e)
			outcome := entry.Outcome{Position: e.Position, Verdict: entry.Committed, Inputs: e.PackInputs(before), Outputs: e.PackOutputs(after)}
			request.Settled = append(request.Settled, outcome.Settlement(e.Sender, e.Nonce))
		}
		if i <= crashBatch || pool.dead == 2 {
			attempt := entry.Attempt{Hash: valueWrittenAt(entry.Position(i)), Sender: nthAddressIn(2, i)}
			for g := range 2 {
				asOf := ends[max((i-1)/16*16-g*pool.skew, 0)]
				key, witness := entry.Key{Address: nthAddressIn(entry.Group(g), 0)}, entry.Witness{Value: valueWrittenAt(asOf), AsOf: asOf}
				attempt.Claims = append(attempt.Claims, entry.Claim{Key: key, Write: true, Witness: witness})
			}
			if i > crashBatch && i%batchesAMinute == 0 { // as predict.Run.claimFirstSend does: it needs no word from the group
				hasSent := entry.Key{Address: attempt.Sender, Kind: entry.Nonce}
				attempt.Claims = append(attempt.Claims, entry.Claim{Key: hasSent, Write: true, Witness: entry.Witness{AsOf: entry.Forever}})
			}
			request.Submissions = []protocol.Submission{{Attempt: attempt}}
		}
		batch, _ := machine.Apply(&protocol.Proposal{WallMs: 1.7e12 + 100*int64(i), Requests: []*protocol.SubmitRequest{request}})
		if len(batch.Entries) != len(request.Submissions) {
			t.Fatalf("the test is wrong: the attempt of batch %d was turned down", i)
		}
		previous, ends = batch.Entries, append(ends, batch.Last)
		check(archive.Write([]*entry.Batch{batch}))
		for archive.Due(math.MaxUint64) {
			durable := []entry.Position{ends[i-unsyncedBatches], ends[i-unsyncedBatches], ends[i-unsyncedBatches]}
			durable[pool.dead] = ends[crashBatch-unsyncedBatches]
			check(archive.Prune(durable))
		}
	}
	check(archive.Read(func(v *logstore.View) error {
		inspect(t, v, ends[crashBatch-unsyncedBatches])
		return nil
	}))
}

// restart runs the dead group's entries as its hosts do, with all that the relay still gives: entries and settlements.
func (pool busyPool) restart(t *testing.T, v *logstore.View, durable entry.Position) {
	own, _, err := v.Follow(pool.dead, durable)
	if err != nil || len(own) == 0 {
		t.Fatalf("the group has %d entries: %v", len(own), err)
	}
	graph := schedule.New(pool.dead, durable)
	for _, e := range own {
		task := graph.Hold(e, nil)
		if note := v.SettlementAt(e.Position); note != nil {
			graph.Settle(note)
		}
		graph.Start(task)
	}
	for recomputed := 0; ; {
		ready, needs := graph.Ready(nil), graph.Needs()
		for _, task := range ready {
			before, after := valuesAround(task.Entry)
			outcome := &entry.Outcome{Position: task.Entry.Position, Verdict: entry.Committed}
			for i, c := range task.Entry.Claims {
				if task.Inputs[i] != before[i] {
					t.Fatalf("position %d has a wrong input", outcome.Position)
				}
				outcome.Changes = append(outcome.Changes, entry.Change{Key: c.Key, After: after[i]})
			}
			graph.Agree(task, outcome)
		}
		for _, need := range needs {
			if !graph.Lacks(need) {
				continue
			}
			e, err := v.Entry(need.Position)
			if err != nil {
				t.Fatalf("the group can't run its entry at %d: it goes back through %d entries, and needs one that is gone: %v", own[0].Position, recomputed, err)
			}
			graph.Recompute(e, v.SettlementAt(e.Position), nil)
			recomputed++
		}
		if len(ready)+len(needs) == 0 {
			if finished, _ := graph.Prefix(); len(finished) != len(own) {
				t.Fatalf("%d of the group's %d entries have run", len(finished), len(own))
			}
			return
		}
	}
}
