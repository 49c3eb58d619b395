package layout

import (
	"slices"

	"weft.dev/weft/internal/model/cluster"
)

// A Shift is a host that would be better on another machine.
type Shift struct {
	cluster.Node
	To  cluster.Machine
	Why string
}

// Even plans the shifts that take hosts off full disks, the largest first, that part replicas which share a machine or a zone, and that give each machine its weight's share of the hosts.
// A busy group's host is shifted only away from other busy ones. Otherwise its neighbours leave, since they are cheap to copy.
// The nodes must be the layout's own. Those of one group must be shifted in the order given.
func (l *Layout) Even(nodes []cluster.Node) (shifts []Shift) {
	hosts := slices.DeleteFunc(slices.Clone(nodes), func(n cluster.Node) bool { return n.Role != cluster.Host || n.Archive || l.siteOf(n) == nil })
	for {
		best, bestNeed := -1, []float64{0}
		var shift Shift
		for i, n := range hosts {
			if to, found := l.Choose(n); found {
				if need, why := l.need(n, l.byAddress[cluster.CanonicalMachine(to.Address)]); why != "" && slices.Compare(need, bestNeed) > 0 {
					best, bestNeed, shift = i, need, Shift{n, to, why}
				}
			}
		}
		if best < 0 {
			return shifts
		}
		l.Put(SetOf(shift.Node), "", shift.To)
		l.Leave(shift.Node)
		hosts, shifts = slices.Delete(hosts, best, best+1), append(shifts, shift)
	}
}

// siteOf returns nil if the node has left, or its machine may be given nothing.
func (l *Layout) siteOf(n cluster.Node) *site {
	if i := slices.IndexFunc(l.sets[SetOf(n)], func(m member) bool { return m.name == n.Name }); i >= 0 {
		return l.sets[SetOf(n)][i].site
	}
	return nil
}

// need says how urgent it is to shift a host to a site, and why, or nothing if that would gain nothing.
func (l *Layout) need(n cluster.Node, to *site) (_ []float64, why string) {
	from := l.siteOf(n)
	load := from.load(n.Role) / from.Weights[n.Role] // infinite if the machine no longer takes hosts
	extra := l.extra[SetOf(n)]
	here, there := l.othersIn(n.Zone, n), l.othersIn(to.Zone, n)
	bytes := float64(l.bytesOf(n))
	switch {
	case l.LacksRoom(n):
		return []float64{4, bytes}, "the disk of " + from.Address + " is full"
	case slices.ContainsFunc(l.sets[SetOf(n)], func(m member) bool { return m.site == from && m.name != n.Name }):
		return []float64{3, load}, "it shares a machine with a replica"
	case there < here:
		return []float64{2, load}, "it shares a zone with a replica"
	case there > here:
	case l.wouldBeTight(to, n) && !from.staysTight():
	case from.staysTight() && !l.wouldBeTight(to, n) && l.bytesOf(n) >= from.disk.Bytes/worthShiftingShare:
		return []float64{1.75, bytes}, "the disk of " + from.Address + " is over 80% full"
	case extra > 0 && float64(to.extra+extra)/to.Weights[n.Role] < float64(from.extra)/from.Weights[n.Role]:
		return []float64{1.5, load}, from.Address + " has more than its share of busy hosts"
	case extra == 0 && (to.load(n.Role)+1)/to.Weights[n.Role] < load:
		return []float64{1, load}, from.Address + " has more than its share"
	}
	return nil, ""
}
