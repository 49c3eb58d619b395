package subscriptions

import (
	"hash/maphash"
	"slices"
	"time"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

const (
	// A log's fields are its address and up to four topics.
	maxFields = 5
	// maxKeys bounds the combinations of values that one filter is listed under.
	maxKeys = 4096
	// keyCost is about how long it takes to list a filter under one of those, and to take it off again.
	keyCost = 4 * time.Microsecond
)

// Cost returns the time that a subscription with this filter takes to begin and to end.
func Cost(filter *protocol.Filter) time.Duration {
	return time.Duration(len(listingOf(filter).keys)) * keyCost
}

// An index finds the subscriptions that an event may match, without looking at the others.
//
// A filter is listed under a hash of each combination of the values that it allows. An event is looked
// up once for each shape of filter in use, and there are only 62 shapes. So a subscription that matches
// nothing costs no time, however it is written, unless it has too many combinations to list.
type index struct {
	shapes map[shape]int // how many filters have each
	byKey  map[uint64][]listed
}

// A listed is a subscription under its nth key.
type listed struct {
	*logSubscription
	nth int
}

// A shape says which fields a filter is listed by, and how many topics it demands.
type shape struct {
	fields uint8 // a bit for each; the lowest is the address
	topics uint8
}

// A listing is a filter's place in the index.
type listing struct {
	shape shape
	keys  []uint64
	// slots says where it is in each key's list, so that to take it off needs no search. Thousands may end at once, under the hub's lock.
	slots []int32
	// exact is false if a field had to be left out, so that the index also offers events that don't match.
	exact bool
}

var (
	fieldSeeds = [maxFields]maphash.Seed{maphash.MakeSeed(), maphash.MakeSeed(), maphash.MakeSeed(), maphash.MakeSeed(), maphash.MakeSeed()}
	shapeSeed  = maphash.MakeSeed()
)

// A key is the sum of the hashes of a shape and of the value of each of its fields.
func hashShape(s shape) uint64                 { return maphash.Comparable(shapeSeed, s) }
func hashField(field int, value []byte) uint64 { return maphash.Bytes(fieldSeeds[field], value) }

func listingOf(filter *protocol.Filter) listing {
	var choices [maxFields][]uint64
	for _, address := range filter.Addresses {
		choices[0] = append(choices[0], hashField(0, address[:]))
	}
	for i, topics := range filter.Topics {
		for _, topic := range topics {
			choices[1+i] = append(choices[1+i], hashField(1+i, topic[:]))
		}
	}
	l := listing{shape: shape{topics: uint8(len(filter.Topics))}, keys: []uint64{0}, exact: true}
	for field, hashes := range choices {
		slices.Sort(hashes)
		hashes = slices.Compact(hashes) // a value that is given twice must not deliver twice
		switch {
		case len(hashes) == 0:
		case len(l.keys)*len(hashes) > maxKeys:
			l.exact = false
		default:
			l.shape.fields |= 1 << field
			l.keys = allSums(l.keys, hashes)
		}
	}
	l.keys = allSums(l.keys, []uint64{hashShape(l.shape)})
	return l
}

func allSums(as, bs []uint64) []uint64 {
	sums := make([]uint64, 0, len(as)*len(bs))
	for _, a := range as {
		for _, b := range bs {
			sums = append(sums, a+b)
		}
	}
	return sums
}

func newIndex() index {
	return index{shapes: map[shape]int{}, byKey: map[uint64][]listed{}}
}

func (x *index) add(s *logSubscription) {
	x.shapes[s.listing.shape]++
	s.listing.slots = make([]int32, len(s.listing.keys))
	for nth, key := range s.listing.keys {
		s.listing.slots[nth] = int32(len(x.byKey[key]))
		x.byKey[key] = append(x.byKey[key], listed{s, nth})
	}
}

func (x *index) remove(s *logSubscription) {
	x.shapes[s.listing.shape]--
	if x.shapes[s.listing.shape] == 0 {
		delete(x.shapes, s.listing.shape)
	}
	for nth, key := range s.listing.keys {
		list, slot := x.byKey[key], s.listing.slots[nth]
		last := len(list) - 1
		moved := list[last]
		list[slot], moved.listing.slots[moved.nth] = moved, slot
		if x.byKey[key] = slices.Delete(list, last, last+1); last == 0 {
			delete(x.byKey, key)
		}
	}
}

// appendCandidates appends every subscription whose filter matches the log, and perhaps others.
func (x *index) appendCandidates(found []*logSubscription, log *entry.Log) []*logSubscription {
	hashes := [maxFields]uint64{hashField(0, log.Address[:])}
	for i := range log.Topics {
		hashes[1+i] = hashField(1+i, log.Topics[i][:])
	}
	for s := range x.shapes {
		if int(s.topics) > len(log.Topics) {
			continue
		}
		key := hashShape(s)
		for field, hash := range hashes {
			if s.fields&(1<<field) != 0 {
				key += hash
			}
		}
		for _, l := range x.byKey[key] {
			found = append(found, l.logSubscription)
		}
	}
	return found
}
