package roster

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/rpc"
)

// objectionLife is how long an objection counts. Its host repeats it much more often.
const objectionLife = 10 * time.Second

// objections has the time at which each was last heard.
type objections map[protocol.Objection]time.Time

// serveQuarantines adds the handlers that put nodes in quarantine and clear them. They change the roster, so they take its turn.
func (e *Editor) serveQuarantines() {
	heard := objections{}
	e.spared = e.Env.Metrics.NewCounter(prometheus.CounterOpts{Name: "weft_sequencer_spared_suspects_total", Help: "Objections to an outvoted node that was not stopped, because the network needs it."})
	protocol.Object.Handle(e.Env.Server, InTurn(e, func(ctx context.Context, o *protocol.Objection) (*protocol.ObjectionReply, error) {
		return e.object(ctx, heard, o)
	}))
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

func (e *Editor) object(ctx context.Context, heard objections, o *protocol.Objection) (*protocol.ObjectionReply, error) {
	reply := &protocol.ObjectionReply{}
	err := e.changeQuarantine(ctx, func(now *View) *protocol.Quarantine {
		quarantines := now.roster.Quarantines
		_, listed := findNode(&now.roster, o.Suspect)
		if !listed || quarantines.Holds(o.Suspect) || o.Position <= quarantines.Of(o.Suspect).Position {
			reply.Decided = true
			return nil
		}
		why := heard.judge(&now.roster, o, time.Now())
		if why == "" {
			if o.Agreed[0] != "" {
				e.spared.Inc()
				e.Env.Log.Error("a node has run an entry wrongly, but the network needs it", "suspect", o.Suspect, "position", o.Position, "agreed", o.Agreed)
			}
			return nil
		}
		e.Env.Log.Error("a node is put in quarantine", "suspect", o.Suspect, "why", why)
		heard.forget(o.Suspect)
		reply.Decided = true
		return &protocol.Quarantine{Node: o.Suspect, Why: why}
	})
	return reply, err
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

// judge notes an objection against a node on the roster. It returns why that node must be stopped, or nothing.
//
// Any one host may itself be the faulty node. So it takes two that object to the same settlement, unless a host has no replica to bear it out.
// Even two do not prove that wrong inputs are the suspect's own fault, so those never stop the last gateway.
// Nor is a group's last host ever stopped, since it is all that there is to compare with.
//
// A finisher's objection has two runs against the suspect's, and so needs no other. A sequencer is spared, since the log may need its vote.
func (heard objections) judge(roster *protocol.Roster, o *protocol.Objection, now time.Time) (why string) {
	maps.DeleteFunc(heard, func(_ protocol.Objection, at time.Time) bool { return now.Sub(at) > objectionLife })
	heard[*o] = now

	suspect, _ := findNode(roster, o.Suspect)
	running := func(n cluster.Node) bool { return !roster.Quarantines.Holds(n.Name) }
	needed := suspect.Role == cluster.Gateway || suspect.Role == cluster.Host // the network can't work without one
	last := needed && !slices.ContainsFunc(peersOf(roster, suspect), running)
	if last && suspect.Role == cluster.Host || suspect.Role == cluster.Sequencer {
		return ""
	}
	if o.Agreed[0] != "" && (o.WrongRun || !last) {
		return fmt.Sprintf("its run of position %d was outvoted by %s and %s, before any client had it", o.Position, o.Agreed[0], o.Agreed[1])
	}
	var hosts []string
	for other := range heard {
		sameSettlement := other.Suspect == o.Suspect && other.Position == o.Position
		if sameSettlement && (other.WrongRun || !last) && !slices.Contains(hosts, other.Host) {
			hosts = append(hosts, other.Host)
		}
	}
	objector, _ := findNode(roster, o.Host)
	unreplicated := slices.Contains(hosts, o.Host) && len(peersOf(roster, objector)) == 0
	if len(hosts) < 2 && !unreplicated {
		return ""
	}
	slices.Sort(hosts)
	return fmt.Sprintf("what it gave for position %d differs from the result of %s", o.Position, strings.Join(hosts, " and "))
}

func (heard objections) forget(suspect string) {
	maps.DeleteFunc(heard, func(o protocol.Objection, _ time.Time) bool { return o.Suspect == suspect })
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
