package quota

import (
	"context"

	"weft.dev/weft/internal/model/protocol"
)

// Refusals are the one figure of an account that the log can't know. They are only shown, and decide nothing.

// refusalsInReport keeps a report well within limits.PieceBytes.
const refusalsInReport = 4096

// counted counts a refusal, and returns it.
func (m *Meter) counted(t *team, refusal *protocol.Refusal, followsFromRun bool) *protocol.Refusal {
	if refusal == protocol.Postponed {
		return refusal
	}
	m.countRefusal(t)
	refusal.Counted, refusal.OfRun = countedRefusal{m, t}, followsFromRun
	return refusal
}

type countedRefusal struct {
	meter *Meter
	team  *team
}

func (c countedRefusal) Withdraw() {
	m, t := c.meter, c.team
	m.mu.Lock()
	defer m.mu.Unlock()
	t.total.Refused--
	if m.refusals[t]--; m.refusals[t] <= 0 {
		delete(m.refusals, t)
	}
}

func (m *Meter) countRefusal(t *team) {
	t.total.Refused++
	m.refusals[t]++
}

// takeRefusals returns the counts for one report. Any that do not fit wait for the next.
func (m *Meter) takeRefusals() (report []protocol.TeamRefusals) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for t, refused := range m.refusals {
		if len(report) == refusalsInReport {
			break
		}
		report = append(report, protocol.TeamRefusals{Team: t.Name, Refused: refused})
		delete(m.refusals, t)
	}
	return report
}

// A reporter numbers a meter's reports, so that the log applies each once.
type reporter struct {
	meter   *Meter
	deliver func(context.Context, *protocol.RefusalReport) error
	report  protocol.RefusalReport // has Teams until it is known to have arrived
}

// send makes one report, or repeats one that may not have arrived, under the same number.
func (r *reporter) send(ctx context.Context) error {
	if !r.hasMore() {
		return nil
	}
	err := r.deliver(ctx, new(r.report))
	if err == nil {
		r.report.Teams = nil
	}
	return err
}

func (r *reporter) hasMore() bool {
	if r.report.Teams == nil {
		r.report.Teams, r.report.Number = r.meter.takeRefusals(), r.report.Number+1
	}
	return r.report.Teams != nil
}

// finish reports until no refusal is left, or a report fails.
func (r *reporter) finish(ctx context.Context) {
	for r.hasMore() && r.send(ctx) == nil {
	}
}
