package history

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"weft.dev/weft/internal/history/catalog"
	"weft.dev/weft/internal/history/objects"
	"weft.dev/weft/internal/history/segment"
)

func labelOf(log uint64) string { return fmt.Sprintf("%s/%016x", catalog.LabelsDirectory, log) }

// AddLabel marks a store as holding a log. History nodes use only a store whose one label names their own log.
func AddLabel(ctx context.Context, store objects.Store, log uint64) error {
	return store.Put(ctx, labelOf(log), strings.NewReader(""), 0)
}

// Labels returns the logs that a store is marked with.
func Labels(ctx context.Context, store objects.Store) ([]uint64, error) {
	return catalog.ReadLabels(ctx, store)
}

// holdsLog reports whether a store's objects say what its label would: some are of the log, and no recovery has ended that.
func holdsLog(ctx context.Context, store objects.Store, log uint64) bool {
	ends, err := catalog.ReadEnds(ctx, store)
	if _, ended := ends[log]; ended || err != nil {
		return false
	}
	return slices.ContainsFunc([]string{segment.Indexes, segment.Segments}, func(directory string) bool { // indexes are far fewer
		listed, _ := store.List(ctx, directory, "") // the next check tries again
		return slices.ContainsFunc(listed, func(object objects.Object) bool {
			ref, ok := segment.ParseRef(object.Name, object.Bytes)
			return ok && ref.Log == log
		})
	})
}

// RemoveOtherLabels leaves a store to the history nodes of one log.
func RemoveOtherLabels(ctx context.Context, store objects.Store, log uint64) error {
	logs, err := Labels(ctx, store)
	for _, other := range logs {
		if other != log {
			err = errors.Join(err, store.Delete(ctx, labelOf(other)))
		}
	}
	return err
}
