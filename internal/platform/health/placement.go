package health

import "weft.dev/weft/internal/model/cluster"

// judgePlacement names the nodes that are not where they are listed, the replicas that one machine's failure would take together,
// and the zones that the network can't do without.
func (s *survey) judgePlacement(r *Report) {
	nodes := make([]cluster.Node, len(s.members))
	for i, m := range s.members {
		nodes[i] = m.Node
		if reply := s.replies[m.Name]; reply != nil && reply.Misplaced(m.Node) != "" {
			r.add(false, "%s runs, but %s", m.Name, reply.Misplaced(m.Node))
		}
	}
	for _, crowd := range cluster.Crowds(nodes) {
		r.add(false, "%v: move one with \"weft balance\" or \"weft node replace\"", crowd)
	}
	if groups := cluster.CrowdedZones(nodes); len(groups) > 0 {
		r.add(false, "Groups with two hosts in one zone and none in another: %d, such as group %d. Run \"weft balance\"", len(groups), groups[0])
	}
	for _, zone := range cluster.WeakZones(nodes, s.historyStoreIsShared) {
		r.add(false, "%v: spread those over more zones, with \"weft node replace\" or \"weft node add\"", zone)
	}
}

// tellHealing passes on what the leader's healer is doing. That comes before the nodes that are down, which it explains.
func (s *survey) tellHealing(r *Report) {
	if leader := s.replies[r.Leader]; leader != nil {
		for _, note := range leader.Healing {
			r.add(false, "%s", note)
		}
	}
}
