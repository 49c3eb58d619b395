package sequencer

import (
	"context"
	"fmt"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/health"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/wait"
	"weft.dev/weft/internal/sequencer/consensus"
	"weft.dev/weft/internal/sequencer/healer"
)

// healEvery is the shortest time between two of the healer's changes. Every node fetches and saves each new list.
const healEvery = time.Second

// watchMachines counts the time for which each machine has been silent.
func (s *sequencer) watchMachines() error {
	for m := &s.machines; wait.For(s.ctx, healer.TickEvery); {
		if fleet := s.appliedFleet(); fleet != nil {
			roster, _ := s.env.Roster()
			m.mu.Lock()
			m.silence = m.watch.Tick(fleet, roster.Nodes)
			m.mu.Unlock()
		}
	}
	return nil
}

// heal drives package healer while this node leads.
func (s *sequencer) heal() error {
	for h := healer.New(); wait.For(s.ctx, healEvery); {
		var notes []string
		if fleet := s.appliedFleet(); fleet == nil || !s.leads.Load() {
			h = healer.New()
		} else if !healer.IsIdle(fleet, s.machines.read().Silence) {
			var err error
			if notes, err = s.healOnce(h); err != nil {
				notes = append(notes, fmt.Sprint("The healer's last step was not taken, and is tried again: ", err))
			}
		}
		s.machines.mu.Lock()
		s.machines.healing = notes
		s.machines.mu.Unlock()
	}
	return nil
}

// healOnce takes the roster's turn only to commit, so that no operator waits for the answers of dead nodes.
func (s *sequencer) healOnce(h *healer.Healer) (notes []string, _ error) {
	ctx, cancel := context.WithTimeout(s.ctx, changeTimeout)
	defer cancel()
	seen, err := s.lookAtFleet(ctx)
	if err != nil {
		return nil, err
	}
	round := h.Begin(time.Since(started), &seen.roster, s.agreeOnSilence())
	decision := round.Decide(s.conditionsOf(round.Ask))
	if len(decision.Deeds) > 0 {
		_, err = inTurn(s.turn, func(ctx context.Context, d *healer.Decision) (*protocol.None, error) {
			return nil, s.enact(ctx, seen, d)
		})(ctx, decision)
	}
	return decision.Notes, err
}

func (s *sequencer) agreeOnSilence() protocol.Silence {
	sequencers := s.env.Network.WithRole(cluster.Sequencer)
	var others []protocol.Silence
	for _, silence := range health.AskAll(s.env.Network.Others(sequencers), protocol.Silences, &protocol.None{}) {
		others = append(others, *silence)
	}
	return healer.Agree(s.machines.read().Silence, others, len(sequencers))
}

func (s *sequencer) conditionsOf(names []string) map[string]healer.Condition {
	var members []*peers.Member
	for _, name := range names {
		if m := s.env.Network.Member(name); m != nil {
			members = append(members, m)
		}
	}
	conditions := map[string]healer.Condition{}
	for name, reply := range health.AskAll(members, protocol.Health, &protocol.None{}) {
		if conditions[name] = healer.Starting; reply.NotReady == "" {
			conditions[name] = healer.Ready
		}
	}
	return conditions
}

// enact puts a decision in the log as one change, after the same checks as for an operator's.
func (s *sequencer) enact(ctx context.Context, seen *view, d *healer.Decision) error {
	now, err := s.lookAtFleet(ctx)
	if err != nil {
		return err
	}
	if now.roster.Revision() != seen.roster.Revision() || now.roster.Fleet.Version != seen.roster.Fleet.Version {
		return consensus.ErrChanging
	}
	next, requests := now.roster, []*protocol.ChangeRequest{{Add: d.Add}}
	for _, name := range d.Remove {
		requests = append(requests, &protocol.ChangeRequest{Remove: name})
	}
	for _, request := range requests {
		c, err := plan(s.env.Cluster, next, request)
		if c != nil && c.leaving != nil {
			err = s.checkLeaving(*c.leaving, now.head, now.status.Members.Voters, request)
		}
		if err != nil {
			return err
		}
		if c != nil {
			next = c.roster
			next.Version = now.roster.Version + 1
		}
	}
	return s.commitFleet(ctx, now, next, d.Fleet, "the healer", d.Deeds...)
}
