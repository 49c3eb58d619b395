package membership

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/layout"
	"weft.dev/weft/internal/model/placement"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/health"
	"weft.dev/weft/internal/platform/wait"
)

// A Measure is something that groups should have even amounts of.
type Measure struct {
	Name  string
	Least float64 // no smaller amount is worth a move

	looks    int // a second apart, of which the mean counts
	total    func(*health.Group) float64
	heavy    func(*health.Report) map[common.Address]float64
	describe func(float64) string
}

var (
	// Bytes is the state on disk.
	Bytes = Measure{
		Name: "bytes", Least: 16 << 20, looks: 1,
		total:    func(g *health.Group) float64 { return float64(g.Bytes) },
		describe: func(bytes float64) string { return humanize.IBytes(uint64(bytes)) },
		heavy: func(r *health.Report) map[common.Address]float64 {
			sizes := map[common.Address]float64{}
			for _, g := range r.Groups {
				for _, size := range g.Largest {
					sizes[size.Address] = float64(size.Bytes)
				}
			}
			return sizes
		},
	}
	// Load is the entries that a group takes part in. A contract brings its group at least as many as write its hottest key.
	Load = Measure{
		Name: "load", Least: 100, looks: 5,
		total:    func(g *health.Group) float64 { return g.Rate },
		describe: func(rate float64) string { return fmt.Sprintf("%.0f entries a second", rate) },
		heavy: func(r *health.Report) map[common.Address]float64 {
			rates := map[common.Address]float64{}
			for _, key := range r.Keys {
				rates[key.Address] = max(rates[key.Address], key.Rate)
			}
			return rates
		},
	}
)

// Balance evens out the hosts over the machines, and then the contracts over the groups.
func (e *Editor) Balance(ctx context.Context, by Measure, dryRun bool) error {
	command := "balance --by " + by.Name
	if err := e.balanceHosts(ctx, command, by, dryRun); err != nil {
		return err
	}
	return e.regroup(ctx, command, dryRun, func(r *protocol.Regrouping, placed *placement.Map) error {
		weights, err := e.weigh(ctx, by)
		if err != nil {
			return err
		}
		for _, gift := range placed.Even(weights, by.Least) {
			r.Moves = append(r.Moves, protocol.PlannedMove{Range: gift.Range, From: gift.From, To: gift.To, About: ", about " + by.describe(gift.Weight)})
		}
		if r.Moves == nil {
			fmt.Fprintf(e.out, "No move of %s or more would make the groups' %s more even.\n", by.describe(by.Least), by.Name)
		}
		return nil
	})
}

// balanceHosts hands its plan to the healer. Run again, it plans what is left.
func (e *Editor) balanceHosts(ctx context.Context, command string, by Measure, dryRun bool) error {
	now, err := e.Fleet(ctx)
	if err == nil {
		err = checkNoOtherPlan(now, command)
	}
	if err == nil && by.Name == Load.Name {
		now.Roster.Fleet.Busy, err = e.findBusy(ctx)
	}
	if err != nil {
		return err
	}
	var transfers []protocol.Transfer
	plan := planOf(now, e.askHosts())
	for _, shift := range plan.Even(now.Roster.Nodes) {
		fmt.Fprintf(e.out, "%s goes to %s, because %s.\n", shift.Name, shift.To.Address, shift.Why)
		transfers = append(transfers, protocol.Transfer{Node: shift.Name, To: shift.To.Address})
	}
	if stuck := slices.DeleteFunc(slices.Clone(now.Roster.Nodes), func(n cluster.Node) bool { return n.Archive || !plan.LacksRoom(n) }); len(stuck) > 0 {
		fmt.Fprintf(e.out, "No other machine has room for these hosts, whose disks are full: %s. Add one with \"weft machine add\". "+
			"It needs room for a whole store and its reserve, so a store that fills a disk by itself needs a larger disk.\n", namesOf(stuck))
	} else if transfers == nil {
		fmt.Fprintln(e.out, "No host would be better on another machine.")
	}
	if dryRun {
		return nil
	}
	if _, err := e.ChangeFleet(ctx, protocol.FleetRequest{Verb: protocol.TransferNodes, Transfers: transfers, Busy: now.Roster.Fleet.Busy}); err != nil {
		return err
	}
	return e.watchHealer(ctx, func(r *protocol.Roster) (bool, error) {
		return len(r.Fleet.Transfers) == 0 && !slices.ContainsFunc(r.Fleet.Repairs, func(r protocol.Repair) bool { return r.Ordered }), nil
	})
}

// findBusy measures the groups, and names those that are busy.
func (e *Editor) findBusy(ctx context.Context) (busy []protocol.BusyGroup, _ error) {
	weights, err := e.weigh(ctx, Load)
	for _, w := range weights {
		if w.Total >= layout.BusyRate {
			fmt.Fprintf(e.out, "Group %d is busy, with %s.\n", w.Group, Load.describe(w.Total))
			busy = append(busy, protocol.BusyGroup{Group: w.Group, Rate: uint32(w.Total)})
		}
	}
	return busy, err
}

// weigh measures some groups, or else all. It fails if one can't be measured, since that would seem to be the lightest.
func (e *Editor) weigh(ctx context.Context, by Measure, only ...entry.Group) (weights []placement.Weight, _ error) {
	monitor := health.NewMonitor(e.network)
	monitor.Look() // hosts measure themselves only once somebody looks
	for looks, failures := 0, 0; looks < by.looks; {
		if !wait.For(ctx, time.Second) {
			return nil, ctx.Err()
		}
		report := monitor.Look()
		groups := slices.DeleteFunc(slices.Clone(report.Groups), func(g health.Group) bool {
			return g.State == health.Removed || only != nil && !slices.Contains(only, g.Number)
		})
		if i := slices.IndexFunc(groups, func(g health.Group) bool { return !g.IsMeasured }); i >= 0 {
			if failures++; failures == 15 {
				return nil, fmt.Errorf("no host of group %d is ready to say how large it is", groups[i].Number)
			}
			continue
		}
		heavy := by.heavy(report)
		for i := range groups {
			if looks == 0 {
				weights = append(weights, placement.Weight{Group: groups[i].Number, IsFull: groups[i].IsFull, Contracts: map[common.Address]float64{}})
			}
			weights[i].Total += by.total(&groups[i]) / float64(by.looks)
		}
		for address, weight := range heavy {
			if i := slices.IndexFunc(weights, func(w placement.Weight) bool { return w.Group == e.network.Placement().GroupOf(address) }); i >= 0 {
				weights[i].Contracts[address] += weight / float64(by.looks)
			}
		}
		looks++
	}
	return weights, nil
}
