package membership

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/placement"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/wait"
	"weft.dev/weft/internal/sequencer/mover"
)

// AddGroup adds a group that holds nothing, with as many hosts as the others have.
func (e *Editor) AddGroup(ctx context.Context, dryRun bool) error {
	return e.regroup(ctx, "group add", dryRun, func(r *protocol.Regrouping, _ *placement.Map) error {
		r.Adds = []entry.Group{e.File.NextGroup()}
		return nil
	})
}

// SplitGroup gives about half of a group's bytes to another group, or to a new group if that is nil. What the operator has placed stays.
// A group that is too small to be measured well gives half of its addresses.
func (e *Editor) SplitGroup(ctx context.Context, g entry.Group, to *entry.Group, dryRun bool) error {
	return e.regroup(ctx, command("split", []entry.Group{g}, to), dryRun, func(r *protocol.Regrouping, placed *placement.Map) error {
		if to == nil {
			to = new(e.File.NextGroup())
			r.Adds = []entry.Group{*to}
		}
		if err := e.checkGroup(g); err != nil {
			return err
		}
		weights, err := e.weigh(ctx, Bytes, g)
		if err != nil {
			return err
		}
		if len(weights) == 1 && weights[0].Total >= Bytes.Least {
			for _, gift := range placed.Half(weights[0]) {
				r.Moves = append(r.Moves, protocol.PlannedMove{Range: gift.Range, From: g, To: *to, About: ", about " + Bytes.describe(gift.Weight)})
			}
		} else {
			for _, half := range placed.Halves(g) {
				r.Moves = append(r.Moves, protocol.PlannedMove{Range: half, From: g, To: *to})
			}
		}
		if r.Moves == nil {
			return fmt.Errorf(`group %d has only single contracts, or what you have placed there: use "weft move"`, g)
		}
		return nil
	})
}

// RemoveGroups gives all that some groups host to another group, or to the smallest groups if that is nil. A retention later it removes their hosts.
func (e *Editor) RemoveGroups(ctx context.Context, groups []entry.Group, to *entry.Group, dryRun bool) error {
	groups = slices.Compact(slices.Sorted(slices.Values(groups)))
	return e.regroup(ctx, command("remove", groups, to), dryRun, func(r *protocol.Regrouping, placed *placement.Map) error {
		for _, g := range groups {
			if err := cmp.Or(e.checkGroup(g), (&protocol.Roster{Nodes: e.File.Nodes}).CheckNoArchive(g)); err != nil {
				return err
			}
		}
		weights, err := e.weigh(ctx, Bytes)
		if err != nil {
			return err
		}
		staying := slices.DeleteFunc(slices.Clone(weights), func(w placement.Weight) bool {
			return w.IsFull || slices.Contains(groups, w.Group) || to != nil && w.Group != *to
		})
		if len(staying) == 0 {
			return errors.New("no group that stays could take the addresses")
		}
		for _, w := range weights {
			if slices.Contains(groups, w.Group) {
				slices.SortStableFunc(staying, func(a, b placement.Weight) int { return cmp.Compare(a.Total, b.Total) })
				staying[0].Total += w.Total + 1
				for _, held := range placed.Holdings(w.Group) {
					r.Moves = append(r.Moves, protocol.PlannedMove{Range: held, From: w.Group, To: staying[0].Group})
				}
			}
		}
		r.Removes = groups
		return nil
	})
}

func command(verb string, groups []entry.Group, to *entry.Group) string {
	words := "group " + verb
	for _, g := range groups {
		words += fmt.Sprint(" ", g)
	}
	if to != nil {
		words += fmt.Sprint(" --to ", *to)
	}
	return words
}

func (e *Editor) checkGroup(g entry.Group) error {
	if len(e.network.Hosts(g)) == 0 {
		return fmt.Errorf("there is no group %d", g)
	}
	return nil
}

