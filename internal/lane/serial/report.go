package serial

import (
	"slices"
	"time"

	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/step"
)

// A report that only returns credit waits for creditWithin, for an outcome to travel with.
const creditWithin = 2 * time.Millisecond

// A gateway is one that has made offers. The lane pulls its work by telling each when an offer has left the queue, and how long it was there.
type gateway struct {
	name     string
	alone    [1]string               // that name, as an attempt's vouchers
	finished int                     // in its last report
	queued   int                     // of its jobs
	report   *protocol.ReportRequest // nil if there is no news
	due      time.Duration
}

func (l *Lane) gateway(name string) *gateway {
	for _, g := range l.gateways {
		if g.name == name {
			return g
		}
	}
	g := &gateway{name: name, alone: [1]string{name}}
	l.gateways = append(l.gateways, g)
	return g
}

func (l *Lane) returnCredit(j *job) {
	if !j.credited {
		return
	}
	taken := protocol.Taken{Ticket: j.Ticket}
	if j.stage == atHand {
		taken.WaitMicros = micros(l.waitOf(j))
	}
	report := l.reportTo(j.gateway, creditWithin)
	j.credited, report.Taken = false, append(report.Taken, taken)
}

// waitOf returns how much too soon a job that has left the queue was sent, by which its gateway sizes its flow's window.
//
// That is its time in the queue, but no more than its client's work there: the rest was for other clients, and a smaller window
// would only give them more. And it is no less than its gateway's work in its flow: the queue is by age, so an old job does not wait for that.
func (l *Lane) waitOf(j *job) time.Duration {
	c := j.client
	cost, inFlow := c.cost, l.queue.LenOf(c.id, j.Flow)
	ofClient := time.Duration(c.queued) * cost
	if j.backlog != nil {
		inFlow += j.backlog.LenOf(c.id, j.Flow)
	}
	ofGateway := time.Duration(min(inFlow, j.gateway.queued)) * cost
	return max(min(l.clock.Now()-j.queuedAt, ofClient), ofGateway, time.Microsecond)
}

func micros(d time.Duration) uint32 { return uint32(d.Microseconds()) }

// reportTo returns the next report to a gateway, and has it sent within a time.
func (l *Lane) reportTo(g *gateway, within time.Duration) *protocol.ReportRequest {
	if g.report == nil {
		g.report, g.due = &protocol.ReportRequest{Lane: l.config.Name}, step.Never
		g.report.Finished = slices.Grow(g.report.Finished, g.finished)
	}
	g.due = min(g.due, l.clock.Now()+within)
	return g.report
}

func (l *Lane) flushReports() time.Duration {
	next := step.Never
	for _, g := range l.gateways {
		switch {
		case g.report == nil:
		case g.due > l.clock.Now():
			next = min(next, g.due)
		default:
			l.world.Report(g.name, g.report)
			g.report, g.finished = nil, len(g.report.Finished)
		}
	}
	return next
}

// An obstacle is what keeps a job's attempt from being sent.
type obstacle uint8

const (
	forCore      obstacle = iota // its turn, or its run
	forLog                       // which is congested
	forNonce                     // that the lane has not been offered
	forOutcome                   // of an earlier attempt of its sender's
	forWitnesses                 // or code, outside the chain
	forWrite                     // of another node's, or another worker's
	forHold                      // its own or another's, or a reservation
	forGuess                     // the witnesses that its attempt has guessed
	forChain                     // an earlier attempt's
	forBlock
)

// WaitNames are those of Lane.Waited.
var WaitNames = [...]string{"core", "log", "nonce", "outcome", "witnesses", "write", "hold", "guess", "chain", "block"}

// sampleEvery is no divisor of a block.
const sampleEvery = 37 * time.Millisecond

// sampleWaits adds to Lane.Waited. A job that waits for its sender's nonce before waits for whatever that does.
func (l *Lane) sampleWaits() {
	now := l.clock.Now()
	since := now - l.sampledAt
	if since < sampleEvery {
		return
	}
	l.sampledAt, since = now, min(since, 4*sampleEvery) // an idle lane takes no steps
	for _, s := range l.senders.byTag {
		before := forOutcome
		for _, j := range s.jobs.All() {
			if j.attempt != nil && j.attempt.phase != unsent {
				before = forOutcome
				continue
			}
			before = l.whatStops(j, before)
			l.Waited[before] += since
		}
	}
}

func (l *Lane) whatStops(j *job, before obstacle) obstacle {
	switch {
	case j.stage == chained && anyOpen(j.attempt.fetches):
		return forGuess
	case j.stage == chained && anyOpen(l.chain.unsent[0].fetches):
		return forChain
	case j.stage == chained:
		return forBlock
	case j.stage == early && j.sender.at(j.Tx.Nonce-1) == nil:
		return forNonce
	case j.stage == early && j.sender.blocked == j:
		return forOutcome
	case j.stage == early:
		return before
	case j.stage == fetching:
		return forWitnesses
	case j.stage == atHand, j.stage == behindHold, j.stage == deferred && j.needsHold(l.clock.Now()), j.stage == queued && l.isHolding():
		return forHold
	case j.stage == deferred:
		return forWrite
	case j.stage == queued && l.isCongested():
		return forLog
	}
	return forCore
}
