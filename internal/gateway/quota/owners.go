package quota

import (
	"context"
	"hash/maphash"
	"maps"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/peers"
)

// A transaction may need the room that it clears for what it adds. But to clear another team's state frees none of its own
// team's quota. So such a transaction waits while the hosts are asked whose state it is. No other transaction does.
//
// Transactions that are predicted together all find the same head of a queue, but each will clear another entry, which may be anybody's.
// So a slot makes room for one of them at a time, and an answer about other slots is good for only one.

const (
	// After ownersPatience the state counts as the team's own. A host's store may be waiting for a group that this transaction does not need.
	ownersPatience = time.Second
	// An answer holds for ownersLife from its first use. That is well within creditWait, which a transaction waits out if its payer has just cleared the slots.
	ownersLife    = 2 * time.Second
	mostInquiries = 1 << 16 // of one team
)

// An inquiry finds out how much of what one transaction clears is other teams'.
type inquiry struct {
	askedAt, usedAt time.Time
	answered        bool
	othersBytes     int64

	keys      uint64 // a hash of those that it asked about
	clearings uint64 // the team's, when it was asked
}

var keysSeed = maphash.MakeSeed()

func hashOf(keys []entry.Key) (sum uint64) {
	for _, k := range keys {
		sum += maphash.Comparable(keysSeed, k)
	}
	return sum
}

// needsRoom reports whether a transaction fits in the quota only because of what it clears.
func (p payer) needsRoom(expected *use) bool {
	return expected.cleared != nil && p.checkState(expected.growth.Added()) != nil && p.checkState(expected.growth.Bytes()) == nil
}

// takeRoom keeps a charge's slots from making room for others, until the charge is removed. By then predictions have what it really cleared.
func (c *charge) takeRoom(cleared []entry.Key) {
	t := c.team
	if t.clearing == nil {
		t.clearing = map[entry.Key]bool{}
	}
	for _, k := range cleared {
		t.clearing[k] = true
	}
	c.cleared, t.clearings = cleared, t.clearings+1
}

func (c *charge) returnRoom() {
	for _, k := range c.cleared {
		delete(c.team.clearing, k)
	}
}

func (i *inquiry) hasLapsed(now time.Time) bool {
	return !i.usedAt.IsZero() && now.Sub(i.usedAt) >= ownersLife
}

// othersBytes returns the part of a transaction's predicted clearing that makes no room for it. The caller holds the lock.
func (m *Meter) othersBytes(p payer, expected *use) (bytes int64, known bool) {
	if !m.mustInquire(p, expected) {
		return 0, true
	}
	if slices.ContainsFunc(expected.cleared, func(k entry.Key) bool { return p.clearing[k] }) {
		delete(p.inquiries, expected.tx.Hash)
		return 0, false
	}
	keys := hashOf(expected.cleared)
	if asked := p.inquiries[expected.tx.Hash]; asked != nil && (asked.keys == keys || asked.clearings == p.clearings) {
		if asked.answered && asked.usedAt.IsZero() {
			asked.usedAt = m.now()
		}
		if !asked.hasLapsed(m.now()) {
			return asked.othersBytes, asked.answered
		}
	}
	if p.inquiries == nil {
		p.inquiries = map[common.Hash]*inquiry{}
	}
	if len(p.inquiries) < mostInquiries {
		asked := &inquiry{askedAt: m.now(), keys: keys, clearings: p.clearings}
		p.inquiries[expected.tx.Hash] = asked
		go m.inquire(asked, p.number, expected.cleared)
	}
	return 0, false
}

func (m *Meter) mustInquire(p payer, expected *use) bool {
	return p.needsRoom(expected) && m.askOwners != nil && p.number != entry.NoPayer
}

// IsInquiring reports whether Admit has asked the hosts about a transaction, and has yet to use their answer.
func (m *Meter) IsInquiring(client string, tx *evm.Tx) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	asked := m.likelyPayer(client, tx).inquiries[tx.Hash]
	return asked != nil && asked.usedAt.IsZero()
}

func (m *Meter) inquire(asked *inquiry, team uint16, cleared []entry.Key) {
	owners := m.askOwners(cleared)
	m.mu.Lock()
	defer m.mu.Unlock()
	asked.answered = true
	for _, owner := range owners {
		if owner != team && owner != entry.NoPayer { // the first release's state has no owner, and may be the team's
			asked.othersBytes += entry.KeyBytes
		}
	}
}

func (m *Meter) forgetInquiries(now time.Time) {
	for _, t := range m.teams {
		maps.DeleteFunc(t.inquiries, func(_ common.Hash, asked *inquiry) bool {
			return asked.hasLapsed(now) || now.Sub(asked.askedAt) >= forgetWaitsAfter
		})
	}
}

// ownersAtHosts returns the owners of those keys whose hosts answer in time, in any order.
func ownersAtHosts(ctx context.Context, n *peers.Network, keys []entry.Key) (owners []uint16) {
	ctx, cancel := context.WithTimeout(ctx, ownersPatience)
	defer cancel()
	head, err := n.Latest(ctx)
	if err != nil {
		return nil
	}
	byGroup := map[entry.Group][]entry.Key{}
	for _, key := range keys {
		g := n.Placement().GroupOf(key.Address)
		byGroup[g] = append(byGroup[g], key)
	}
	for g, keys := range byGroup {
		if reply, err := peers.Ask(ctx, n.Hosts(g), protocol.Owners, &protocol.ReadRequest{At: head.Position, Keys: keys}, peers.Patience); err == nil {
			owners = append(owners, reply.Owners...)
		}
	}
	return owners
}
