package order

import (
	"math/big"
	"slices"
	"sort"

	"github.com/cespare/xxhash/v2"
	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/version1"
)

// byHash returns an address's group where the log has not said otherwise.
func byHash(address common.Address, groups int) version1.Group {
	return version1.Group(xxhash.Sum64(address[:]) % uint64(groups))
}

// A placement is the first so many placements of the log. It is right about every
// position before the next. It is immutable.
type placement struct {
	groups int
	log    []version1.Placement
	spans  []span // in order, from address zero; each ends where the next starts
}

// A span is a run of addresses with one history.
type span struct {
	first  common.Address
	newest *tenure // nil while they are placed by hash
}

type tenure struct {
	group  version1.Group
	since  version1.Position
	before *tenure
}

// newPlacement returns the placement at genesis.
func newPlacement(groups int) *placement { return &placement{groups: groups, spans: []span{{}}} }

// With returns the map after the log's next placements.
func (m *placement) With(placements ...version1.Placement) *placement {
	next := &placement{m.groups, slices.Concat(m.log, placements), slices.Clone(m.spans)}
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
func (m *placement) cut(at common.Address) {
	if i := m.find(at); m.spans[i].first != at {
		m.spans = slices.Insert(m.spans, i+1, span{at, m.spans[i].newest})
	}
}

func (m *placement) find(address common.Address) int {
	return sort.Search(len(m.spans)-1, func(i int) bool { return m.spans[i+1].first.Cmp(address) > 0 })
}

func (m *placement) within(r version1.Range) []span {
	return m.spans[m.find(r.First) : m.find(r.Last)+1]
}

// GroupOf returns the group that hosts the address.
func (m *placement) GroupOf(address common.Address) version1.Group {
	g, _ := m.At(address, version1.Forever)
	return g
}

// At returns the group that hosted the address at a position, and where it was placed there: 0 if by its hash.
func (m *placement) At(address common.Address, p version1.Position) (g version1.Group, since version1.Position) {
	for t := m.spans[m.find(address)].newest; t != nil; t = t.before {
		if t.since <= p {
			return t.group, t.since
		}
	}
	return byHash(address, m.groups), 0
}

// GroupsOf returns, in order, the groups that may host part of a range.
func (m *placement) GroupsOf(r version1.Range) []version1.Group {
	if r.First == r.Last {
		return []version1.Group{m.GroupOf(r.First)}
	}
	var groups []version1.Group
	hashed := 0
	for _, s := range m.within(r) {
		if s.newest == nil {
			hashed = m.groups
		} else {
			groups = append(groups, s.newest.group)
		}
	}
	for g := range hashed {
		groups = append(groups, version1.Group(g))
	}
	slices.Sort(groups)
	return slices.Compact(groups)
}

// after returns the next address. The highest wraps to zero.
func after(address common.Address) common.Address {
	return common.BigToAddress(new(big.Int).Add(address.Big(), common.Big1))
}
