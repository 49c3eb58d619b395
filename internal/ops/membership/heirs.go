package membership

import (
	"context"
	"fmt"
	"os"
	"slices"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/durable"
	"weft.dev/weft/internal/platform/health"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/wait"
	"weft.dev/weft/internal/sequencer/healer"
)

// A drain itself replaces the nodes that the healer never touches. An heir is such a replacement, until its old node has been removed. The log's grants link the two.

// leastRoom is what an heir's disk must have free, for the wait to be worth it.
const leastRoom = 1 << 20

// replaceElsewhere takes one step towards being rid of a node. failed has the names of the machines on which an heir has been given up, and may get one more.
func (e *Editor) replaceElsewhere(ctx context.Context, n cluster.Node, failed *[]string) error {
	now, err := e.Fleet(ctx)
	if err != nil {
		return err
	}
	if old, isHeir := awaitedBy(n, now); isHeir { // to replace it one for one would leave its set a node too large
		if e.notReady(ctx, n.Name) == "" {
			return e.endReplacement(ctx, old, n.Name, old)
		}
		return e.endReplacement(ctx, old, n.Name, n.Name)
	}
	now.Silence.Silent = slices.Concat(now.Silence.Silent, *failed)
	heir, found := heirOf(n, &now.Roster, planOf(now, e.askHosts()))
	if !found {
		return fmt.Errorf(`no machine that is alive can take %s, apart from any on which that has just failed. See "weft machine list", and run this again`, n.Name)
	}
	if !slices.Contains(now.Roster.Nodes, heir) {
		if err = durable.WriteFile(e.replacementNote(n.Name, heir.Name), nil, 0o600); err == nil { // so that "weft node replace" can end it too
			err = e.add(ctx, &protocol.ChangeRequest{Add: []cluster.Node{heir}}, n.Name, "", false)
		}
		if err != nil {
			return err
		}
	}
	failure, err := e.awaitHeir(ctx, heir)
	if err != nil {
		return err
	} else if failure == "" {
		return e.endReplacement(ctx, n.Name, heir.Name, n.Name)
	}
	fmt.Fprintf(e.out, "Giving up %s, because %s.\n", heir.Name, failure)
	if m := now.Roster.Fleet.At(heir.Machine()); m != nil {
		*failed = append(*failed, m.Name)
	}
	return e.endReplacement(ctx, n.Name, heir.Name, heir.Name)
}

// endReplacement removes one of the two nodes.
func (e *Editor) endReplacement(ctx context.Context, old, heir, leaving string) error {
	if err := e.Remove(ctx, leaving, false); err != nil {
		return err
	}
	return os.RemoveAll(e.replacementNote(old, heir))
}

// awaitedBy returns the listed node that an heir is to replace, if that must still go: its machine is being drained, or is silent.
func awaitedBy(heir cluster.Node, now *protocol.FleetReply) (old string, isHeir bool) {
	for _, g := range now.Roster.Fleet.Grants() {
		isOld := func(n cluster.Node) bool { return n.Name == g.Replaces && isAbandoned(n, now) }
		if g.Node == heir.Name && g.IsForHeir() && slices.ContainsFunc(now.Roster.Nodes, isOld) {
			return g.Replaces, true
		}
	}
	return "", false
}

// isAbandoned reports whether a node's machine is being drained, or is silent.
func isAbandoned(n cluster.Node, now *protocol.FleetReply) bool {
	m := now.Roster.Fleet.At(n.Machine())
	return m != nil && (m.Draining || slices.Contains(now.Silence.Silent, m.Name))
}

// A headway is the furthest that an heir has got.
type headway struct {
	copied   float64
	position entry.Position
}

// isStuck reports whether an heir that is not ready seems to wait for room. A host stops before its floor, but may also get ready
// within its reserve. So there it is stuck only if it has got no further.
func (h *headway) isStuck(reply *protocol.HealthReply) bool {
	before := *h
	h.copied, h.position = max(h.copied, reply.Progress), max(h.position, reply.Position)
	return reply.LacksRoom && *h == before || reply.DiskBytes > 0 && reply.FreeBytes < leastRoom
}

// awaitHeir returns once an heir is ready, or else says why it is to be given up.
// One that answers and has room is waited for, since a history node or an archive host may read for hours with nothing to show.
func (e *Editor) awaitHeir(ctx context.Context, heir cluster.Node) (failure string, _ error) {
	var furthest headway
	for wellAt, saidAt, more := time.Now(), time.Now(), true; more; more = wait.For(ctx, pollInterval) {
		now, err := e.Fleet(ctx)
		if err != nil {
			return "", err
		}
		member, m := e.network.Member(heir.Name), now.Roster.Fleet.At(heir.Machine())
		if member == nil || m == nil {
			return "it has been removed", nil
		}
		why := e.notReady(ctx, heir.Name)
		if why == "" {
			fmt.Fprintf(e.out, "%s is ready.\n", heir.Name)
			return "", nil
		}
		var stride *healer.Stride
		if reply := health.AskAll([]*peers.Member{member}, protocol.Health, &protocol.None{})[heir.Name]; reply != nil {
			if stride = (&healer.Stride{LacksRoom: furthest.isStuck(reply)}); !stride.LacksRoom {
				wellAt = time.Now()
			}
		}
		switch patience, failure := healer.Patience(now.Roster.Fleet, slices.Contains(now.Silence.Silent, m.Name), stride); {
		case m.Draining:
			return m.Address + " is being drained", nil
		case stride == nil && slices.Contains(now.Silence.Dead, m.Name):
			return m.Address + " is dead", nil
		case time.Since(wellAt) >= patience:
			return failure, nil
		case time.Since(saidAt) > 5*time.Second:
			saidAt = time.Now()
			fmt.Fprintf(e.out, "Waiting for %s: %s\n", heir.Name, why)
		}
	}
	return "", fmt.Errorf("%s is on the list, but not yet ready: %w", heir.Name, ctx.Err())
}
