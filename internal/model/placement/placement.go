// Package placement says which group hosts an address, now or at any position.
package placement

import (
	"math/big"
	"slices"
	"sort"

	"github.com/cespare/xxhash/v2"
	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/entry"
)

// ByHash returns an address's group where the log has not said otherwise.
func ByHash(address common.Address, groups int) entry.Group {
	return entry.Group(xxhash.Sum64(address[:]) % uint64(groups))
}

// A Map is the first so many placements of the log. It is right about every
// position before the next. It is immutable.
type Map struct {
	groups int
	log    []entry.Placement
	spans  []span // in order, from address zero; each ends where the next starts
}

// A span is a run of addresses with one history.
type span struct {
	first  common.Address
	newest *tenure // nil while they are placed by hash
}

type tenure struct {
	group  entry.Group
	since  entry.Position
	before *tenure
}

// New returns the placement at genesis.
func New(groups int) *Map { return &Map{groups: groups, spans: []span{{}}} }

// Placements returns those that the map was made from, oldest first. They must not be changed.
func (m *Map) Placements() []entry.Placement { return m.log }

// With returns the map after the log's next placements.
func (m *Map) With(placements ...entry.Placement) *Map {
	next := &Map{m.groups, slices.Concat(m.log, placements), slices.Clone(m.spans)}
	for _, p := range placements {
		next.cut(p.Range.First)
		next.cut(after(p.Range.Last))
		spans := next.within(p.Range)
		for i := range spans {
			spans[i].newest = &tenure{p.Group, p.Since, spans[i].newest}
		}
	}
	return next
}

// cut makes a span start at the address.
func (m *Map) cut(at common.Address) {
	if i := m.find(at); m.spans[i].first != at {
		m.spans = slices.Insert(m.spans, i+1, span{at, m.spans[i].newest})
	}
}

func (m *Map) find(address common.Address) int {
	return sort.Search(len(m.spans)-1, func(i int) bool { return m.spans[i+1].first.Cmp(address) > 0 })
}

func (m *Map) within(r entry.Range) []span { return m.spans[m.find(r.First) : m.find(r.Last)+1] }

// GroupOf returns the group that hosts the address.
func (m *Map) GroupOf(address common.Address) entry.Group {
	g, _ := m.At(address, entry.Forever)
	return g
}

// At returns the group that hosted the address at a position, and where it was placed there: 0 if by its hash.
func (m *Map) At(address common.Address, p entry.Position) (g entry.Group, since entry.Position) {
	for t := m.spans[m.find(address)].newest; t != nil; t = t.before {
		if t.since <= p {
			return t.group, t.since
		}
	}
	return ByHash(address, m.groups), 0
}

// Between returns the groups that hosted the address from one position to another.
func (m *Map) Between(address common.Address, first, last entry.Position) (groups []entry.Group) {
	for {
		g, since := m.At(address, last)
		if groups = append(groups, g); since <= first {
			return groups
		}
		last = since - 1
	}
}

// GroupsOf returns, in order, the groups that may host part of a range.
func (m *Map) GroupsOf(r entry.Range) []entry.Group {
	if r.First == r.Last {
		return []entry.Group{m.GroupOf(r.First)}
	}
	var groups []entry.Group
	hashed := 0
	for _, s := range m.within(r) {
		if s.newest == nil {
			hashed = m.groups
		} else {
			groups = append(groups, s.newest.group)
		}
	}
	for g := range hashed {
		groups = append(groups, entry.Group(g))
	}
	slices.Sort(groups)
	return slices.Compact(groups)
}

// Samples returns one address of each group that hosts any.
func (m *Map) Samples() (addresses []common.Address) {
	seen, unseen := map[entry.Group]bool{}, m.groups // of those that a hash can give
	note := func(address common.Address, g entry.Group) {
		if !seen[g] {
			seen[g], addresses = true, append(addresses, address)
			if int(g) < m.groups {
				unseen--
			}
		}
	}
	for i, s := range m.spans {
		if s.newest != nil {
			note(s.first, s.newest.group)
			continue
		}
		for address := s.first; unseen > 0; {
			note(address, ByHash(address, m.groups))
			if address = after(address); address == m.spans[(i+1)%len(m.spans)].first {
				break
			}
		}
	}
	return addresses
}

// after returns the next address. The highest wraps to zero.
func after(address common.Address) common.Address {
	return common.BigToAddress(new(big.Int).Add(address.Big(), common.Big1))
}

// Adopter returns the gateway that takes over a sender's attempts if their own has dropped them.
// In turn 0, few senders move when a gateway comes or goes. Each later turn is the next gateway's.
func Adopter(sender common.Address, gateways []string, turn int) string {
	if len(gateways) == 0 {
		return ""
	}
	var first int
	var best uint64
	for i, name := range gateways {
		if score := xxhash.Sum64(append(sender[:], name...)); score >= best {
			first, best = i, score
		}
	}
	return gateways[(first+turn)%len(gateways)]
}
