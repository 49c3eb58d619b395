// Package division decides which lane node, and which of its loops, predicts each family of calls.
//
// To each other all those seats are separate lanes, so no answer depends on the division. But a prediction is spoiled by another
// seat's write of a key that it follows. So families that often meet on a key stay together, and so do those of a busy sender.
// So do those between which many senders hurry, while one seat can carry them (ties.go).
//
//  1. Each lane node notes its offers in a Tally. Its Member sends those to the named lane, as a census.
//  2. The named lane's Member finds which families meet (families.go), and proposes shares by their load (plan.go).
//     It gives none to a node whose machine loses far more of its time than another's.
//  3. The sequencers name the division, and take the shares from a node that is dead, slow or shunned. Gateways route by it.
//
// A family moves in two steps, or two seats would void each other's attempts. First it is marked as moving: gateways keep its
// offers, and its old seat returns those that have no attempt. Once that seat's attempts have ended, the mark is taken off.
package division

import (
	"slices"
	"time"

	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/detector"
	"weft.dev/weft/internal/platform/step"
)

// A node with offers sends a census in each censusEvery, and an idle one in each planEvery.
const censusEvery = 10 * time.Millisecond

// A World is the rest of a lane node, and of the network. No method blocks or calls back.
type World interface {
	// Loops describes each of the node's loops.
	Loops() []protocol.LoopReport
	// Send may lose the census.
	Send(lane string, census *protocol.Census)
	// Propose gives the sequencers a division.
	Propose(*protocol.Division)
	// HasForerunners reports whether an entry gets its inputs from other nodes' entries without their settlements.
	HasForerunners() bool
	// Lost is the node's own, by its detector.Meter.
	Lost() detector.Loss
}

// A Config describes one lane node.
type Config struct {
	Name  string
	Loops int
	Tally *Tally
	// Restless is for tests. Every seat then counts as strained, and families move as often as they can.
	Restless bool
}

// A Member is one lane node's part in dividing the calls. It is a step function: its driver calls Flush after each
// reply of the sequencers and each Hear, and again no later than the time that Flush returns.
type Member struct {
	Moves uint64 // of families, that it has proposed

	config  Config
	clock   *step.Clock
	world   World
	sentAt  time.Duration
	planner *planner // nil unless this node is named
}

// NewMember returns one that has heard nothing.
func NewMember(config Config, clock *step.Clock, world World) *Member {
	return &Member{config: config, clock: clock, world: world}
}

// Hear takes another node's census.
func (m *Member) Hear(census *protocol.Census) {
	if m.planner != nil {
		m.planner.hear(census, m.clock.Now())
	}
}

// Flush takes the sequencers' latest word, and returns when the next step is due.
func (m *Member) Flush(named protocol.Lane, d *protocol.Division) time.Duration {
	now, self := m.clock.Now(), m.config.Name
	hasChoice := len(d.Lanes) > 1 || m.config.Loops > 1 || len(d.Shares) > 0
	isNeeded := hasChoice && slices.Contains(d.Lanes, self)
	m.config.Tally.setOn(isNeeded)
	if !isNeeded || named.Node != self {
		m.planner = nil
	} else if m.planner == nil || m.planner.named != named {
		m.planner = newPlanner(named, m.config.Restless, now)
	}
	if !isNeeded {
		return step.Never
	}

	every := planEvery
	if m.config.Tally.hasCalls() || d.IsMoving() || m.planner != nil && m.planner.hasCalls() {
		every = censusEvery
	}
	if now < m.sentAt+every {
		return m.sentAt + every
	}
	census := m.config.Tally.take()
	census.Lane, census.Lost, census.Loops, m.sentAt = self, uint8(m.world.Lost()), m.world.Loops(), now
	if m.planner == nil {
		m.world.Send(named.Node, census)
		return now + every
	}
	m.planner.hear(census, now)
	if proposed := m.planner.next(d, m.world.HasForerunners(), now); proposed != nil {
		for _, share := range proposed.Shares {
			if share.IsMoving {
				m.Moves++
			}
		}
		m.world.Propose(proposed)
	}
	return now + every
}
