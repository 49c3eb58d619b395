package subscriptions

import (
	"context"
	"time"

	"golang.org/x/time/rate"

	"weft.dev/weft/internal/platform/wait"
)

const (
	// After a round that had more than manyGroups to ask, the next comes after twice the usual interval.
	manyGroups = 100
	// runTime is how long a round on a busy log leaves its entries to be settled and run, before it asks for their events.
	// A host that is asked sooner hurries its relay and other groups, which costs several times as much.
	runTime = 30 * time.Millisecond
	// A log is quiet while it has at most quietRate entries a second, and quietBurst at once.
	quietRate, quietBurst = 500, 20
)

// A pace times the rounds of a logFollower. On a quiet log a round begins as soon as there is an entry, and waits for nothing.
// On a busy log rounds keep a beat, so that their cost to other nodes does not grow with the load.
type pace struct {
	grown   <-chan struct{}
	entries *rate.Limiter
	isQuiet bool // by the last round that had entries
	asked   int  // how many groups the last round asked
}

func newPace(grown <-chan struct{}) *pace {
	return &pace{grown: grown, entries: rate.NewLimiter(quietRate, quietBurst), isQuiet: true}
}

func (p *pace) awaitRound(ctx context.Context) bool {
	interval, grown := roundInterval, p.grown
	if p.asked > manyGroups {
		interval *= 2
	}
	if !p.isQuiet {
		grown = nil
	}
	select {
	case <-grown:
	case <-time.After(untilRound(interval)):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// awaitRuns comes before a round with so many entries asks for their events.
func (p *pace) awaitRuns(ctx context.Context, entries int) bool {
	p.isQuiet = p.entries.AllowN(time.Now(), entries)
	return p.isQuiet || wait.For(ctx, runTime)
}
