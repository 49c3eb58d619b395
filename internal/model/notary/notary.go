// Package notary remembers which life of a sequencer has spent a pledge. Package consensus explains pledges.
package notary

import "weft.dev/weft/internal/model/protocol"

const mostPledges = 1 << 14

// A Book is kept only in a process's memory, so that no old disk can set it back. It is not safe for concurrent use.
type Book struct {
	life  uint64 // changes whenever anything is forgotten
	first map[protocol.PledgeID]uint64
}

// New takes a random number.
func New(life uint64) *Book { return &Book{life: life, first: map[protocol.PledgeID]uint64{}} }

// Spend answers protocol.Spend.
func (b *Book) Spend(request protocol.SpendRequest) protocol.SpendReply {
	if _, spent := b.first[request.Pledge]; !spent {
		if len(b.first) >= mostPledges {
			*b = *New(b.life + 1)
		}
		b.first[request.Pledge] = request.By
	}
	return protocol.SpendReply{Life: b.life, First: b.first[request.Pledge]}
}
