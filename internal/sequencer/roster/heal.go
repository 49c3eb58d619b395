package roster

import (
	"context"
	"fmt"
	"slices"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/health"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/wait"
	"weft.dev/weft/internal/sequencer/consensus"
	"weft.dev/weft/internal/sequencer/healer"
	"weft.dev/weft/internal/sequencer/raftloop"
)

// healEvery is the shortest time between two of the healer's changes. Every node fetches and saves each new list.
const healEvery = time.Second

// WatchMachines counts the time for which each machine has been silent.
func (e *Editor) WatchMachines() error {
	for m := &e.machines; wait.For(e.Ctx, healer.TickEvery); {
		if fleet := e.appliedFleet(); fleet != nil {
			roster, _ := e.Env.Roster()
			m.mu.Lock()
			m.silence = m.watch.Tick(fleet, roster.Nodes)
			m.mu.Unlock()
		}
	}
	return nil
}

// Heal drives package healer while this node leads.
func (e *Editor) Heal() error {
	for h := healer.New(); wait.For(e.Ctx, healEvery); {
		var notes []string
		if fleet := e.appliedFleet(); fleet == nil || !e.Leads.Load() {
			h = healer.New()
		} else if silence := e.machines.read().Silence; e.noteUnready(h, fleet, silence) || !healer.IsIdle(fleet, silence) {
			var err error
			if notes, err = e.healOnce(h); err != nil {
				notes = append(notes, fmt.Sprint("The healer's last step was not taken, and is tried again: ", err))
			}
		}
		e.machines.mu.Lock()
		e.machines.healing = notes
		e.machines.mu.Unlock()
	}
	return nil
}

func (e *Editor) noteUnready(h *healer.Healer, fleet *protocol.Fleet, silence protocol.Silence) (isAnyFailing bool) {
	e.machines.mu.Lock()
	defer e.machines.mu.Unlock()
	return h.NoteUnready(raftloop.Uptime(), fleet, silence, e.machines.unready)
}

// healOnce takes the roster's turn only to commit, so that no operator waits for the answers of dead nodes.
func (e *Editor) healOnce(h *healer.Healer) (notes []string, _ error) {
	ctx, cancel := context.WithTimeout(e.Ctx, ChangeTimeout)
	defer cancel()
	seen, err := e.lookAtFleet(ctx)
	if err != nil {
		return nil, err
	}
	round := h.Begin(raftloop.Uptime(), &seen.roster, e.agreeOnSilence())
	replies := e.askHealth(round.Ask)
	round.Measure(e.machines.read().Disks, health.StoreSizes(seen.roster.Nodes, replies))
	round.Follow(stridesOf(seen, replies))
	decision := round.Decide(conditionsOf(replies))
	if len(decision.Deeds) > 0 {
		_, err = InTurn(e, func(ctx context.Context, d *healer.Decision) (*protocol.None, error) {
			return nil, e.enact(ctx, seen, d)
		})(ctx, decision)
	}
	return decision.Notes, err
}

func (e *Editor) agreeOnSilence() protocol.Silence {
	sequencers := e.Env.Network.WithRole(cluster.Sequencer)
	var others []protocol.Silence
	for _, silence := range health.AskAll(e.Env.Network.Others(sequencers), protocol.Silences, &protocol.None{}) {
		others = append(others, *silence)
	}
	return healer.Agree(e.machines.read().Silence, others, len(sequencers))
}

func (e *Editor) askHealth(names []string) map[string]*protocol.HealthReply {
	var members []*peers.Member
	for _, name := range names {
		if m := e.Env.Network.Member(name); m != nil {
			members = append(members, m)
		}
	}
	return health.AskAll(members, protocol.Health, &protocol.None{})
}

func stridesOf(seen *View, replies map[string]*protocol.HealthReply) map[string]healer.Stride {
	strides := map[string]healer.Stride{}
	for _, n := range seen.roster.Nodes {
		if reply := replies[n.Name]; reply != nil {
			strides[n.Name] = healer.StrideOf(n, reply, seen.Head)
		}
	}
	return strides
}

func conditionsOf(replies map[string]*protocol.HealthReply) map[string]healer.Condition {
	conditions := map[string]healer.Condition{}
	for name, reply := range replies {
		switch {
		case reply.NotReady == "":
			conditions[name] = healer.Ready
		case reply.LacksRoom && reply.Position > 0:
			conditions[name] = healer.Full
		case reply.Progress > 0 || len(reply.Questions) > 0 || reply.Forked:
			conditions[name] = healer.Occupied
		default:
			conditions[name] = healer.Starting
		}
	}
	return conditions
}

// enact puts a decision in the log as one change, after the same checks as for an operator's.
func (e *Editor) enact(ctx context.Context, seen *View, d *healer.Decision) error {
	now, err := e.lookAtFleet(ctx)
	if err != nil {
		return err
	}
	if now.roster.Revision() != seen.roster.Revision() || now.roster.Fleet.Version != seen.roster.Fleet.Version {
		return consensus.ErrChanging
	}
	next, requests := now.roster, []*protocol.ChangeRequest{{Add: d.Add}}
	for _, name := range d.Remove {
		requests = append(requests, &protocol.ChangeRequest{Remove: name, Force: slices.Contains(d.Uncovered, name)})
	}
	for _, request := range requests {
		c, err := plan(e.Env.Cluster, next, request)
		if c != nil && c.leaving != nil {
			err = e.checkLeaving(*c.leaving, now.Head, now.status.Members.Voters, request)
		}
		if err != nil {
			return err
		}
		if c != nil {
			next = c.roster
			next.Version = now.roster.Version + 1
		}
	}
	return e.commitFleet(ctx, now, next, d.Fleet, "the healer", d.Deeds...)
}