// regroup plans a change of groups, saves the plan in the log, and carries it out. If the log has a plan of the same command, it goes on with that.
func (e *Editor) regroup(ctx context.Context, command string, dryRun bool, plan func(*protocol.Regrouping, *placement.Map) error) error {
	now, err := e.Fleet(ctx)
	if err != nil {
		return err
	}
	r := now.Roster.Fleet.Regrouping
	if err := checkNoOtherPlan(now, command); err != nil {
		return err
	} else if r != nil {
		fmt.Fprintf(e.out, "Taking up \"weft %s\".\n", command)
	} else if r, err = e.planRegrouping(ctx, command, plan); err != nil {
		return fmt.Errorf("refused: %w", err)
	}
	hosts, err := e.planHosts(now, r)
	if err == nil && !dryRun {
		err = e.checkAuthority(hosts)
	}
	if err != nil {
		return fmt.Errorf("refused: %w", err)
	}
	if e.printRegrouping(r, hosts); dryRun || len(r.Adds)+len(r.Moves)+len(r.Removes) == 0 {
		return nil
	}
	if _, err := e.ChangeFleet(ctx, protocol.FleetRequest{Verb: protocol.BeginRegrouping, Regrouping: r}); err != nil {
		return err
	}
	if err := e.carryOut(ctx, r, hosts); errors.Is(err, errCancelled) {
		return err
	} else if err != nil {
		return fmt.Errorf(`"weft %s" has not ended, and goes on if you run it again: %w`, command, cmp.Or(context.Cause(ctx), err))
	}
	if _, err = e.ChangeFleet(ctx, protocol.FleetRequest{Verb: protocol.EndRegrouping, Regrouping: r}); err == nil {
		fmt.Fprintln(e.out, "Done.")
	}
	return err
}

func checkNoOtherPlan(now *protocol.FleetReply, command string) error {
	if r := now.Roster.Fleet.Regrouping; r != nil && r.Command != command {
		return fmt.Errorf(`refused: "weft %s" has not ended. Run that again, or "weft group cancel"`, r.Command)
	}
	return nil
}

func (e *Editor) planRegrouping(ctx context.Context, command string, plan func(*protocol.Regrouping, *placement.Map) error) (*protocol.Regrouping, error) {
	moves, err := e.moves(ctx)
	if err != nil {
		return nil, err
	}
	if i := slices.IndexFunc(moves, func(m protocol.MoveState) bool { return !m.IsCancelled() }); i >= 0 {
		return nil, fmt.Errorf("%v is being moved: wait for that", moves[i].Range)
	}
	r := &protocol.Regrouping{Command: command}
	err = plan(r, e.network.Placement())
	for _, m := range r.Moves {
		if m.To == m.From {
			return nil, fmt.Errorf("group %d can't give to itself", m.To)
		} else if !slices.Contains(r.Adds, m.To) {
			err = cmp.Or(err, e.checkGroup(m.To))
		}
	}
	return r, err
}

func (e *Editor) printRegrouping(r *protocol.Regrouping, hosts []cluster.Node) {
	for _, n := range hosts {
		fmt.Fprintf(e.out, "Group %d gets %s on %s.\n", n.Group, n.Name, cmp.Or(n.Machine(), "this machine"))
	}
	for _, m := range r.Moves {
		fmt.Fprintf(e.out, "Group %d gives group %d %v%s.\n", m.From, m.To, m.Range, m.About)
	}
	for _, g := range unarchivedTakers(r.Moves, slices.Concat(e.File.Nodes, hosts)) {
		fmt.Fprintf(e.out, "Group %d has no archive host, so it will not keep the old state of what it takes. Add one with \"weft node add --archive\".\n", g)
	}
	for _, g := range r.Removes {
		fmt.Fprintf(e.out, "Group %d is removed once it has been empty for the retention, %v.\n", g, e.File.Retention())
	}
}

