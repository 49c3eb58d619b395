package sim

import (
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/detector"
)

// A health is the table of health of one life of a node.
type health struct {
	table detector.Table
	rows  map[*node]*detector.Row
}

func (h *health) row(of *node) *detector.Row {
	if h.rows == nil {
		h.rows = map[*node]*detector.Row{}
	}
	if h.rows[of] == nil {
		h.rows[of] = new(detector.Row)
	}
	return h.rows[of]
}

func (n *node) rowsOf(g entry.Group) (rows []*detector.Row) {
	for _, h := range n.w.groups[g] {
		rows = append(rows, n.health.row(h.node))
	}
	return rows
}

// watch pings those of a group's hosts that the table asks for.
func (n *node) watch(g entry.Group) {
	rows, table := n.rowsOf(g), &n.health.table
	for _, i := range table.Watch(n.w.now, g, rows).Ping {
		n.spawn(func() {
			for again := true; again; {
				_, s := call(n, n.w.groups[g][i].node, detector.Timeout, func(reply func(struct{}, status)) { reply(struct{}{}, answered) })
				again = table.PingEnded(n.w.now, rows[i], s == answered)
			}
		})
	}
}

// askUnlessDown does not wait for a group that is known to be down, as neither a real host nor package peers does.
func askUnlessDown(from *node, g entry.Group, request *protocol.AwaitRequest) (o *entry.Outcome, ok bool) {
	if from.health.table.GroupState(from.w.now, g, from.rowsOf(g)) != detector.Down {
		o, ok = askOutcome(from, g, request)
	} else {
		from.w.report.Marks["group is passed over as down"]++ // too often for the trace
	}
	if !ok {
		from.watch(g)
	}
	return o, ok
}
