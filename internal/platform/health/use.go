package health

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"

	"github.com/dustin/go-humanize"
	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/peers"
)

// listed is how many of the largest contracts a report has, and of the first teams by each measure.
const listed = 5

// A Team is a team's quota and its use. The rates are those of a recent period of five seconds.
type Team struct {
	Name         string         `json:"name"`
	Quota        cluster.Quota  `json:"quota"`
	Rate         float64        `json:"rate"`
	RefusedRate  float64        `json:"refusedRate"`
	GasPerSecond int64          `json:"gasPerSecond"`
	Total        protocol.Usage `json:"total"`
}

// TeamsOf describes the teams of a reply that has each one's account, in the same order.
func TeamsOf(reply *protocol.TeamsReply) (teams []Team) {
	for i, a := range reply.Accounts {
		teams = append(teams, Team{
			Name: a.Team, Quota: reply.Teams[i].Quota, Total: a.Total,
			Rate:         float64(a.Recent.Transactions) / protocol.RecentSeconds,
			RefusedRate:  float64(a.Recent.Refused) / protocol.RecentSeconds,
			GasPerSecond: max(a.Recent.Gas, 0) / protocol.RecentSeconds,
		})
	}
	return teams
}

// TeamHeader names the columns of Team.Row.
const TeamHeader = "TEAM\tTX/S\tREFUSED/S\tGAS/S\tSTATE\tDEPLOYS"

// Row is the team as a line of a table, with tabs between the columns.
func (t *Team) Row() string {
	gas := func(n int64) string { return humanize.Comma(n) }
	bytes := func(n int64) string { return humanize.IBytes(uint64(n)) }
	of := func(used, quota int64, format func(int64) string) string {
		if quota == cluster.Unlimited {
			return format(used)
		}
		return format(used) + " of " + format(quota)
	}
	return fmt.Sprintf("%s\t%.0f\t%.0f\t%s\t%s\t%s", t.Name, t.Rate, t.RefusedRate, of(t.GasPerSecond, t.Quota.GasPerSecond, gas),
		of(t.Total.StateBytes, t.Quota.StateBytes, bytes), map[bool]string{true: "yes", false: "no"}[t.Quota.Deploy])
}

func (m *Monitor) teams() (count int, teams []Team) {
	ctx, cancel := context.WithTimeout(context.Background(), patience/2)
	defer cancel()
	reply, _, err := peers.AskLeader(ctx, m.network, protocol.Teams, &protocol.TeamsRequest{Top: listed})
	if err != nil {
		return 0, nil // the report will say if no sequencer leads
	}
	return reply.Count - 1, TeamsOf(reply)
}

// A ContractSize is about what a contract's keys take on the disk of each host of its group.
type ContractSize struct {
	Address common.Address `json:"address"`
	Group   entry.Group    `json:"group"`
	Bytes   uint64         `json:"bytes"`
}

func (g *Group) noteSize(host *protocol.HealthReply) {
	if host != nil && host.NotReady == "" && host.StateBytes != nil && (!g.IsMeasured || *host.StateBytes < g.Bytes) {
		g.Bytes, g.Largest, g.IsMeasured = *host.StateBytes, host.Largest, true
	}
}

// StoreSizes returns what a copy of each group's store takes, by the largest of its hosts that have answered. Archive hosts do not count.
func StoreSizes(nodes []cluster.Node, replies map[string]*protocol.HealthReply) map[entry.Group]uint64 {
	sizes := map[entry.Group]uint64{}
	for _, n := range nodes {
		if reply := replies[n.Name]; reply != nil && n.Role == cluster.Host && !n.Archive {
			sizes[n.Group] = max(sizes[n.Group], reply.StoreBytes)
		}
	}
	return sizes
}

// judgeFullGroups names the groups that take no more state.
func (s *survey) judgeFullGroups(r *Report) {
	if leader := s.replies[r.Leader]; leader != nil {
		for _, g := range leader.FullGroups {
			r.group(g).IsFull = true
			r.add(true, `The disks of group %d are full, so transactions that add to its state are refused. Add machines, and run "weft balance"`, g)
		}
	}
}

func (s *survey) largest() (sizes []ContractSize) {
	measured := map[entry.Group]bool{}
	for _, member := range s.members {
		if reply := s.replies[member.Name]; reply != nil && len(reply.Largest) > 0 && !measured[member.Group] {
			measured[member.Group] = true
			for _, size := range reply.Largest {
				sizes = append(sizes, ContractSize{size.Address, member.Group, size.Bytes})
			}
		}
	}
	slices.SortFunc(sizes, func(a, b ContractSize) int { return cmp.Compare(b.Bytes, a.Bytes) })
	return sizes[:min(len(sizes), listed)]
}

// fullDisks names each machine that has a disk nearly full, and the largest contract that could be moved off it.
func (s *survey) fullDisks() (problems []Problem) {
	var machines []string
	worst := map[string]*peers.Member{}
	largestOn := func(m *peers.Member) (size protocol.ContractSize) {
		if sizes := s.replies[m.Name].Largest; len(sizes) > 0 {
			size = sizes[0]
		}
		return size
	}
	for _, member := range s.members {
		if reply := s.replies[member.Name]; reply == nil || !reply.DiskWarning {
			continue
		}
		other := worst[member.Machine()]
		if other == nil {
			machines = append(machines, member.Machine())
		}
		if other == nil || largestOn(member).Bytes > largestOn(other).Bytes {
			worst[member.Machine()] = member
		}
	}
	for _, machine := range machines {
		member := worst[machine]
		reply := s.replies[member.Name]
		text := fmt.Sprintf("The disk of %s on %s is %d%% full, with %s left", member.Name, machine, reply.DiskPercent(), humanize.IBytes(reply.FreeBytes))
		if size := largestOn(member); size.Bytes > 0 {
			text += fmt.Sprintf(": its largest contract is %s, with %s", size.Address, humanize.IBytes(size.Bytes))
		}
		problems = append(problems, Problem{Text: text})
	}
	return problems
}

func (r *Report) printUse(table io.Writer) {
	if len(r.Largest) > 0 {
		fmt.Fprintln(table, "\nLARGE CONTRACT\tGROUP\tSIZE")
	}
	for _, size := range r.Largest {
		fmt.Fprintf(table, "%s\t%d\t%s\n", size.Address, size.Group, humanize.IBytes(size.Bytes))
	}
	if len(r.Teams) > 0 {
		fmt.Fprintln(table, "\n"+TeamHeader)
	}
	for _, t := range r.Teams {
		fmt.Fprintln(table, t.Row())
	}
}
