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
