package sim

import (
	"weft.dev/weft/internal/model/notary"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/sequencer/consensus"
)

// A notary's id is its place among the nodes, from 1. The sequencers come first.

// seekNotaries asks the sequencers and two hosts.
func (s *sequencer) seekNotaries() {
	found := map[uint64]uint64{}
	count := uint64(len(s.w.sequencers) + 2)
	for id := uint64(1); id <= count; id++ {
		s.spend(consensus.Spend{Notary: id}, func(reply protocol.SpendReply) { found[id] = reply.Life })
	}
	s.after(100*ms, func() {
		s.raft.Notaries = nil
		for id := uint64(1); id <= count; id++ {
			late := id != s.id && s.w.notariesLate > 0 && s.w.chance(s.w.notariesLate)
			if life, ok := found[id]; ok && !late {
				s.raft.Notaries = append(s.raft.Notaries, protocol.Notary{ID: id, Life: life, Machine: id})
			}
		}
	})
}

func (s *sequencer) spend(call consensus.Spend, done func(protocol.SpendReply)) {
	to, life := s.w.nodes[call.Notary-1], s.life
	s.send(to, func() {
		if to.book == nil {
			to.book = notary.New(s.w.rand.Uint64())
		}
		reply := to.book.Spend(call.SpendRequest)
		to.send(s.node, func() {
			if s.life == life {
				done(reply)
			}
		})
	})
}
