package health

// judgeSettlements reports the nodes in quarantine, and those that wait for a third machine. That is severe, even if transactions go on: some machine computes wrongly.
func (s *survey) judgeSettlements(r *Report) {
	for _, member := range s.members {
		if reply := s.replies[member.Name]; reply != nil && reply.Standoff != "" {
			r.add(true, "%s waits for a third machine, because %s: see docs/quarantine.md", member.Name, reply.Standoff)
		}
	}
	if leader := s.replies[r.Leader]; leader != nil {
		for _, q := range leader.Quarantined {
			r.add(true, "%s is in quarantine, because %s: see docs/quarantine.md", q.Node, q.Why)
		}
	}
}
