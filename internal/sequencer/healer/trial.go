package healer

import (
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
)

const (
	// A new node may go without progress for the healing delay, but no longer than mostPatience. If it does not answer or lacks room, no longer than startPatience.
	mostPatience  = 10 * time.Minute
	startPatience = 2 * time.Minute
	// Each replacement of a node that is given up doubles the patience with the next, so many times. A step that is slow and shows no progress then ends after all.
	mostDoublings = 3
)

// A Stride is how far a new node says that it has got.
type Stride struct {
	Copied    float64 // of a snapshot, from 0 to 1
	Behind    uint64  // the log's end, in the node's own unit
	LacksRoom bool
}

// StrideOf reads a node's reply, given the log's end.
func StrideOf(n cluster.Node, reply *protocol.HealthReply, end protocol.Head) Stride {
	s := Stride{Copied: reply.Progress, Behind: uint64(end.Position - min(reply.Position, end.Position)), LacksRoom: reply.LacksRoom}
	if n.Role == cluster.Relay {
		s.Behind = end.Block - min(reply.Block, end.Block)
	}
	return s
}

// A trial is the one deadline of a new node. Only a new best extends it, so a copy that keeps beginning again makes no progress, and nor does a node that follows the log without gaining on it.
type trial struct {
	since    time.Duration // the last progress
	best     *Stride       // nil until it has answered
	failures int           // of earlier replacements of the same node
}

func (t *trial) note(now time.Duration, s Stride) {
	if t.best == nil {
		t.since, t.best = now, &s
	} else if s.Copied > t.best.Copied || s.Behind < t.best.Behind {
		t.since, t.best = now, &Stride{Copied: max(s.Copied, t.best.Copied), Behind: min(s.Behind, t.best.Behind)}
	}
}

// Patience returns how long a new node may make no progress, and what to say of it then. The stride is nil if it does not answer.
func Patience(fleet *protocol.Fleet, isMachineSilent bool, s *Stride) (_ time.Duration, failure string) {
	switch {
	case s == nil && isMachineSilent:
		return min(fleet.DeadAfter(), mostPatience), "its machine is silent"
	case s == nil:
		return min(unreadyFor(fleet), startPatience), "it does not start"
	case s.LacksRoom:
		return min(unreadyFor(fleet), startPatience), "its disk is full"
	}
	return min(unreadyFor(fleet), mostPatience), "it makes no progress"
}
