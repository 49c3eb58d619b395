package relay_test

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/ledger"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/certs"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/rpc"
<<<<<<< HEAD
||||||| d9dab741
	"weft.dev/weft/lab/known"
=======
	"weft.dev/weft/internal/relay"
>>>>>>> faster
)

// The sides of a release's fork have the same tenures, and differ only in their batches' hashes.
// This network has no history, which would have the hash.
func TestAPrunedBatchOfAForksOtherSideIsNotConfirmed(t *testing.T) {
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
	if own, err := r.fed[name].Counterpart(t.Context(), forked, relay.ByHash); err == nil && own.Hash == forked.Hash {
		t.Error("the relay confirms a batch that its log never had")
	}
	honest := protocol.ProofOf(r.log.Batches[20])
<<<<<<< HEAD
	if own, err := r.fed[name].Counterpart(t.Context(), honest); err != nil || own.Hash != honest.Hash {
		t.Errorf("the relay does not confirm its own batch: %v", err)
||||||| d9dab741
=======
	if own, err := r.fed[name].Counterpart(t.Context(), honest, relay.ByHash); err != nil || own.Hash != honest.Hash {
		t.Errorf("the log's own batch gives %+v, %v", own, err)
	}
}

// A seeded archive has the tenures of the whole log, and the hash of only its last batch. This network has no history.
func TestAProofThatNothingConfirmsGetsNoEntriesUntilItIsVouchedFor(t *testing.T) {
	r := newRig(t, 600)
	r.log.StepMs, r.log.Tenure = 100, 7
	name := r.sequencers[0]
	r.grow(30, 5)
	seed := ledger.New(r.File)
	seed.Head, seed.Tenures = r.log.Head(), entry.Tenures{{Seq: 1, ID: 7}}
	early, last := protocol.ProofOf(r.log.Batches[20]), protocol.ProofOf(r.log.Batches[29])
	r.Stop(name)
	seeded := make(chan error)
	r.Start(name, func(ctx context.Context, env *node.Env) error {
		seeded <- relay.Seed(ctx, &node.Folder{Env: env}, seed)
		<-ctx.Done()
		return nil
	})
	if err := <-seeded; err != nil {
		t.Fatal(err)
	}
	r.Stop(name)
	r.embed(name)
	r.grow(10, 5)

	follow := func(p protocol.Proof) error {
		host := r.Dial(certs.Operator)
		host.SetLog(1)
		host.Reach(p)
		request := &protocol.FollowRequest{After: seed.Head.Position, Need: seed.Head.Position}
		_, err := protocol.Follow.Call(t.Context(), host.Member(name).Peer, request)
		return err
	}
	if err := follow(last); err != nil {
		t.Errorf("a host that has seen the seed's own batch: %v", err)
	}
	advice := fmt.Sprintf("history.vouchedBeforeBlock to %d ", early.Block+1)
	for _, vouchedBefore := range []uint64{0, early.Block, early.Block + 1} {
		r.Stop(name)
		r.File = new(*r.File) // the stopped relay's goroutines may still read the old one
		r.File.History.VouchedBeforeBlock = vouchedBefore
		r.embed(name)
		err := follow(early)
		if isVouchedFor := vouchedBefore > early.Block; isVouchedFor != (err == nil) || err != nil && !strings.Contains(err.Error(), advice) {
			t.Errorf("a proof in block %d, with the blocks before %d vouched for: %v", early.Block, vouchedBefore, err)
		}
>>>>>>> faster
	}
}
