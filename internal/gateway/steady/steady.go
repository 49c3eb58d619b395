// Package steady keeps a pool's permits to submit calls on hot keys itself, without the lane.
//
// A shape of call is steady if its claims are right whatever the values are, and its writes move no other call's keys. Only a lane can tell,
// by predicting such calls. So a permit comes with the outcome of an offer, and a pool goes on offering a sample: one call in sampleOneIn.
// Each offer tells the lane how many calls have skipped it, and how many of those were void. Each outcome renews the permit, or ends it.
//
// A wrong permit costs void attempts, and never a right answer. See journal/steady-calls.md.
package steady

import (
	"time"

	"github.com/ethereum/go-ethereum/common/lru"

	"weft.dev/weft/internal/model/protocol"
)

const (
	// A sample is due after so many calls, or after so long.
	sampleOneIn = 64
	sampleEvery = 250 * time.Millisecond
	// A shape has one sample open at a time, so a slow lane holds up few of its calls. One that has had no outcome for sampleLostAfter is given up.
	sampleLostAfter = time.Second
	// A permit outlasts any pause of a lane that is not replaced. Otherwise a slow lane would be sent more.
	permitLasts = 10 * time.Second

	mostShapes = 1 << 12
)

// Permits are one pool's, by protocol.RunSummary.Shape. They are not safe for concurrent use.
type Permits struct {
	byShape lru.BasicLRU[uint64, *permit] // only those that a lane has called steady
}

type permit struct {
	until      time.Duration
	endedAt    time.Duration // the outcome of an earlier offer says nothing of what has ended it
	sampledAt  time.Duration
	isSampling bool
	untold     protocol.Skips
}

// New returns no permits.
func New() Permits { return Permits{lru.NewBasicLRU[uint64, *permit](mostShapes)} }

// Has reports whether a shape's calls may skip the lane.
func (all *Permits) Has(shape uint64, now time.Duration) bool {
	p, ok := all.byShape.Peek(shape)
	return ok && now < p.until
}

// TakeSample reports whether a call that may skip the lane is to be offered all the same.
func (all *Permits) TakeSample(shape uint64, now time.Duration) bool {
	p, ok := all.byShape.Peek(shape)
	if !ok || p.isSampling && now-p.sampledAt < sampleLostAfter || p.untold.Calls < sampleOneIn-1 && now-p.sampledAt < sampleEvery {
		return false
	}
	p.sampledAt, p.isSampling = now, true
	return true
}

// NoteSkipped takes a call on hot keys that the pool has submitted itself.
func (all *Permits) NoteSkipped(shape uint64) {
	if p, ok := all.byShape.Peek(shape); ok {
		p.untold.Calls++
	}
}

// NoteVoid ends the permit under which a void attempt was submitted.
func (all *Permits) NoteVoid(shape uint64, now time.Duration) {
	if p, ok := all.byShape.Peek(shape); ok {
		p.until, p.endedAt = 0, now
		p.untold.Voids++
	}
}

// Tell returns what an offer of the shape is to tell the lane, and forgets that.
func (all *Permits) Tell(shape uint64) (untold protocol.Skips) {
	if p, ok := all.byShape.Peek(shape); ok {
		untold, p.untold = p.untold, protocol.Skips{}
	}
	return untold
}

// Hear takes the lane's word on an offer that was made at some time.
func (all *Permits) Hear(shape uint64, isSteady bool, offeredAt, now time.Duration) {
	p, ok := all.byShape.Get(shape)
	switch {
	case !ok && isSteady:
		all.byShape.Add(shape, &permit{until: now + permitLasts, sampledAt: now})
	case !ok:
	case !isSteady:
		p.until, p.endedAt, p.isSampling = 0, max(p.endedAt, offeredAt), false
	case offeredAt >= p.endedAt:
		p.until, p.isSampling = now+permitLasts, p.isSampling && offeredAt < p.sampledAt
	}
}
