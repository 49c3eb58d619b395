package health

import "weft.dev/weft/internal/model/cluster"

// judgePlacement names the replicas that one machine's failure would take together.
func (s *survey) judgePlacement(r *Report) {
	nodes := make([]cluster.Node, len(s.members))
	for i, m := range s.members {
		nodes[i] = m.Node
	}
	for _, crowd := range cluster.Crowds(nodes) {
		r.add(false, "%v: move one with \"weft node replace\"", crowd)
	}
}
