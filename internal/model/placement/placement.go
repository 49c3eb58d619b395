// Package placement says which group hosts an address, now or at any position.
package placement

import (
	"maps"
	"slices"
	"sort"
	"sync"

	"github.com/cespare/xxhash/v2"
	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"weft.dev/weft/internal/model/entry"
)

// ByHash returns an address's group where the log has not said otherwise.
func ByHash(address common.Address, groups int) entry.Group {
	return entry.ShareOf(address, groups).Index
}

// A Map is the first so many placements of the log. It is right about every
// position before the next. It is immutable.
type Map struct {
	groups int
	log    []entry.Placement
	// common has the placements whose ranges name no share. It is the whole history of each share that no placement names.
	common spans
	// shares has the whole history of each other share, so a lookup takes no longer however many groups have been split.
	shares map[entry.Group]spans

	tenures func() map[entry.Group]entry.Position // see HostedUntil
	samples func() []common.Address
}

// spans are in order, from address zero. Each ends where the next starts.
type spans []span

// A span is a run of addresses with one history.
type span struct {
	first  common.Address
	newest *tenure // nil while they are placed by hash
}

type tenure struct {
	group  entry.Group
	pinned bool // its range named no share
	since  entry.Position
	before *tenure
}

// New returns the placement at genesis.
func New(groups int) *Map {
	return (&Map{groups: groups, common: spans{{}}, shares: map[entry.Group]spans{}}).With()
}

// Placements returns those that the map was made from, oldest first. They must not be changed.
func (m *Map) Placements() []entry.Placement { return m.log }

// With returns the map after the log's next placements.
func (m *Map) With(placements ...entry.Placement) *Map {
	next := &Map{groups: m.groups, log: slices.Concat(m.log, placements), common: slices.Clone(m.common), shares: maps.Clone(m.shares)}
	next.tenures, next.samples = sync.OnceValue(next.findTenures), sync.OnceValue(next.findSamples)
	for _, p := range placements {
		if p.Range.Share.IsSet() {
			next.shares[p.Range.Share.Index] = nil
			continue
		}
		next.common = next.common.with(p)
		for index := range next.shares {
			if p.Range.Overlaps(m.whole(index)) {
				next.shares[index] = nil
			}
		}
	}
	for index, history := range next.shares {
		if history == nil {
			next.shares[index] = next.historyOf(index)
		}
	}
	return next
}

// whole returns the range of all addresses that their hashes give to a group.
func (m *Map) whole(index entry.Group) entry.Range {
	return entry.Range{Last: common.MaxAddress, Share: entry.Share{Index: index, Of: uint16(m.groups)}}
}

// Knows reports whether a range's share, if it names any, is one of this network's. A single address must be in that share.
func (m *Map) Knows(r entry.Range) bool {
	return r.Share == entry.Share{} || int(r.Share.Of) == m.groups && int(r.Share.Index) < m.groups && r.Overlaps(r)
}

func (m *Map) historyOf(index entry.Group) spans {
	history := spans{{}}
	for _, p := range m.log {
		if p.Range.Overlaps(m.whole(index)) {
			history = history.with(p)
		}
	}
	return history
}

// with changes the spans in place, as append does.
func (s spans) with(p entry.Placement) spans {
	s = s.cut(p.Range.First).cut(after(p.Range.Last))
	placed := s.within(p.Range)
	for i := range placed {
		placed[i].newest = &tenure{p.Group, !p.Range.Share.IsSet(), p.Since, placed[i].newest}
	}
	return s
}

// cut makes a span start at the address.
func (s spans) cut(at common.Address) spans {
	if i := s.find(at); s[i].first != at {
		return slices.Insert(s, i+1, span{at, s[i].newest})
	}
	return s
}

func (s spans) find(address common.Address) int {
	return sort.Search(len(s)-1, func(i int) bool { return s[i+1].first.Cmp(address) > 0 })
}

func (s spans) within(r entry.Range) spans { return s[s.find(r.First) : s.find(r.Last)+1] }

// GroupOf returns the group that hosts the address.
func (m *Map) GroupOf(address common.Address) entry.Group {
	g, _ := m.At(address, entry.Forever)
	return g
}

// At returns the group that hosted the address at a position, and where it was placed there: 0 if by its hash.
func (m *Map) At(address common.Address, p entry.Position) (g entry.Group, since entry.Position) {
	index := ByHash(address, m.groups)
	history := m.spansOf(index)
	for t := history[history.find(address)].newest; t != nil; t = t.before {
		if t.since <= p {
			return t.group, t.since
		}
	}
	return index, 0
}

func (m *Map) spansOf(index entry.Group) spans {
	if len(m.shares) > 0 {
		if own := m.shares[index]; own != nil {
			return own
		}
	}
	return m.common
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
	for index := range entry.Group(m.groups) {
		if !r.Overlaps(m.whole(index)) {
			continue
		}
		history := m.spansOf(index)
		if r.Share.IsSet() { // common would bring in the groups of other shares' contracts
			history = m.historyOf(index)
		}
		for _, s := range history.within(r) {
			g := index
			if s.newest != nil {
				g = s.newest.group
			}
			if i, found := slices.BinarySearch(groups, g); !found {
				groups = slices.Insert(groups, i, g)
			}
		}
	}
	return groups
}

// after returns the next address. The highest wraps to zero.
func after(address common.Address) common.Address {
	number := new(uint256.Int).SetBytes20(address[:])
	return number.AddUint64(number, 1).Bytes20()
}

func before(address common.Address) common.Address {
	number := new(uint256.Int).SetBytes20(address[:])
	return number.SubUint64(number, 1).Bytes20()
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
