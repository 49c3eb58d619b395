package health

// judgeSettlements reports the nodes in quarantine. That is severe, although transactions go on: some machine computes wrongly.
func (s *survey) judgeSettlements(r *Report) {
	if leader := s.replies[r.Leader]; leader != nil {
		for _, q := range leader.Quarantined {
			r.add(true, "%s is in quarantine, because %s: see docs/quarantine.md", q.Node, q.Why)
		}
	}
}
