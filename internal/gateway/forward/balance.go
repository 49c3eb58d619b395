package forward

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/platform/detector"
)

const (
	tickEvery = 50 * time.Millisecond
	// A gateway is short of cores while its new transactions wait for shortWait to get one.
	shortWait = 10 * time.Millisecond
	// It forwards only after shortTicks of that in a row. One burst or one stop is over before help could come.
	shortTicks = 10
	// A tick's wait counts as at most longestWait, and moves the mean by one part in smoothing.
	longestWait = 4 * shortWait
	smoothing   = 4

	// It forwards a number of parts of its transactions. It always keeps a sixteenth, whose waits show when it is well again.
	parts, mostParts = 128, 120
	// That number grows by partsUp in a tick, and falls by one. So it is near the least that cures the wait.
	partsUp = 16

	// A peer is sent nothing once it has not said for staleTicks that it is well. After lostTicks, what it has is taken back.
	// These count ticks and not time, so that this gateway's own pause is no other's silence.
	staleTicks, lostTicks = 4, 10
)

// A balance decides which transactions a gateway forwards, and to whom. It is a step function, and no answer depends on it.
type balance struct {
	wait     time.Duration // for a core, lately
	shortFor int           // ticks
	parts    int           // at most mostParts
}

// A standing is what a gateway knows of a peer.
type standing struct {
	wait    time.Duration // as it has said
	isKnown bool          // it has said so since the questions last began
	quiet   int           // ticks since it last said that it is well, while it was being asked
}

func (s *standing) hear(wait time.Duration) { *s = standing{wait: wait, isKnown: true} }

// canHelp is false for a peer that is short of cores too. So where all are overloaded, nothing is forwarded.
func (b *balance) canHelp(s *standing) bool {
	return s.isKnown && s.quiet < staleTicks && s.wait < shortWait && detector.IsClearlySlower(b.wait, s.wait)
}

// needsPeers reports whether the other gateways are to be asked how they stand.
func (b *balance) needsPeers() bool { return b.shortFor > shortTicks/2 || b.parts > 0 }

// tick takes the mean wait for a core since the last, and returns the new plan.
func (b *balance) tick(waited time.Duration, peers []*peer) plan {
	b.wait += (min(waited, longestWait) - b.wait) / smoothing
	if b.shortFor++; b.wait < shortWait {
		b.shortFor = 0
	}
	helpers := slices.DeleteFunc(slices.Clone(peers), func(p *peer) bool { return !b.canHelp(&p.standing) })
	switch needsMore := b.shortFor >= shortTicks || b.shortFor > 0 && b.parts > 0; {
	case len(helpers) == 0:
		b.parts = max(b.parts-partsUp, 0)
	case needsMore:
		b.parts = min(b.parts+partsUp, mostParts)
	default:
		b.parts = max(b.parts-1, 0)
	}
	return plan{b.parts, helpers}
}

// A plan never changes.
type plan struct {
	parts   int
	helpers []*peer
}

// peerFor returns nil for a transaction that stays. It goes by the hash, so that as a rule a resend finds its original.
func (p *plan) peerFor(hash common.Hash) *peer {
	lot := binary.LittleEndian.Uint32(hash[common.HashLength-4:])
	if int(lot%parts) >= p.parts || len(p.helpers) == 0 {
		return nil
	}
	return p.helpers[int(lot/parts)%len(p.helpers)]
}
