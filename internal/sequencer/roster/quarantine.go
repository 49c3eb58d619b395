package roster

import (
	"context"
	"fmt"
	"slices"

	"github.com/prometheus/client_golang/prometheus"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/health"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/rpc"
)

// serveQuarantines adds the handlers that put nodes in quarantine and clear them. They change the roster, so they take its turn.
func (e *Editor) serveQuarantines() {
	e.spared = e.Env.Metrics.NewCounter(prometheus.CounterOpts{Name: "weft_sequencer_spared_suspects_total", Help: "Objections to an outvoted node that was not stopped, because the network needs it."})
	protocol.Object.Handle(e.Env.Server, e.object)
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

// object asks who could take the suspect's place before it takes the turn, since a node that is paused is waited for.
func (e *Editor) object(ctx context.Context, o *protocol.Objection) (*protocol.None, error) {
	now, err := e.log.Look(ctx)
	if err != nil || !isOpen(&now.roster, o) {
		return &protocol.None{}, err
	}
	ready := e.readyPeersOf(o.Suspect)
	return InTurn(e, func(ctx context.Context, o *protocol.Objection) (*protocol.None, error) { return e.rule(ctx, o, ready) })(ctx, o)
}

// isOpen reports whether an objection is to a node that is at work, and to what it did since it was last cleared.
func isOpen(roster *protocol.Roster, o *protocol.Objection) bool {
	_, listed := findNode(roster, o.Suspect)
	return listed && !roster.Quarantines.Holds(o.Suspect) && o.Position > roster.Quarantines.Of(o.Suspect).Position
}

// readyPeersOf returns the other nodes of a node's job that say that they are ready, if the network needs that job.
func (e *Editor) readyPeersOf(name string) (ready []string) {
	suspect := e.Env.Network.Member(name)
	if suspect == nil || !isNeeded(suspect.Role) {
		return nil
	}
	others := slices.DeleteFunc(slices.Clone(e.Env.Network.WithRole(suspect.Role)), func(m *peers.Member) bool { return m.Name == name || m.Group != suspect.Group })
	for name, said := range health.AskAll(others, protocol.Health, &protocol.None{}) {
		if said.NotReady == "" {
			ready = append(ready, name)
		}
	}
	return ready
}

// isNeeded reports whether no node of another role stands in for this one, as they do for relays, lanes and forerunners.
func isNeeded(role cluster.Role) bool {
	return role == cluster.Host || role == cluster.Gateway || role == cluster.History
}

func (e *Editor) rule(ctx context.Context, o *protocol.Objection, ready []string) (*protocol.None, error) {
	err := e.changeQuarantine(ctx, func(now *View) *protocol.Quarantine {
		if !isOpen(&now.roster, o) {
			return nil
		}
		why := judge(&now.roster, o, ready)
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
// The last ready node of a job that is needed is spared, since it gives only what others have matched, and so is a sequencer,
// since the log may need its vote. But a gateway whose wrong run was settled has misled clients, and is stopped even if it is the last.
func judge(roster *protocol.Roster, o *protocol.Objection, ready []string) (why string) {
	suspect, _ := findNode(roster, o.Suspect)
	isLast := !slices.ContainsFunc(peersOf(roster, suspect), func(n cluster.Node) bool {
		return slices.Contains(ready, n.Name) && !roster.Quarantines.Holds(n.Name)
	})
	hasMisled := suspect.Role == cluster.Gateway && o.WrongRun && o.IsSettled
	switch {
	case suspect.Role == cluster.Sequencer, isLast && isNeeded(suspect.Role) && !hasMisled:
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
