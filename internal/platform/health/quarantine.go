package health

import (
	"maps"
	"slices"

	"weft.dev/weft/internal/model/protocol"
)

// judgeSettlements reports the nodes in quarantine, and one objection against each other suspect.
// Both are severe, although transactions go on: some machine computes wrongly.
func (s *survey) judgeSettlements(r *Report) {
	undecided := map[string]protocol.Objection{}
	for _, member := range s.members {
		if reply := s.replies[member.Name]; reply != nil {
			for _, o := range reply.Objections {
				undecided[o.Suspect] = o
			}
		}
	}
	if leader := s.replies[r.Leader]; leader != nil {
		for _, q := range leader.Quarantined {
			delete(undecided, q.Node)
			r.add(true, "%s is in quarantine, because %s: see docs/quarantine.md", q.Node, q.Why)
		}
	}
	for _, suspect := range slices.Sorted(maps.Keys(undecided)) {
		o := undecided[suspect]
		r.add(true, "%s objects to what %s gave for position %d, but %s still runs. Either may be faulty: see docs/quarantine.md",
			o.Host, suspect, o.Position, suspect)
	}
}
