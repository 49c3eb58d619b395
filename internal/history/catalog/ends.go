package catalog

import (
	"context"
	"fmt"
	"strings"

	"weft.dev/weft/internal/history/objects"
	"weft.dev/weft/internal/history/segment"
)

// EndsDirectory has an empty object for each of a store's Ends.
const EndsDirectory = "ends"

const endFormat = EndsDirectory + "/%016x-%012d"

// Ends has the last block of each log that a recovery has ended. The next log uses the later numbers again, for other blocks.
// So an object of an ended log that reaches beyond its end is no part of history, whenever and however it got into the store.
type Ends map[uint64]uint64

// Keeps reports whether an object is part of history.
func (e Ends) Keeps(ref segment.Ref) bool {
	last, ended := e[ref.Log]
	return !ended || ref.LastBlock <= last
}

// ReadEnds returns a store's.
func ReadEnds(ctx context.Context, store objects.Store) (Ends, error) {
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
		if other, twice := ends[log]; !twice || block < other {
			ends[log] = block
		}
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
