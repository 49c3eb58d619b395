package roster

import (
	"context"
	"fmt"
	"slices"

	"github.com/prometheus/client_golang/prometheus"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/rpc"
)

// serveQuarantines adds the handlers that put nodes in quarantine and clear them. They change the roster, so they take its turn.
func (e *Editor) serveQuarantines() {
	e.spared = e.Env.Metrics.NewCounter(prometheus.CounterOpts{Name: "weft_sequencer_spared_suspects_total", Help: "Objections to an outvoted node that was not stopped, because the network needs it."})
	protocol.Object.Handle(e.Env.Server, InTurn(e, e.object))
	protocol.Clear.Handle(e.Env.Server, InTurn(e, e.clear))

	help := "The nodes that have settled an entry wrongly, and are stopped until an operator clears them."
	e.Env.Metrics.NewGaugeFunc(prometheus.GaugeOpts{Name: "weft_sequencer_quarantined_nodes", Help: help}, func() float64 {
		return float64(len(e.quarantined()))
	})
	e.Env.OnHealth(func(health *protocol.HealthReply) { health.Quarantined = e.quarantined() })
}

// quarantined returns the quarantines in force of the nodes on the roster.
func (e *Editor) quarantined() []protocol.Quarantine {
	roster, _ := e.Env.Roster()
	return slices.DeleteFunc(slices.Clone(roster.Quarantines.List), func(q protocol.Quarantine) bool {
		return q.Cleared || e.Env.Network.Member(q.Node) == nil
	})
}

func (e *Editor) object(ctx context.Context, o *protocol.Objection) (*protocol.None, error) {
	err := e.changeQuarantine(ctx, func(now *View) *protocol.Quarantine {
		quarantines := now.roster.Quarantines
		_, listed := findNode(&now.roster, o.Suspect)
		if !listed || quarantines.Holds(o.Suspect) || o.Position <= quarantines.Of(o.Suspect).Position {
			return nil
		}
		why := judge(&now.roster, o)
		if why == "" {
			e.spared.Inc()
			e.Env.Log.Error("a node has run an entry wrongly, but the network needs it", "suspect", o.Suspect, "position", o.Position, "agreed", o.Agreed)
			return nil
		}
		e.Env.Log.Error("a node is put in quarantine", "suspect", o.Suspect, "why", why)
		return &protocol.Quarantine{Node: o.Suspect, Why: why}
	})
	return &protocol.None{}, err
}

func (e *Editor) clear(ctx context.Context, request *protocol.ClearRequest) (*protocol.None, error) {
	var latest protocol.Quarantine
	err := e.changeQuarantine(ctx, func(now *View) *protocol.Quarantine {
		latest = now.roster.Quarantines.Of(request.Node)
		if !now.roster.Quarantines.Holds(request.Node) {
			return nil
		}
		return &protocol.Quarantine{Node: latest.Node, Why: latest.Why, Cleared: true, Position: now.Head.Position}
	})
	if err == nil && latest.Node == "" {
		err = rpc.Errorf(rpc.Invalid, "no node named %q has been put in quarantine", request.Node)
	}
	return &protocol.None{}, err
}

// changeQuarantine puts in the roster what decide returns, if anything, and waits until that is in effect.
func (e *Editor) changeQuarantine(ctx context.Context, decide func(*View) *protocol.Quarantine) error {
	now, err := e.lookToChange(ctx)
	if err != nil {
		return err
	}
	decided := decide(now)
	if decided == nil {
		return nil
	}
	now.roster.Quarantines = now.roster.Quarantines.With(*decided)
	deed := map[bool]string{false: "begin", true: "end"}[decided.Cleared] + " the quarantine of " + decided.Node
	return e.commit(ctx, now, changeTo(now.roster), rpc.DescribeCaller(ctx), deed)
}

// judge returns why the suspect must be stopped, or nothing if it is spared.
//
// Wrong inputs may not be the suspect's own fault, so those never stop the last gateway. A group's last host is spared, since it
// stores only what others have matched, and a sequencer, since the log may need its vote.
func judge(roster *protocol.Roster, o *protocol.Objection) (why string) {
	suspect, _ := findNode(roster, o.Suspect)
	isLast := !slices.ContainsFunc(peersOf(roster, suspect), func(n cluster.Node) bool { return !roster.Quarantines.Holds(n.Name) })
	switch {
	case suspect.Role == cluster.Sequencer, isLast && suspect.Role == cluster.Host, isLast && suspect.Role == cluster.Gateway && !o.WrongRun:
		return ""
	case o.IsSettled:
		return fmt.Sprintf("what it gave for position %d differs from the result of %s and %s", o.Position, o.Agreed[0], o.Agreed[1])
	}
	return fmt.Sprintf("its run of position %d was outvoted by %s and %s, before any client had it", o.Position, o.Agreed[0], o.Agreed[1])
}

func findNode(roster *protocol.Roster, name string) (_ cluster.Node, found bool) {
	for _, n := range roster.Nodes {
		if n.Name == name {
			return n, true
		}
	}
	return cluster.Node{}, false
}

// peersOf returns the other nodes that do the same job.
func peersOf(roster *protocol.Roster, n cluster.Node) []cluster.Node {
	return slices.DeleteFunc(slices.Clone(roster.Nodes), func(other cluster.Node) bool {
		return other.Name == n.Name || other.Role != n.Role || other.Group != n.Group
	})
}
