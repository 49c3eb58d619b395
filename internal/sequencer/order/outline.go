package order

import (
	"slices"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/placement"
)

// An outline is all that the rules need of an ordinary attempt's claims, in about a quarter of the memory.
// The claims were decoded on another core, and the rules would spend much of their time waiting for them.
type outline struct {
	mutable      []mutableClaim
	hashes       []uint64      // of their keys. The low bits, which no generation uses, are the claim's index: see claimIndex
	old          []slot        // their keys' slots in the old generation, or zeros
	groups       []entry.Group // of each claim
	participants []entry.Group // the groups of the claims that write or emit logs, each once
	oldest       entry.Position
	mayCreate    bool // a claim allows a contract to be created
}

// A mutableClaim is a claim whose key may have a writer, or gets one. It fills one cache line.
type mutableClaim struct {
	key   entry.Key
	write bool
	group entry.Group
	asOf  entry.Position
}

// claimIndex returns the index among all the claims of an element of mutable.
func (o *outline) claimIndex(i int) uint32 { return uint32(o.hashes[i]) }

// A View is the immutable part of a machine that outlines depend on. It changes about once in two seconds.
type View struct {
	placement *placement.Map
	old       *generation
}

// GenesisView is for records that are prepared before there is a machine.
func GenesisView(groups int) View { return View{placement.New(groups), new(generation)} }

// View returns the machine's, for Record.Prepare.
func (m *Machine) View() View { return View{m.placement, m.writers.old} }

// An outliner has the memory of a record's outlines, so that they lie in the order in which the rules read them.
type outliner struct {
	mutable []mutableClaim
	hashes  []uint64
	old     []slot
	groups  []entry.Group
}

func (l *outliner) reset() { *l = outliner{l.mutable[:0], l.hashes[:0], l.old[:0], l.groups[:0]} }

// outlineOf is for the few outlines that the rules make themselves.
func outlineOf(claims entry.Claims, v View) outline {
	var l outliner
	outlines := []outline{l.begin(claims, v.placement)}
	l.finish(outlines, *v.old)
	return outlines[0]
}

// finish looks up the keys of all the outlines that have been begun.
func (l *outliner) finish(outlines []outline, old generation) {
	old.Touch(l.hashes)
	for i := range l.mutable {
		var found slot
		if s := old.Find(l.hashes[i], &l.mutable[i].key); s != nil {
			found = *s
		}
		l.old = append(l.old, found)
	}
	rest := l.old
	for i := range outlines {
		outlines[i].old = next(&rest, len(outlines[i].mutable))
	}
}

// touch loads the mutable claims, with many cache misses under way at once.
func (l *outliner) touch() (sum entry.Position) {
	for i := range l.mutable {
		sum += l.mutable[i].asOf + entry.Position(l.old[i].heat)
	}
	return sum
}

func (l *outliner) begin(claims entry.Claims, p *placement.Map) outline {
	o, firstMutable, firstGroup := outline{oldest: entry.Forever}, len(l.mutable), len(l.groups)
	var group entry.Group
	for i := range claims {
		c := &claims[i]
		if i == 0 || c.Address != claims[i-1].Address {
			group = p.GroupOf(c.Address)
		}
		l.groups = append(l.groups, group)
		if c.Write || c.AsOf != entry.Forever {
			l.mutable, l.hashes = append(l.mutable, mutableClaim{c.Key, c.Write, group, c.AsOf}), append(l.hashes, hashOf(&c.Key)>>32<<32|uint64(i))
			o.oldest, o.mayCreate = min(o.oldest, c.AsOf), o.mayCreate || c.MayCreate()
		}
	}
	o.mutable, o.hashes, o.groups = l.mutable[firstMutable:], l.hashes[firstMutable:], l.groups[firstGroup:]
	firstParticipant := len(l.groups)
	for i, group := range o.groups {
		if c := &claims[i]; (c.Write || c.Kind == entry.Logs) && !slices.Contains(l.groups[firstParticipant:], group) {
			l.groups = append(l.groups, group)
		}
	}
	o.participants = slices.Clip(l.groups[firstParticipant:])
	return o
}
