package catalog

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"weft.dev/weft/internal/history/objects"
	"weft.dev/weft/internal/history/segment"
)

// EndsDirectory has an empty object for each of a store's Ends.
const EndsDirectory = "ends"

// LabelsDirectory has one empty object, whose name says which log the store holds.
const LabelsDirectory = "network"

const endFormat = EndsDirectory + "/%016x-%012d"

// Ends has the last block of each log that a recovery has ended. The next log uses the later numbers again, for other blocks.
// So an object of an ended log that reaches beyond its end is no part of history, whenever and however it got into the store.
type Ends map[uint64]uint64

// Keeps reports whether an object is part of history.
func (e Ends) Keeps(ref segment.Ref) bool {
	last, ended := e[ref.Log]
	return !ended || ref.LastBlock <= last
}

// Implied returns ends for the other logs that some segments are of, and that these ends don't name:
// the store has lost their ends, or they come from another recovery of the same backup.
// The logs of one past follow each other. So such a log ends before the first segment, of the own log or a named one, that reaches its beginning.
func (e Ends) Implied(refs []segment.Ref, own uint64) Ends {
	isUnnamed := func(ref segment.Ref) bool {
		_, named := e[ref.Log]
		return !named && ref.Log != own
	}
	begins, implied := map[uint64]uint64{}, Ends{}
	for _, ref := range refs {
		if first, seen := begins[ref.Log]; ref.Level == 0 && isUnnamed(ref) && (!seen || ref.FirstBlock < first) {
			begins[ref.Log] = ref.FirstBlock
		}
	}
	for log, first := range begins {
		for _, ref := range refs {
			last, seen := implied[log]
			if ref.Level == 0 && !isUnnamed(ref) && e.Keeps(ref) && ref.LastBlock >= first && (!seen || ref.FirstBlock <= last) {
				implied[log] = ref.FirstBlock - 1
			}
		}
	}
	return implied
}

// impliedEnds returns those that all of a store's segments imply.
func impliedEnds(ctx context.Context, store objects.Store, refs []segment.Ref) (Ends, error) {
	if !slices.ContainsFunc(refs, func(ref segment.Ref) bool { return ref.Log != refs[0].Log }) {
		return nil, nil
	}
	logs, err := ReadLabels(ctx, store)
	if err != nil || len(logs) != 1 { // no node uses such a store
		return nil, err
	}
	// Of two ends one is another recovery's. No unnamed log may take the place of the blocks between them.
	latest, err := readEnds(ctx, store, func(a, b uint64) uint64 { return max(a, b) })
	return latest.Implied(refs, logs[0]), err
}

// ReadLabels returns the logs that a store is marked with.
func ReadLabels(ctx context.Context, store objects.Store) ([]uint64, error) {
	found, err := store.List(ctx, LabelsDirectory, "")
	if err != nil {
		return nil, err
	}
	logs := make([]uint64, len(found))
	for i, object := range found {
		if _, err := fmt.Sscanf(object.Name, LabelsDirectory+"/%x", &logs[i]); err != nil {
			return nil, fmt.Errorf("%s names no log", object.Name)
		}
	}
	return logs, nil
}

// ReadEnds returns a store's.
func ReadEnds(ctx context.Context, store objects.Store) (Ends, error) {
	return readEnds(ctx, store, func(a, b uint64) uint64 { return min(a, b) })
}

func readEnds(ctx context.Context, store objects.Store, choose func(a, b uint64) uint64) (Ends, error) {
	listed, err := store.List(ctx, EndsDirectory, "")
	if err != nil {
		return nil, err
	}
	ends := Ends{}
	for _, object := range listed {
		var log, block uint64
		if _, err := fmt.Sscanf(object.Name, EndsDirectory+"/%x-%d", &log, &block); err != nil {
			return nil, fmt.Errorf("%s names no end of a log", object.Name)
		}
		if other, twice := ends[log]; twice {
			block = choose(block, other)
		}
		ends[log] = block
	}
	return ends, nil
}

// AddTo gives a store these ends, besides those that it has.
func (e Ends) AddTo(ctx context.Context, store objects.Store) error {
	for log, block := range e {
		if err := store.Put(ctx, fmt.Sprintf(endFormat, log, block), strings.NewReader(""), 0); err != nil {
			return err
		}
	}
	return nil
}

// Replace gives a store these ends and no others. Nobody may use the store meanwhile.
func (e Ends) Replace(ctx context.Context, store objects.Store) error {
	if err := e.AddTo(ctx, store); err != nil {
		return err
	}
	wanted := map[string]bool{}
	for log, block := range e {
		wanted[fmt.Sprintf(endFormat, log, block)] = true
	}
	listed, err := store.List(ctx, EndsDirectory, "")
	for i := 0; i < len(listed) && err == nil; i++ {
		if !wanted[listed[i].Name] {
			err = store.Delete(ctx, listed[i].Name)
		}
	}
	return err
}
