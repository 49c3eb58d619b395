package sequencer

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/rpc"
	"weft.dev/weft/internal/platform/wait"
	"weft.dev/weft/internal/sequencer/consensus"
)

// Package consensus explains pledges. Any one notary can end a pledge, but a reboot needs them all, so they are few and far apart.
const (
	mostNotaries      = 12 // besides sequencers
	seekNotariesEvery = 500 * time.Millisecond
)

func (s *sequencer) servePledges() {
	s.notarySearch = notarySearch{lives: map[uint64]uint64{}, endRound: func() {}}
	protocol.TellPledges.HandleInline(s.env.Server, func(ctx context.Context, told *protocol.Pledges, reply func(*protocol.None, error)) {
		m := consensus.Message{From: idOf(rpc.CallerName(ctx)), Pledges: told}
		reply(&protocol.None{}, s.offer(func() {
			if s.sharesLog(ctx, m) {
				s.raft.Step(m)
			}
		}))
	})
}

// seekNotaries tells Raft which notaries are up. It names none while a sequencer can go back to a release that would ignore its pledge.
func (s *sequencer) seekNotaries() error {
	for s.ctx.Err() == nil {
		round, end := context.WithCancel(s.ctx)
		s.post(func() { s.notarySearch.endRound = end })
		if s.applier.mayPledge.Load() {
			if notaries := s.askNotaries(round); round.Err() == nil {
				s.post(func() { s.raft.Notaries = notaries })
			}
		}
		wait.For(round, seekNotariesEvery)
		end()
	}
	return nil
}

// A notarySearch begins anew when a peer has restarted, so that a pledge names its new life by the time that it is ready. It belongs to the loop.
type notarySearch struct {
	lives    map[uint64]uint64
	endRound func()
}

func (n *notarySearch) noteReport(peer uint64, report *protocol.Report) {
	if report != nil && n.lives[peer] != report.OwnLife {
		n.lives[peer] = report.OwnLife
		n.endRound()
	}
}

func (s *sequencer) askNotaries(ctx context.Context) []protocol.Notary {
	candidates, machineOf := chooseNotaries(s.env.Self, s.env.Network.Others(s.env.Network.Members()))
	notaries := make([]protocol.Notary, len(candidates))
	ctx, cancel := context.WithTimeout(ctx, canvassTime)
	defer cancel()
	var calls sync.WaitGroup
	for i, m := range candidates {
		calls.Go(func() {
			if reply, err := protocol.Spend.Call(ctx, m.Peer, new(protocol.SpendRequest)); err == nil {
				notaries[i] = protocol.Notary{ID: idOf(m.Name), Life: reply.Life, Machine: idOf(machineOf(m.Node))}
			}
		})
	}
	calls.Wait()
	notaries = slices.DeleteFunc(notaries, func(n protocol.Notary) bool { return n.ID == 0 })
	return append(notaries, protocol.Notary{ID: idOf(s.env.Self.Name), Life: s.env.Spend(protocol.SpendRequest{}).Life})
}

// chooseNotaries returns the sequencers, and some nodes that a reboot of this one's machine leaves running.
// In a network on one machine, each node stands for a machine.
func chooseNotaries(self cluster.Node, others []*peers.Member) (chosen []*peers.Member, machineOf func(cluster.Node) string) {
	machineOf = func(n cluster.Node) string { return n.Machine() }
	if !slices.ContainsFunc(others, func(m *peers.Member) bool { return m.Machine() != self.Machine() }) {
		machineOf = func(n cluster.Node) string { return n.Name }
	}
	onMachine, inZone := map[string]int{}, map[string]int{}
	for _, m := range others {
		if m.Role == cluster.Sequencer {
			chosen = append(chosen, m)
			onMachine[machineOf(m.Node)]++
		}
	}
	type candidate struct {
		*peers.Member
		onMachine, inZone int // how many come before it there
	}
	var rest []candidate
	for _, m := range others {
		if machine := machineOf(m.Node); m.Role != cluster.Sequencer && machine != machineOf(self) {
			rest = append(rest, candidate{m, onMachine[machine], inZone[m.Zone]})
			if onMachine[machine]++; onMachine[machine] == 1 {
				inZone[m.Zone]++
			}
		}
	}
	slices.SortStableFunc(rest, func(a, b candidate) int { return cmp.Or(a.onMachine-b.onMachine, a.inZone-b.inZone) })
	for _, c := range rest[:min(len(rest), mostNotaries)] {
		chosen = append(chosen, c.Member)
	}
	return chosen, machineOf
}

// spend drops a call that fails, since Raft makes it again.
func (s *sequencer) spend(call consensus.Spend) {
	for _, m := range s.env.Network.Members() {
		if idOf(m.Name) == call.Notary {
			protocol.Spend.Go(m.Peer, &call.SpendRequest, func(reply *protocol.SpendReply, err error) {
				if err == nil {
					_ = s.offer(func() { s.raft.Spent(call, *reply) })
				}
			})
		}
	}
}
