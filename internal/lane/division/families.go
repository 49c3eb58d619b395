package division

import (
	"bytes"
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"weft.dev/weft/internal/model/protocol"
)

const (
	// A call meets another family's if that has written one of its keys within the last meetWithin calls.
	// A family is linked to the busier one that it meets most, if one in meetShare of its calls do that. It is linked to
	// each such family once it has had manyMeetings with that. So a rare call that uses two protocols does not join them.
	// But one whose write meets manyReaders calls of each does, as a price's report may.
	manyReaders  = 3
	meetWithin   = 4096
	meetShare    = 8
	manyMeetings = 128
	// Calls, loads and meetings count for fading as much after each plan, until they are forgotten.
	fading, forgotten = 7.0 / 8, 1.0 / 16
	// A sender waits for the log each time that its nonces change seats. So those of a sender meet too, if it changes families more than mostChanges times between two plans.
	// A sender with more than busyCalls, which is about a thousand a second, can spare no wait. Each of its changes links the two families.
	mostChanges, busyCalls = 16, 320
	// A contract counts as loose for loosePlans after any lane has said so. A lane that has just been given a share has yet to learn that.
	loosePlans = 40
	// A family becomes light once under one in lightShare of its calls are not, and stays so until twice as many are not.
	lightShare = 8

	recentPlaces = 1 << 15
)

// families is what the censuses have shown: how busy each family is, and which of them meet.
type families struct {
	byNumber []*family // some are nil
	byID     map[protocol.Family]*family
	meetings map[link]float64
	loose    map[uint32]uint32 // the plan in which a lane last said so
	writers  [recentPlaces]recent
	senders  [recentPlaces]recent
	ties     ties

	calls, plans uint32
	random       *rand.Rand
}

type family struct {
	id     protocol.Family
	number uint8
	// These fade. calls leaves out the light ones.
	calls, light, load float64

	share protocol.LaneShare // in the plan at hand
	// After a move it stays until that plan, but for joining its clan. It stays longer after each of its moves.
	staysUntil, moves uint32
}

// A link is two families' numbers, the lower first.
type link [2]uint8

func linkOf(a, b uint8) link { return link{min(a, b), max(a, b)} }

// A recent is the last writer of a key, or the last call of a sender. Those that share a place push each other out.
type recent struct {
	check  uint32
	at     uint32 // families.calls for a key, and families.plans for a sender
	family uint8  // one more than its number, or 0
	// lastOfAny is like family, for a sender, but counts light calls too.
	lastOfAny uint8
	// These count a sender's calls, which halve with each plan, and its changes of family in that plan.
	calls, changes uint16
}

// A clan is families that are linked or tied, directly or through others.
type clan struct {
	families []*family // the busiest first
	load     float64
}

func newFamilies(now time.Duration) *families {
	return &families{
		ties: ties{changes: map[link]float64{}, tiedAt: map[link]uint32{}, since: now},
		byID: map[protocol.Family]*family{}, meetings: map[link]float64{}, loose: map[uint32]uint32{}, random: rand.New(rand.NewPCG(0, 0)),
	}
}

// open returns nil if there are too many.
func (all *families) open(id protocol.Family) *family {
	f := all.byID[id]
	if f != nil || len(all.byID) == protocol.MostFamilies {
		return f
	}
	number := slices.Index(all.byNumber, nil)
	if number < 0 {
		number, all.byNumber = len(all.byNumber), append(all.byNumber, nil)
	}
	f = &family{id: id, number: uint8(number)}
	all.byNumber[number], all.byID[id] = f, f
	return f
}

// hear empties censuses of about the same time, one of each node. It takes their calls as if those had come
// evenly mixed. One node's after another's, families in different nodes would hardly ever meet.
func (all *families) hear(censuses []*protocol.Census) {
	most := 0
	for _, census := range censuses {
		most = max(most, len(census.Calls))
		for _, contract := range census.Loose {
			all.loose[contract] = all.plans
		}
	}
	for left := most; left > 0; left-- {
		for _, census := range censuses {
			if n := len(census.Calls); n > 0 && all.random.IntN(left) < n {
				keys := min(int(census.Calls[0].Keys), len(census.Keys))
				all.note(census.Calls[0], census.Keys[:keys])
				census.Calls, census.Keys = census.Calls[1:], census.Keys[keys:]
			}
		}
	}
}

