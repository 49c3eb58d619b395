package history

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"weft.dev/weft/internal/history/objects"
	"weft.dev/weft/internal/history/segment"
)

const (
	// LabelsDirectory has one empty object, whose name says which log the store holds.
	LabelsDirectory = objects.Labels
	// EndedDirectory has an empty object for each log that must not have the store's label again. Nothing else depends on those.
	EndedDirectory = "ended"
	// GenesisDirectory has an empty object that is named by the cluster file's GenesisHash. No segment shows that, so only a recovery without any node's folder reads it.
	GenesisDirectory = "genesis"
)

func labelOf(log uint64) string { return fmt.Sprintf("%s/%016x", LabelsDirectory, log) }

func endedMark(log uint64) string { return fmt.Sprintf("%s/%016x", EndedDirectory, log) }

// AddLabel marks a store as holding a log. History nodes use only a store whose one label names their own log.
func AddLabel(ctx context.Context, store objects.Store, log uint64) error {
	return store.Put(ctx, labelOf(log), strings.NewReader(""), 0)
}

// Labels returns the logs that a store is marked with.
func Labels(ctx context.Context, store objects.Store) ([]uint64, error) {
	found, err := store.List(ctx, LabelsDirectory, "")
	if err != nil {
		return nil, err
	}
	// A hidden file is some tool's, such as the ".keep" that preserves a folder.
	found = slices.DeleteFunc(found, func(o objects.Object) bool { return strings.HasPrefix(o.Name, LabelsDirectory+"/.") })
	logs := make([]uint64, len(found))
	for i, object := range found {
		if _, err := fmt.Sscanf(object.Name, LabelsDirectory+"/%x", &logs[i]); err != nil {
			return nil, fmt.Errorf("%s names no log", object.Name)
		}
	}
	return logs, nil
}

// MarkEnded keeps a log's nodes from taking a store back, should that lose its label.
func MarkEnded(ctx context.Context, store objects.Store, log uint64) error {
	return store.Put(ctx, endedMark(log), strings.NewReader(""), 0)
}

// IsEnded reports whether a store has that mark.
func IsEnded(ctx context.Context, store objects.Store, log uint64) (bool, error) {
	marks, err := store.List(ctx, EndedDirectory, "")
	return slices.ContainsFunc(marks, func(mark objects.Object) bool { return mark.Name == endedMark(log) }), err
}

// Geneses returns the hashes that history nodes have marked a store with. Only earlier releases' stores have none.
func Geneses(ctx context.Context, store objects.Store) (hashes []string, _ error) {
	marks, err := store.List(ctx, GenesisDirectory, "")
	for _, mark := range marks {
		if hash := strings.TrimPrefix(mark.Name, GenesisDirectory+"/"); !strings.HasPrefix(hash, ".") { // as in Labels
			hashes = append(hashes, hash)
		}
	}
	return hashes, err
}

func markGenesis(ctx context.Context, store objects.Store, hash string) error {
	if marked, err := Geneses(ctx, store); err != nil || slices.Contains(marked, hash) {
		return err
	}
	return store.Put(ctx, GenesisDirectory+"/"+hash, strings.NewReader(""), 0)
}

// holdsLog reports whether a store's objects say what its label would: some are of the log, and no recovery has ended that.
func holdsLog(ctx context.Context, store objects.Store, log uint64) bool {
	if ended, err := IsEnded(ctx, store, log); ended || err != nil {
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
