package sequencer

import (
	"context"
	"errors"
	"math/rand/v2"
	"testing"

	"golang.org/x/sync/errgroup"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/rpc"
	"weft.dev/weft/internal/sequencer/consensus"
)

// Short and long records take different goroutines. The counters are plain, so the race detector sees any stage that two goroutines share.
func TestEachStageSeesEveryRecordInOrderAndNoneAfterAFailure(t *testing.T) {
	const failsAt = 5000
	errRules := errors.New("the rules have failed")
	var p pipeline
	var seen [3]uint64
	counting := func(stage int) func(*job) error {
		return func(j *job) error {
			if seen[stage]++; j.record.Index != seen[stage] {
				t.Errorf("stage %d got record %d in place of %d", stage, j.record.Index, seen[stage])
			}
			if stage == 1 && j.record.Index == failsAt {
				return errRules
			}
			return nil
		}
	}
	p.open(counting(0), counting(1), counting(2))
	workers, ctx := errgroup.WithContext(t.Context())
	workers.Go(func() error { return p.runRules(ctx) })
	workers.Go(func() error { return p.runPublisher(ctx) })
	workers.Go(func() error { return addRecords(ctx, t, &p, &seen) })
	if err := workers.Wait(); !errors.Is(err, errRules) || seen[1] != failsAt || seen[2] >= failsAt || seen[0] > failsAt+mostJobs {
		t.Errorf("the stages saw %v records, and ended with %v", seen, err)
	}
}

func addRecords(ctx context.Context, t *testing.T, p *pipeline, seen *[3]uint64) (err error) {
	random, data := rand.New(rand.NewPCG(1, 1)), make([]byte, shortRecordBytes)
	for index := uint64(1); err == nil; index++ {
		record := consensus.Record{LogEnd: protocol.LogEnd{Index: index}, Data: data[:shortRecordBytes-random.IntN(4)]}
		if err = p.add(ctx, task{record: record}); err != nil || random.IntN(30) > 0 {
			continue
		}
		err = p.alone(ctx, func() error {
			if *seen != [3]uint64{index, index, index} {
				t.Errorf("after record %d, work ran alone when the stages had seen %v", index, *seen)
			}
			return nil
		})
	}
	return err
}

func TestEverySequencerPassesOverAMalformedRequest(t *testing.T) {
	if clocktest.Run(t, TestEverySequencerPassesOverAMalformedRequest) {
		return
	}
	g := newGroup(t, cluster.Shape{Sequencers: 3, Gateways: 1}, Run)
	g.submit(3)
	request := (&protocol.SubmitRequest{Gateway: "gateway-0", Submissions: []protocol.Submission{{Attempt: *attempt(100)}, {Attempt: *attempt(101)}}}).Pack()
	request.Packed = request.Packed[:len(request.Packed)-1]
	if _, _, err := peers.AskLeader(t.Context(), g.gateway, protocol.Submit, request); rpc.CodeOf(err) != rpc.Invalid {
		t.Fatalf("it got %v", err)
	}
	if head, err := g.gateway.Latest(t.Context()); err != nil || head.Position != 3 {
		t.Fatalf("the log ends at %+v, %v", head, err)
	}
	g.submit(3)
	g.checkAll()
}
