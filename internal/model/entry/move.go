package entry

import (
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/compat"
)

//msgp:tuple Share Move Placement

// A Range is the addresses from First to Last, both included. If it names a share, it has only the addresses of that share.
type Range struct {
	First, Last common.Address
	Share       Share
}

// A Share is the addresses that their hashes gave to one group when the network began. The zero value is all addresses.
type Share struct {
	Index Group
	Of    uint16 // the groups that the network began with
}

// ShareOf returns an address's share.
func ShareOf(address common.Address, groups int) Share {
	return Share{Group(xxhash.Sum64(address[:]) % uint64(groups)), uint16(groups)}
}

// IsSet is false for the zero value.
func (s Share) IsSet() bool { return s.Of != 0 }

// Contains reports whether the address is in the range.
func (r Range) Contains(a common.Address) bool {
	return r.First.Cmp(a) <= 0 && !r.EndsBefore(a) && (!r.Share.IsSet() || r.Share == ShareOf(a, int(r.Share.Of)))
}

// EndsBefore reports whether a scan in the order of addresses has left the range.
func (r Range) EndsBefore(a common.Address) bool { return r.Last.Cmp(a) < 0 }

// Within returns the part of the range that lies between another's ends, if there is any.
func (r Range) Within(other Range) (_ Range, found bool) {
	if r.First.Cmp(other.First) < 0 {
		r.First = other.First
	}
	if other.EndsBefore(r.Last) {
		r.Last = other.Last
	}
	return r, !r.EndsBefore(r.First)
}

// Overlaps reports whether an address may be in both ranges.
func (r Range) Overlaps(other Range) bool {
	both, found := r.Within(other)
	if found && both.First == both.Last {
		return r.Contains(both.First) && other.Contains(both.First)
	}
	return found && (r.Share == other.Share || !r.Share.IsSet() || !other.Share.IsSet())
}

func (r Range) String() string {
	switch {
	case r.First == r.Last:
		return r.First.Hex()
	case r.Share.IsSet():
		return fmt.Sprintf("share %d of %#x..%#x", r.Share.Index, r.First, r.Last)
	}
	return r.First.Hex() + ".." + r.Last.Hex()
}

// A Placement says that a group hosts a range from a position on.
type Placement struct {
	Range Range
	Group Group
	Since Position
}

// A Step is an entry's part in a move.
//
// State moves through the log, so a move needs no recovery of its own. From
// Begin to Switch the old groups still host the range, while the new one builds
// a copy from two kinds of entry: transactions that write there, and Copy steps.
// It applies both in log order, so the copy is exact at the Switch.
type Step uint8

const (
	Begin Step = iota + 1
	// Mirror marks a transaction that may write in the range: the new group takes part, and keeps those writes.
	Mirror
	// Copy claims some keys of the range, and the new group keeps their values.
	Copy
	// Switch makes the new group the range's host.
	Switch
	// Drop has its participant set some keys to zero that it does not host.
	Drop
	// End says that only its hosts have any of the range's state.
	End
)

// A Move says what an entry does towards moving a range to a group.
type Move struct {
	Range Range
	To    Group
	Step  Step
	Keys  []Key // to Drop
	// Owners has, for each claim of a Copy, the key's owner at some time since Begin.
	// That is still its owner unless the key has been cleared since, which the new group has then mirrored.
	Owners []uint16
}

// IsStep reports whether the entry holds no transaction, but only a step of a
// move. Such an entry is void, which hides it from clients.
func (e *Entry) IsStep() bool { return len(e.Moves) > 0 && e.Moves[0].Step != Mirror }

// Placement returns what the entry changes in the placement, if anything.
func (e *Entry) Placement() (Placement, bool) {
	if len(e.Moves) == 0 || e.Moves[0].Step != Switch {
		return Placement{}, false
	}
	return Placement{e.Moves[0].Range, e.Moves[0].To, e.Position}, true
}

// Owner returns who owns the keys that the entry fills.
func (e *Entry) Owner() uint16 {
	if e.Rules == compat.Version1 {
		return NoPayer
	}
	return e.Payer
}

// Keep returns what group g stores of the entry's outcome: its own part, and the values that a move
// gives to keys that it does not host, with their owners. Those changes have no Before.
func (e *Entry) Keep(o *Outcome, g Group) (kept *Outcome, moved []Change, owners []uint16) {
	kept = o.Keep(g)
	for _, m := range e.Moves {
		for _, k := range m.Keys {
			moved, owners = append(moved, Change{Key: k, Group: g}), append(owners, NoPayer)
		}
		if m.To != g {
			continue
		}
		for i, c := range o.Changes {
			if c.Group == g || !m.Range.Contains(c.Key.Address) || m.Step != Copy && c.Before == c.After {
				continue
			}
			owner := UnknownOwner
			if m.Step == Copy { // it is void, so it has a change for each claim
				owner = OwnerAt(m.Owners, i)
			} else if c.Before == (common.Hash{}) {
				owner = e.Owner()
			}
			moved, owners = append(moved, Change{Key: c.Key, Group: g, After: c.After}), append(owners, owner)
		}
	}
	if slices.ContainsFunc(moved, func(c Change) bool { return c.Key.Kind == Code }) {
		kept.Code = o.Code
	}
	return kept, moved, owners
}
