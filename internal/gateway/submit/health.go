package submit

import (
	"context"
	"math"
	"time"

	"weft.dev/weft/internal/model/protocol"
)

// Waits are counted in buckets from a quarter of a millisecond to about four
// minutes, each 19% wider than the one before.
const (
	shortestWaitMs = 0.25
	bucketsToTwice = 4
	waitBuckets    = 80
)

func waitBucket(wait time.Duration) int {
	return min(int(math.Ceil(bucketsToTwice*math.Log2(max(1, wait.Seconds()*1000/shortestWaitMs)))), waitBuckets-1)
}

// describe tells the operator what the gateway is doing.
func (p *Pipeline) describe(health *protocol.HealthReply) {
	health.InFlight, health.AtGate = int(p.jobs.Load())+p.lobbies.backlog(), p.gate.backlog()+p.lobbies.backlog()
	s := &p.stats
	s.mu.Lock()
	defer s.mu.Unlock()
	for i, count := range s.waits {
		health.Waits = append(health.Waits, protocol.Bucket{UpToMs: shortestWaitMs * math.Exp2(float64(i)/bucketsToTwice), Count: count})
	}
	health.Waiting = p.absences.counts()
}

func (p *Pipeline) steps(_ context.Context, request *protocol.FindRequest) (*protocol.TimelineReply, error) {
	reply := new(protocol.TimelineReply)
	t, ok := p.Timeline(request.Hash)
	if !ok {
		return reply, nil
	}
	var last time.Duration
	step := func(name string, end time.Duration) {
		if end > last {
			reply.Steps = append(reply.Steps, protocol.Step{Name: name, Micros: (end - last).Microseconds()})
			last = end
		}
	}
	if t.Attempts > 1 {
		step("void attempts, then predict", t.Predicted)
	}
	step("predict", t.Predicted)
	step("wait outside the log", t.Admitted)
	if t.Leased {
		step("order, under a lease", t.Placed)
	}
	step("order", t.Placed)
	step("execute", t.Finished)
	return reply, nil
}