func (e *Editor) carryOut(ctx context.Context, r *protocol.Regrouping, hosts []cluster.Node) error {
	if len(hosts) > 0 {
		if err := e.Add(ctx, hosts, "", false); err != nil {
			return err
		}
	}
	// All hosts must be ready, so that nothing moves to a group with fewer copies.
	if added := slices.DeleteFunc(e.File.WithRole(cluster.Host), func(n cluster.Node) bool { return !slices.Contains(r.Adds, n.Group) }); len(added) > 0 {
		if err := e.startAndAwait(ctx, added); err != nil {
			return err
		}
	}
	for i, m := range r.Moves {
		if err := e.move(ctx, r, m); err != nil {
			return err
		}
		fmt.Fprintf(e.out, "Move %d of %d has ended.\n", i+1, len(r.Moves))
	}
	for first := true; len(r.Removes) > 0; first = false {
		now, err := e.ChangeFleet(ctx, protocol.FleetRequest{Verb: protocol.RemoveGroups})
		if err != nil || slices.Contains(now.Roster.RemovedGroups, r.Removes[0]) {
			return err
		}
		if err := checkStands(r, now); err != nil {
			return err
		}
		if first {
			fmt.Fprintln(e.out, "Waiting until the relays have pruned the last entries of the groups that are removed. Until then, their hosts serve old state.")
		}
		wait.For(ctx, watchInterval)
	}
	return nil
}

var errCancelled = errors.New("another command has cancelled or finished this plan")

func checkStands(r *protocol.Regrouping, now *protocol.FleetReply) error {
	if saved := now.Roster.Fleet.Regrouping; saved == nil || saved.Command != r.Command {
		return errCancelled
	}
	return nil
}

func (e *Editor) moves(ctx context.Context) ([]protocol.MoveState, error) {
	ctx, cancel := context.WithTimeout(ctx, changeTimeout)
	defer cancel()
	return e.network.Moves(ctx)
}

// move moves what the giving group still has of a planned range. So it can be repeated, and takes along nothing that has been pinned since the plan.
func (e *Editor) move(ctx context.Context, r *protocol.Regrouping, planned protocol.PlannedMove) error {
	for saidAt := time.Now(); ; wait.For(ctx, pollInterval) {
		moves, err := e.moves(ctx)
		if err != nil {
			return err
		}
		if i := slices.IndexFunc(moves, func(m protocol.MoveState) bool {
			return m.Range.Overlaps(planned.Range) && (!m.IsCancelled() || m.To == planned.To)
		}); i >= 0 {
			if time.Since(saidAt) > 5*time.Second {
				saidAt = time.Now()
				fmt.Fprintf(e.out, "To group %d: %s\n", moves[i].To, moves[i].Describe())
			}
			continue
		}
		next, found := leftOf(planned, e.network.Placement())
		if !found {
			return nil
		}
		now, err := e.Fleet(ctx)
		if err == nil {
			err = checkStands(r, now)
		}
		if err != nil {
			return err
		}
		asking, cancel := context.WithTimeout(ctx, changeTimeout)
		err = mover.Request(asking, e.network, &protocol.MoveRequest{Range: next, To: planned.To})
		if cancel(); err != nil {
			return err
		}
	}
}

func leftOf(planned protocol.PlannedMove, placed *placement.Map) (_ entry.Range, found bool) {
	for _, held := range placed.Holdings(planned.From) {
		if part, found := held.Within(planned.Range); found && held.Share == planned.Range.Share && !placement.IsEmpty(part) {
			return part, true
		}
	}
	return entry.Range{}, false
}

// CancelRegrouping drops the plan that the log has, and undoes its move if that is still copying. What has moved stays where it is.
func (e *Editor) CancelRegrouping(ctx context.Context) error {
	now, err := e.Fleet(ctx)
	if err != nil {
		return err
	}
	r := now.Roster.Fleet.Regrouping
	if r == nil {
		return errors.New("no group is being added, split, removed or balanced")
	}
	if _, err := e.ChangeFleet(ctx, protocol.FleetRequest{Verb: protocol.EndRegrouping, Regrouping: r}); err != nil {
		return err
	}
	moves, err := e.moves(ctx)
	for _, m := range moves {
		isPlanned := func(p protocol.PlannedMove) bool { return p.To == m.To && p.Range.Overlaps(m.Range) }
		if m.Phase == protocol.Copying && slices.ContainsFunc(r.Moves, isPlanned) {
			err = errors.Join(err, mover.Request(ctx, e.network, &protocol.MoveRequest{Range: m.Range, Cancel: true}))
		}
	}
	fmt.Fprintf(e.out, "\"weft %s\" is cancelled. What has moved stays where it is.\n", r.Command)
	return err
}
