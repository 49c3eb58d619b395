package predict_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"weft.dev/weft/internal/attempt/predict"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/step"
)

var seed = entry.NewMixSeed()

// A leader begins a block whenever it is told to, and its clock is the node's.
type leader struct {
	head protocol.Head
	now  time.Duration
}

func (l *leader) beginBlock(after time.Duration) predict.News {
	l.now += after
	h := &l.head
	h.Seq, h.Block, h.Time = h.Seq+1, h.Block+1, uint64(l.now/time.Second)
	h.Ancestry = h.Ancestry.Next(h.Time, seed.Mix(h.Block))
	return predict.News{Reply: &protocol.SubmitReply{Head: *h, Seed: seed, WallMs: l.now.Milliseconds()}, SentAt: l.now, AnsweredAt: l.now}
}

// Each block on the way costs a header's hash, and some allocations. A lane's loop asks this at each new block.
func TestAFarAimIsNotWorkedOutAgainAtEachBlock(t *testing.T) {
	var l leader
	log := predict.NewLog(new(step.Clock))
	allocations := testing.AllocsPerRun(10, func() {
		log.Hear(l.beginBlock(entry.BlockInterval))
		log.EnvAt(10 * time.Minute)
	})
	if allocations > 500 {
		t.Errorf("%v allocations for each new block", allocations)
	}
}

func TestBlocksAreForeseenAcrossTheEndOfAnEpoch(t *testing.T) {
	var l leader
	log := predict.NewLog(new(step.Clock))
	log.Hear(l.beginBlock(entry.BlockInterval))
	for range entry.EpochBlocks + entry.AncestryDepth {
		if l.beginBlock(entry.BlockInterval); log.EnvAt(l.now).Ancestry != l.head.Ancestry {
			t.Fatalf("block %d was not foreseen", l.head.Block)
		}
	}
}

func TestAnAimDoesNotDependOnEarlierOnes(t *testing.T) {
	var l leader
	log, random := predict.NewLog(new(step.Clock)), rand.New(rand.NewPCG(1, 2))
	for range 2000 {
		news := l.beginBlock(time.Duration(max(random.IntN(20)-15, 1)) * entry.BlockInterval) // it stalls now and then
		if random.IntN(4) == 0 {
			continue
		}
		fresh := predict.NewLog(new(step.Clock))
		fresh.Hear(news)
		log.Hear(news)
		aim := l.now + time.Duration(random.IntN(50))*entry.BlockInterval
		if got, want := log.EnvAt(aim), fresh.EnvAt(aim); got != want {
			t.Fatalf("at %v, for %v: got %+v, want %+v", l.now, aim, got, want)
		}
	}
}
