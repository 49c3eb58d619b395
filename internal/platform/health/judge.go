package health

import (
	"fmt"
	"slices"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/rpc"
)

// NoHistory is the problem of a network that was laid out without history by an earlier release, or whose last history node was removed by force.
const NoHistory = `The network has no history node, so it has no backups, and a group whose only disk left is an old one is lost: see "Adding history" in docs/history.md`

var severity = map[bool]int{true: 1}

// WorstFirst is the order of a report's problems.
func WorstFirst(a, b Problem) int { return severity[b.Severe] - severity[a.Severe] }

// report judges a survey.
func (s *survey) report() *Report {
	r := &Report{Rate: max(0, s.activity.Rate-s.activity.VoidRate), VoidRate: s.activity.VoidRate}
	for name, reply := range s.replies {
		r.Position, r.Block = max(r.Position, reply.Position), max(r.Block, reply.Block)
		r.InFlight += reply.InFlight
		r.ForLanes += reply.States["credit"] + reply.States["lane"]
		r.Backlog += reply.Backlog
		if reply.Leads && (r.Leader == "" || reply.Block > s.replies[r.Leader].Block) { // a deposed one may not know yet
			r.Leader, r.Full = name, reply.Full
		}
	}
	for _, member := range s.members {
		n := s.node(member, r.Block)
		if member.Role == cluster.Host {
			g := r.group(member.Group)
			g.Hosts = append(g.Hosts, n)
			g.noteSize(s.replies[member.Name])
		} else {
			r.Nodes = append(r.Nodes, n)
		}
	}
	for _, reply := range s.replies {
		for _, waiting := range reply.Waiting {
			r.group(waiting.Group).Waiting += waiting.Count
		}
	}
	for g, rate := range s.activity.GroupRates {
		r.group(entry.Group(g)).Rate = rate
	}
	for i := range r.Groups {
		g := &r.Groups[i]
		g.judge()
		g.LacksLog = g.State == Down && r.Leader == "" && slices.ContainsFunc(g.Hosts, func(n Node) bool { return n.State == NotReady })
	}
	for _, heat := range s.activity.Contracts {
		r.Contracts = append(r.Contracts, Heat{Address: heat.Key.Address, Group: heat.Group, Rate: heat.Rate})
	}
	for _, heat := range s.activity.Keys {
		r.Keys = append(r.Keys, Heat{Address: heat.Key.Address, Key: keyName(heat.Key), Group: heat.Group, Rate: heat.Rate})
	}
	for _, sighting := range s.activity.Latest {
		r.Latest = append(r.Latest, Sighting(sighting))
	}
	for _, member := range s.members {
		if err := s.failures[member.Name]; rpc.CodeOf(err) == rpc.Incompatible {
			r.add(true, "This report is incomplete, because it comes from another release than %s runs: %v", member.Name, err)
			break
		}
	}
	s.tellHealing(r)
	s.judgeQuestions(r)
	r.findProblems()
	s.judgeSettlements(r)
	s.judgeProgress(r)
	s.judgeWaits(r)
	s.judgeSpeeds(r)
	r.Lanes, r.Forerunners, r.Waits = s.lanes(), s.forerunners(), s.waits()
	r.Versions = s.versions()
	r.Largest = s.largest()
	r.Problems = append(r.Problems, s.fullDisks()...)
	s.judgeFullGroups(r)
	s.judgePlacement(r)
	s.judgeBackup(r)
	slices.SortStableFunc(r.Problems, WorstFirst)
	for _, member := range s.members {
		if err := s.failures[member.Name]; rpc.CodeOf(err) == rpc.Denied { // the other problems would only follow from that
			r.Problems = []Problem{{true, fmt.Sprintf("This report says nothing of the network's health, because %s refuses to answer: %v", member.Name, err)}}
			break
		}
	}
	return r
}

