package serial

import (
	"time"

	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/step"
)

// A report that only returns credit waits for creditWithin, for an outcome to travel with.
const creditWithin = 2 * time.Millisecond

// A gateway is one that has made offers. The lane pulls its work by telling each when an offer has left the queue, and how long it was there.
type gateway struct {
	name   string
	queued int                     // of its jobs
	report *protocol.ReportRequest // nil if there is no news
	due    time.Duration
}

func (l *Lane) gateway(name string) *gateway {
	for _, g := range l.gateways {
		if g.name == name {
			return g
		}
	}
	g := &gateway{name: name}
	l.gateways = append(l.gateways, g)
	return g
}

func (l *Lane) returnCredit(j *job) {
	if !j.credited {
		return
	}
	taken := protocol.Taken{Ticket: j.Ticket}
	if j.stage == atHand { // an old job passes those that wait, so its own wait may say little
		passed := time.Duration(min(l.queue.LenOf(j.client.id, j.Flow), j.gateway.queued)) * j.cost
		taken.WaitMicros = micros(max(l.clock.Now()-j.queuedAt, passed, time.Microsecond))
	}
	report := l.reportTo(j.gateway, creditWithin)
	j.credited, report.Taken = false, append(report.Taken, taken)
}

func micros(d time.Duration) uint32 { return uint32(d.Microseconds()) }

// reportTo returns the next report to a gateway, and has it sent within a time.
func (l *Lane) reportTo(g *gateway, within time.Duration) *protocol.ReportRequest {
	if g.report == nil {
		g.report, g.due = new(protocol.ReportRequest), step.Never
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
			g.report = nil
		}
	}
	return next
}
