package relay

import (
	"slices"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/health"
)

// Without history, only the log leads from an absent host's disk to the present, and that disk may turn out to be its group's last.
// So while a listed host does not follow the log, the relay prunes none of its group's entries, as far as a budget allows.
// It need not remember where that disk ends: whatever it has pruned before, the host had.

// incompleteGroups returns the groups of which some host is not ready, in a network without history.
func (r *Relay) incompleteGroups() (groups []entry.Group) {
	if len(r.env.Network.History()) > 0 || r.env.Cluster.AbsentHostBytes() == 0 {
		return nil
	}
	hosts := r.env.Network.WithRole(cluster.Host)
	replies := health.AskAll(hosts, protocol.Health, &protocol.None{})
	for _, m := range hosts {
		if reply := replies[m.Name]; (reply == nil || reply.NotReady != "") && !slices.Contains(groups, m.Group) {
			groups = append(groups, m.Group)
		}
	}
	return groups
}

// hold lowers the durable positions of incomplete groups.
func (r *Relay) hold(durable []entry.Position, incomplete []entry.Group) error {
	incomplete = slices.DeleteFunc(incomplete, func(g entry.Group) bool { return int(g) >= len(durable) }) // removed meanwhile
	budget := r.env.Cluster.AbsentHostBytes()
	if disk, err := r.env.FS.GetDiskUsage(r.env.Dir); err == nil {
		budget = min(budget, disk.AvailBytes/4) // each pruning copies what it spares, and old copies take a while to go
	}
	// A group that has passed the budget comes last: only a further absent host could use what is kept of it since.
	var intact, passed []entry.Group
	for _, g := range incomplete {
		if slices.Contains(r.overBudget, g) {
			passed = append(passed, g)
		} else {
			intact = append(intact, g)
		}
	}
	used, unfit, err := r.archive.Hold(durable, intact, budget)
	if err != nil {
		return err
	}
	if len(unfit) > 0 {
		r.env.Log.Error("the relay has no more room for what absent hosts lack, so their disks can no longer bring their groups back: start or replace those hosts",
			"groups", unfit, "budgetMiB", budget>>20)
	}
	percent := 100 * used / max(budget, 1)
	if r.overBudget = slices.Concat(passed, unfit); len(r.overBudget) > 0 {
		percent = 100
	}
	r.heldPercent.Store(percent)
	_, _, err = r.archive.Hold(durable, passed, budget-used)
	return err
}
