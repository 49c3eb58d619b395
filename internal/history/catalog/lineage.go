package catalog

import (
	"context"
	"maps"
	"slices"

	"weft.dev/weft/internal/history/segment"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/objects"
)

// Ends has, for each log that a later one stems from, the last block that the two share.
type Ends map[uint64]uint64

// A Lineage says which objects are part of a log's history.
//
// A recovery ends a log, and names a new one that uses the later numbers again, for other blocks. So may any number of other
// recoveries of the same backup, and the objects of them all can get into one store. Each object names its log, and counts only
// if the lineage vouches for it. A lineage never changes, and never comes from a store: the log has it in its roster, and a backup in its identity.
type Lineage struct {
	Log  uint64
	Past Ends
}

// LineageOf returns that of a roster's log.
func LineageOf(r *protocol.Roster) Lineage {
	l := Lineage{Log: r.Log, Past: Ends{}}
	for _, past := range r.Past {
		l.Past[past.Log] = past.LastBlock
	}
	return l
}

// ForRoster returns the ends as a roster has them. Their order is fixed, since every sequencer must get the same seed.
func (e Ends) ForRoster() (past []protocol.PastLog) {
	for _, log := range slices.Sorted(maps.Keys(e)) {
		past = append(past, protocol.PastLog{Log: log, LastBlock: e[log]})
	}
	return past
}

// Has reports whether an object is part of the log's history.
func (l Lineage) Has(ref segment.Ref) bool {
	last, isPast := l.Past[ref.Log]
	return ref.Log == l.Log || isPast && ref.LastBlock <= last
}

// In returns a store without the segments, indexes and notes that are no part of the log's history, whenever and however they got there.
func (l Lineage) In(store objects.Store) objects.Store { return lineageStore{store, l} }

type lineageStore struct {
	objects.Store
	lineage Lineage
}

func (s lineageStore) List(ctx context.Context, directory, after string) ([]objects.Object, error) {
	listed, err := s.Store.List(ctx, directory, after)
	return slices.DeleteFunc(listed, func(object objects.Object) bool {
		if d, ok := parseDispute(object.Name); ok {
			return !s.lineage.Has(segment.Ref{Log: d.log, LastBlock: d.block})
		}
		if d, ok := parseDropNote(object.Name); ok {
			return !s.lineage.Has(segment.Ref{Log: d.log, LastBlock: d.before - 1})
		}
		ref, ok := segment.ParseRef(object.Name, object.Bytes)
		return ok && !s.lineage.Has(ref)
	}), err
}
