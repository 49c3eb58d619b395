package rejoin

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
	"weft.dev/weft/internal/sequencer/raftloop"
)

// Package consensus explains pledges. Any one notary can end a pledge, but a reboot needs them all, so they are few and far apart.
const (
	mostNotaries      = 12 // besides sequencers
	seekNotariesEvery = 500 * time.Millisecond
)

// Notaries finds the nodes at which Raft's pledges are spent, and carries its calls to them.
type Notaries struct {
	*raftloop.Loop
	mayPledge func() bool

	// These belong to the loop.
	lives    map[uint64]uint64
	endRound func()
}

// NewNotaries adds the handler for the peers' pledges. mayPledge reports whether the log's rules have compat.Pledges.
func NewNotaries(strangers *Strangers, mayPledge func() bool) *Notaries {
	s := &Notaries{Loop: strangers.Loop, mayPledge: mayPledge, lives: map[uint64]uint64{}, endRound: func() {}}
	protocol.TellPledges.HandleInline(s.Env.Server, func(ctx context.Context, told *protocol.Pledges, reply func(*protocol.None, error)) {
		m := consensus.Message{From: raftloop.IDOf(rpc.CallerName(ctx)), Pledges: told}
		reply(&protocol.None{}, s.Offer(func() {
			if strangers.SharesLog(ctx, m) {
				s.Raft.Step(m)
			}
		}))
	})
	return s
}

// Seek tells Raft which notaries are up. It names none while a sequencer can go back to a release that would ignore its pledge.
func (s *Notaries) Seek() error {
	for s.Ctx.Err() == nil {
		round, end := context.WithCancel(s.Ctx)
		s.Post(func() { s.endRound = end })
		if s.mayPledge() {
			if notaries := s.askNotaries(round); round.Err() == nil {
				s.Post(func() { s.Raft.Notaries = notaries })
			}
		}
		wait.For(round, seekNotariesEvery)
		end()
	}
	return nil
}

// NoteReport begins the search anew when a peer has restarted, so that a pledge names its new life by the time that it is ready. It runs on the loop.
func (s *Notaries) NoteReport(peer uint64, report *protocol.Report) {
	if report != nil && s.lives[peer] != report.OwnLife {
		s.lives[peer] = report.OwnLife
		s.endRound()
	}
}

func (s *Notaries) askNotaries(ctx context.Context) []protocol.Notary {
	candidates, machineOf := chooseNotaries(s.Env.Self, s.Env.Network.Others(s.Env.Network.Members()))
	notaries := make([]protocol.Notary, len(candidates))
	ctx, cancel := context.WithTimeout(ctx, canvassTime)
	defer cancel()
	var calls sync.WaitGroup
	for i, m := range candidates {
		calls.Go(func() {
			if reply, err := protocol.Spend.Call(ctx, m.Peer, new(protocol.SpendRequest)); err == nil {
				notaries[i] = protocol.Notary{ID: raftloop.IDOf(m.Name), Life: reply.Life, Machine: raftloop.IDOf(machineOf(m.Node))}
			}
		})
	}
	calls.Wait()
	notaries = slices.DeleteFunc(notaries, func(n protocol.Notary) bool { return n.ID == 0 })
	return append(notaries, protocol.Notary{ID: raftloop.IDOf(s.Env.Self.Name), Life: s.Env.Spend(protocol.SpendRequest{}).Life})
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

// Spend drops a call that fails, since Raft makes it again.
func (s *Notaries) Spend(call consensus.Spend) {
	for _, m := range s.Env.Network.Members() {
		if raftloop.IDOf(m.Name) == call.Notary {
			protocol.Spend.Go(m.Peer, &call.SpendRequest, func(reply *protocol.SpendReply, err error) {
				if err == nil {
					_ = s.Offer(func() { s.Raft.Spent(call, *reply) })
				}
			})
		}
	}
}