func (r *Report) group(number entry.Group) *Group {
	for len(r.Groups) <= int(number) {
		r.Groups = append(r.Groups, Group{Number: entry.Group(len(r.Groups))})
	}
	return &r.Groups[number]
}

// node judges a node, given the block that was open when it was asked.
func (s *survey) node(member *peers.Member, block uint64) Node {
	n := Node{Name: member.Name, Role: member.Role, Zone: member.Zone, State: Down, Why: "no answer"}
	reply := s.replies[member.Name]
	if reply == nil {
		if err := s.failures[member.Name]; err != nil && rpc.CodeOf(err) != rpc.Unreachable {
			n.Why = err.Error()
		}
		return n
	}
	n.Release = reply.Release
	n.Why, n.Progress, n.Position = reply.NotReady, reply.Progress, reply.Position
	n.MemoryMiB, n.UptimeS = reply.MemoryBytes>>20, reply.UptimeMs/1000
	n.DiskPercent, n.FreeMiB = reply.DiskPercent(), reply.FreeBytes>>20
	if next := s.next[member.Name]; next != 0 && next < block {
		n.LagMs = int(block-next-1) * int(entry.BlockInterval.Milliseconds())
	}
	switch {
	case n.Progress > 0:
		n.State = Rebuilding
	case n.Why == protocol.Behind:
		n.State = Lagging
	case n.Why != "":
		n.State = NotReady
	case n.LagMs > LagLimitMs:
		n.State, n.Why = Lagging, fmt.Sprintf("at least %d ms behind", n.LagMs)
	default:
		n.State = OK
	}
	return n
}

func (g *Group) judge() {
	if g.Hosts == nil {
		g.State, g.Hosts = Removed, []Node{}
		return
	}
	var lags []int
	for _, host := range g.Hosts {
		if host.State == OK || host.State == Lagging || host.Why == protocol.NoLeaderHeard { // a relay is enough to serve
			lags = append(lags, host.LagMs)
		}
	}
	if len(lags) == 0 {
		g.State = Down
		return
	}
	switch g.LagMs = slices.Min(lags); {
	case g.LagMs > LagLimitMs:
		g.State = Lagging
	case slices.ContainsFunc(g.Hosts, func(n Node) bool { return n.State != OK }):
		g.State = Degraded
	default:
		g.State = OK
	}
}

func (r *Report) findProblems() {
	severe := func(format string, args ...any) { r.add(true, format, args...) }
	note := func(nodes []Node) {
		for _, n := range nodes {
			if n.State != OK {
				r.add(false, "%s is %s: %s", n.Name, n.State, n.Why)
			}
		}
	}
	if r.Leader == "" {
		severe("No sequencer leads, so nothing can be saved")
	}
	if r.Full != "" {
		severe("New transactions are refused: %s", r.Full)
	}
	if !slices.ContainsFunc(r.Nodes, func(n Node) bool { return n.Role == cluster.Gateway && n.State == OK }) {
		severe("No gateway is ready")
	}
	if !slices.ContainsFunc(r.Nodes, func(n Node) bool { return n.Role == cluster.History }) {
		r.add(false, NoHistory)
	}
	note(r.Nodes)
	for _, g := range r.Groups {
		switch {
		case g.State == Down && !g.LacksLog:
			severe("Group %d is down: %d transactions wait for it", g.Number, g.Waiting)
		case g.State == Lagging:
			severe("Group %d is at least %d ms behind: %d transactions wait for it", g.Number, g.LagMs, g.Waiting)
			continue
		}
		// Of a group that is down, only a host that has something to say is news.
		note(slices.DeleteFunc(slices.Clone(g.Hosts), func(n Node) bool { return g.State == Down && n.State == Down }))
	}
}

func keyName(k entry.Key) string {
	if k.Kind == entry.Storage {
		return fmt.Sprintf("%#x", k.Slot.Big())
	}
	return map[entry.Kind]string{entry.Balance: "balance", entry.Nonce: "nonce", entry.Code: "code"}[k.Kind]
}
