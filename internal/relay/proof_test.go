package relay_test

import (
	"testing"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/rpc"
)

// The sides of a release's fork have the same tenures, and differ only in their batches' hashes.
func TestAPrunedBatchOfAForksOtherSideIsNotConfirmed(t *testing.T) {
	if clocktest.Run(t, TestAPrunedBatchOfAForksOtherSideIsNotConfirmed) {
		return
	}
	r := newRig(t, 10)
	r.log.StepMs, r.log.Tenure = 100, 7
	name := r.sequencers[0]
	for range 45 {
		r.grow(10, 5)
		for g, last := entry.Group(0), r.log.Head().Position; int(g) < r.File.Groups; g++ {
			if _, err := ask(r, name, protocol.Follow, &protocol.FollowRequest{Group: g, After: last, Need: last, Durable: last}); err != nil {
				t.Fatal(err)
			}
		}
	}
	forked := protocol.ProofOf(r.log.Batches[20])
	forked.Hash++
	r.eventually("it has pruned", func() bool {
		_, err := ask(r, name, protocol.Block, &protocol.BlockRequest{Number: 300})
		return rpc.CodeOf(err) == rpc.Pruned
	})
	r.Stop(name) // or its memory would still have the batch
	r.embed(name)
	if own, err := r.fed[name].Counterpart(t.Context(), forked); err == nil && own.Hash == forked.Hash {
		t.Error("the relay confirms a batch that its log never had")
	}
	honest := protocol.ProofOf(r.log.Batches[20])
	if own, err := r.fed[name].Counterpart(t.Context(), honest); err != nil || own.Hash != honest.Hash {
		t.Errorf("the relay does not confirm its own batch: %v", err)
	}
}
