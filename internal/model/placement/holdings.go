package placement

import (
	"maps"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/entry"
)

// rangeOf returns the addresses of a span that are in a share.
func (s spans) rangeOf(i int, share entry.Share) entry.Range {
	r := entry.Range{First: s[i].first, Last: common.MaxAddress, Share: share}
	if i+1 < len(s) {
		r.Last = before(s[i+1].first)
	}
	return r
}

// pieces yields each share's spans that are not empty, with their histories.
func (m *Map) pieces(yield func(entry.Range, *tenure) bool) {
	for index := range entry.Group(m.groups) {
		history := m.shares[index]
		if history == nil {
			history = m.historyOf(index) // unlike common, that is not cut at other shares' contracts
		}
		for i, s := range history {
			r := history.rangeOf(i, m.whole(index).Share)
			if !IsEmpty(r) && !yield(r, s.newest) {
				return
			}
		}
	}
}

// IsEmpty reports whether no address of a range is in its share. A range of billions has some of every share.
func IsEmpty(r entry.Range) bool {
	if widthOf(r) > 1<<32 {
		return false
	}
	_, found := firstOf(r)
	return !found
}

// firstOf tries about as many addresses as there are shares.
func firstOf(r entry.Range) (_ common.Address, found bool) {
	for address := r.First; ; address = after(address) {
		if r.Contains(address) || address == r.Last {
			return address, r.Contains(address)
		}
	}
}

// Holdings returns ranges that together have all that a group hosts. Those that name no share are pinned: the operator has placed them there.
func (m *Map) Holdings(g entry.Group) (holdings []entry.Range) {
	for r, t := range m.pieces {
		if t == nil && r.Share.Index == g || t != nil && t.group == g && !t.pinned {
			holdings = append(holdings, r)
		}
	}
	for i, s := range m.common {
		if s.newest != nil && s.newest.group == g {
			holdings = append(holdings, m.common.rangeOf(i, entry.Share{}))
		}
	}
	return holdings
}

// WouldUnpin reports whether a range names a share, and has pinned addresses. The log moves no such range, which Holdings relies on.
func (m *Map) WouldUnpin(r entry.Range) bool {
	return r.Share.IsSet() && slices.ContainsFunc(m.historyOf(r.Share.Index).within(r), func(s span) bool { return s.newest != nil && s.newest.pinned })
}

// HostedUntil returns the first position from which a group has hosted nothing: 0 if it never has, and entry.Forever if it still does.
func (m *Map) HostedUntil(g entry.Group) entry.Position { return m.tenures()[g] }

// Groups returns, in order, those that have ever hosted anything.
func (m *Map) Groups() []entry.Group { return slices.Sorted(maps.Keys(m.tenures())) }

func (m *Map) findTenures() map[entry.Group]entry.Position {
	until := map[entry.Group]entry.Position{}
	for r, t := range m.pieces {
		end := entry.Forever
		for ; t != nil; t, end = t.before, t.since {
			until[t.group] = max(until[t.group], end)
		}
		until[r.Share.Index] = max(until[r.Share.Index], end)
	}
	return until
}

// Samples returns one address of each group that hosts any. They must not be changed.
func (m *Map) Samples() []common.Address { return m.samples() }

func (m *Map) findSamples() (addresses []common.Address) {
	seen := map[entry.Group]bool{}
	for r, t := range m.pieces {
		g := r.Share.Index
		if t != nil {
			g = t.group
		}
		if !seen[g] {
			address, _ := firstOf(r)
			seen[g], addresses = true, append(addresses, address)
		}
	}
	return addresses
}
