package serial

import (
	"time"

	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/step"
)

const (
	// While the queue holds more than queueTarget of work, credit shrinks in proportion.
	queueTarget = 8 * time.Millisecond
	// A report that only returns credit waits so long for an outcome to travel with.
	creditWithin = 2 * time.Millisecond
)

// credit is how the lane pulls its work. It tells gateways its rate, as measured. Each flow of theirs may then have as many
// transactions on their way as the lane can predict in the time that the way takes. The excess waits where it arrived.
type credit struct {
	cost     time.Duration // of a job, on average
	gateways []*gateway
}

// A gateway is one that has made offers.
type gateway struct {
	name   string
	report *protocol.ReportRequest // nil if there is no news
	due    time.Duration
}

func (c *credit) gateway(name string) *gateway {
	for _, g := range c.gateways {
		if g.name == name {
			return g
		}
	}
	g := &gateway{name: name}
	c.gateways = append(c.gateways, g)
	return g
}

// count takes the time of a job's prediction.
func (c *credit) count(took time.Duration) { c.cost = max(c.cost+(took-c.cost)/128, time.Microsecond) }

// spread takes time that the next jobs share.
func (c *credit) spread(took time.Duration) { c.cost += min(took, 2*aheadFor) / 128 }

func (l *Lane) queuedFor() time.Duration { return time.Duration(l.queue.Len()) * l.credit.cost }

// rate returns protocol.ReportRequest's.
func (l *Lane) rate() uint32 {
	return uint32(time.Second / l.credit.cost * queueTarget / max(l.queuedFor(), queueTarget))
}

func (l *Lane) returnCredit(j *job) {
	if j.credited {
		j.credited = false
		report := l.reportTo(j.gateway, creditWithin)
		report.Taken = append(report.Taken, j.Ticket)
	}
}

// reportTo returns the next report to a gateway, and has it sent within a time.
func (l *Lane) reportTo(g *gateway, within time.Duration) *protocol.ReportRequest {
	if g.report == nil {
		g.report, g.due = &protocol.ReportRequest{Lane: l.config.Name}, step.Never
	}
	g.due = min(g.due, l.clock.Now()+within)
	return g.report
}

func (l *Lane) flushReports() time.Duration {
	next := step.Never
	for _, g := range l.credit.gateways {
		switch {
		case g.report == nil:
		case g.due > l.clock.Now():
			next = min(next, g.due)
		default:
			g.report.Rate, g.report.ClientRate = l.rate(), uint32(time.Second/l.credit.cost)/uint32(len(l.credit.gateways))
			l.world.Report(g.name, g.report)
			g.report = nil
		}
	}
	return next
}
