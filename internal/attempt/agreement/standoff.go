package agreement

import (
	"slices"
	"time"

	"weft.dev/weft/internal/model/entry"
)

// A Standoff is a case in which machines differ, and no third has decided. Either may be wrong, so it waits, also if one of them dies.
type Standoff struct {
	Position entry.Position
	Nodes    []string // one for each checksum
}

// StandoffEvery is how often a panel tells its world of the oldest one. A third run that is to be had takes less.
const StandoffEvery = time.Second

type dispute struct {
	*Case
	since time.Duration
}

// noteDispute takes a case that has begun, and is not decided.
func (p *Panel) noteDispute(c *Case) {
	if c.isDisputed || !slices.ContainsFunc(c.runs, func(r Run) bool { return r.Sum != c.runs[0].Sum }) {
		return
	}
	c.isDisputed = true
	if p.disputes.Push(dispute{c, p.clock.Now()}); p.disputes.Len() == 1 {
		p.clock.After(StandoffEvery, p.tellStandoff)
	}
}

func (p *Panel) tellStandoff() {
	for p.disputes.Len() > 0 && !p.disputes.Peek().isOpen() {
		p.disputes.Pop()
	}
	if p.disputes.Len() == 0 {
		return
	}
	if oldest := p.disputes.Peek(); p.clock.Now()-oldest.since >= StandoffEvery {
		s := Standoff{Position: oldest.Position}
		for i, r := range oldest.runs {
			if !slices.ContainsFunc(oldest.runs[:i], func(earlier Run) bool { return earlier.Sum == r.Sum }) {
				s.Nodes = append(s.Nodes, r.By.Name)
			}
		}
		p.world.TellStandoff(s)
	}
	p.clock.After(StandoffEvery, p.tellStandoff)
}