func (all *families) note(call protocol.Call, keys []uint64) {
	f := all.open(call.Family)
	if f == nil {
		return
	}
	all.calls++
	sender := &all.senders[call.Sender%recentPlaces]
	if sender.check != call.Sender {
		*sender = recent{check: call.Sender}
	}
	if sender.at != all.plans {
		sender.at, sender.calls, sender.changes = all.plans, sender.calls>>(all.plans-sender.at), 0
	}
	sender.calls++
	all.ties.note(f, sender, float64(call.Load), call.IsEarly)
	if f.load += float64(call.Load); call.IsLight {
		f.light++
		return
	}
	f.calls++
	if !f.share.IsLight {
		all.noteSender(f, sender)
	}
	all.noteKeys(f, keys)
}

func (all *families) noteSender(f *family, sender *recent) {
	if sender.family != 0 && sender.family != f.number+1 {
		switch l := linkOf(f.number, sender.family-1); {
		case sender.calls > busyCalls:
			all.meetings[l] = max(all.meetings[l], f.calls, meetShare*manyMeetings)
		case sender.changes >= mostChanges:
			all.meetings[l] += meetShare
		}
		sender.changes++
	}
	sender.family = f.number + 1
}

func (all *families) noteKeys(f *family, keys []uint64) {
	met := f.number + 1
	for _, k := range keys {
		k := key(k)
		last := &all.writers[k.hash()%recentPlaces]
		isOthers := last.check == k.hash() && last.family != f.number+1 && last.family != met && last.family != 0
		if isOthers && all.calls-last.at < meetWithin && !all.isLoose(k.contract()) {
			met = last.family
			all.meetings[linkOf(f.number, met-1)]++
		}
		if k.isWritten() {
			*last = recent{check: k.hash(), at: all.calls, family: f.number + 1}
		}
	}
}

func (all *families) isLoose(contract uint32) bool {
	_, isLoose := all.loose[contract]
	return isLoose
}

func (f *family) allCalls() float64 { return f.calls + f.light }

func (f *family) isLight() bool {
	if f.share.IsLight {
		return lightShare*f.calls < 2*f.allCalls()
	}
	return lightShare*f.calls < f.allCalls()
}

// fade ends a plan.
func (all *families) fade() {
	all.plans++
	maps.DeleteFunc(all.loose, func(_, at uint32) bool { return all.plans-at > loosePlans })
	for _, f := range all.byID {
		if f.calls, f.light, f.load = fading*f.calls, fading*f.light, fading*f.load; f.allCalls() < forgotten {
			delete(all.byID, f.id)
			all.byNumber[f.number] = nil
		}
	}
}

// links returns those that the meetings so far call for, and lets the meetings fade.
func (all *families) links() (links []link) {
	var best [protocol.MostFamilies]struct {
		link
		meetings float64
	}
	for _, l := range slices.SortedFunc(maps.Keys(all.meetings), func(a, b link) int { return bytes.Compare(a[:], b[:]) }) {
		rarer, other, meetings := all.byNumber[l[0]], all.byNumber[l[1]], all.meetings[l]
		if all.meetings[l] *= fading; meetings < forgotten || rarer == nil || other == nil {
			delete(all.meetings, l)
			continue
		}
		if other.calls < rarer.calls {
			rarer = other
		}
		if meetShare*meetings < rarer.calls { // as when two protocols have the same users
			continue
		}
		if b := &best[rarer.number]; meetings > b.meetings {
			b.link, b.meetings = l, meetings
		}
		if meetings >= min(manyMeetings, manyReaders*rarer.calls) {
			links = append(links, l)
		}
	}
	for _, b := range best {
		if b.meetings > 0 {
			links = append(links, b.link)
		}
	}
	return links
}

// clans returns them with the busiest first.
func (all *families) clans() (clans []*clan) {
	var parents [protocol.MostFamilies]uint8 // one more than a number, or 0 for a root
	root := func(n uint8) uint8 {
		for parents[n] != 0 {
			n = parents[n] - 1
		}
		return n
	}
	for _, l := range append(all.links(), all.ties.links()...) {
		if a, b := root(l[0]), root(l[1]); a != b {
			parents[max(a, b)] = min(a, b) + 1
		}
	}
	known := slices.DeleteFunc(slices.Clone(all.byNumber), func(f *family) bool { return f == nil })
	slices.SortStableFunc(known, func(a, b *family) int { return cmp.Compare(b.load, a.load) })
	var byRoot [protocol.MostFamilies]*clan
	for _, f := range known {
		c := &byRoot[root(f.number)]
		if *c == nil {
			*c = new(clan)
			clans = append(clans, *c)
		}
		(*c).families, (*c).load = append((*c).families, f), (*c).load+f.load
	}
	slices.SortStableFunc(clans, func(a, b *clan) int { return cmp.Compare(b.load, a.load) })
	return clans
}
