package history

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strings"

	"weft.dev/weft/internal/history/catalog"
	"weft.dev/weft/internal/history/segment"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/platform/naming"
	"weft.dev/weft/internal/platform/objects"
)

const (
	// LabelsDirectory has one empty object, whose name says which log the store holds.
	LabelsDirectory = objects.Labels
	// EndedDirectory has an empty object for each log that must not have the store's label again. Nothing else depends on those.
	EndedDirectory = "ended"
	// GenesisDirectory has an empty object that is named by the cluster file's GenesisHash. No segment shows that, so only a recovery without any node's folder reads it.
	GenesisDirectory = "genesis"
	// WritersDirectory has an empty object for each history node that has used the store. It tells a recovery whose cluster file it was given.
	WritersDirectory = "writers"
)

const labelFormat = LabelsDirectory + "/%016x"

func labelOf(log uint64) string { return fmt.Sprintf(labelFormat, log) }

func endedMark(log uint64) string { return fmt.Sprintf("%s/%016x", EndedDirectory, log) }

// AddLabel marks a store as holding a log. History nodes use only a store whose one label names their own log.
func AddLabel(ctx context.Context, store objects.Store, log uint64) error {
	return store.Put(ctx, labelOf(log), strings.NewReader(""), 0)
}

// Labels returns the logs that a store is marked with. It passes over a backup's labels, and over hidden files such as the ".keep" that
// preserves a folder. Any other name is an error unless the store has a label too, since it may be all that is left of one.
func Labels(ctx context.Context, store objects.Store) (logs []uint64, _ error) {
	found, err := store.List(ctx, LabelsDirectory, "")
	if err != nil {
		return nil, err
	}
	var unknown string
	for _, object := range found {
		var number uint64
		switch {
		case naming.Scan(object.Name, labelFormat, &number):
			logs = append(logs, number)
		case naming.Scan(object.Name, objects.UploadsLabelFormat, &number), strings.HasPrefix(object.Name, LabelsDirectory+"/."):
		default:
			unknown = object.Name
		}
	}
	if logs == nil && unknown != "" {
		return nil, fmt.Errorf("%s names no log", unknown)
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
func Geneses(ctx context.Context, store objects.Store) ([]string, error) {
	return marksIn(ctx, store, GenesisDirectory)
}

// Writers returns the WriterMark of each history node that has used a store, unless an earlier release ran it.
func Writers(ctx context.Context, store objects.Store) ([]string, error) {
	return marksIn(ctx, store, WritersDirectory)
}

// WriterMark stands for a node's address in an object's name.
func WriterMark(n cluster.Node) string { return fmt.Sprintf("%.8x", sha256.Sum256([]byte(n.Addr))) }

func marksIn(ctx context.Context, store objects.Store, directory string) (names []string, _ error) {
	marks, err := store.List(ctx, directory, "")
	for _, mark := range marks {
		if hash := new([]byte); naming.Scan(mark.Name, directory+"/%x", hash) {
			names = append(names, hex.EncodeToString(*hash))
		}
	}
	return names, err
}

// markNetwork notes the genesis and the node in a store.
func markNetwork(ctx context.Context, store objects.Store, file *cluster.File, self cluster.Node) error {
	for _, mark := range [][2]string{{WritersDirectory, WriterMark(self)}, {GenesisDirectory, file.GenesisHash()}} {
		marked, err := marksIn(ctx, store, mark[0])
		if err == nil && !slices.Contains(marked, mark[1]) {
			err = store.Put(ctx, mark[0]+"/"+mark[1], strings.NewReader(""), 0)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// HoldsLog reports whether a store's objects say what its label would: some are of the log or its past, and no recovery has ended that.
func HoldsLog(ctx context.Context, store objects.Store, l catalog.Lineage) bool {
	if ended, err := IsEnded(ctx, store, l.Log); ended || err != nil {
		return false
	}
	return slices.ContainsFunc([]string{segment.Indexes, segment.Segments}, func(directory string) bool { // indexes are far fewer
		listed, _ := store.List(ctx, directory, "") // the next check tries again
		return slices.ContainsFunc(listed, func(object objects.Object) bool {
			ref, ok := segment.ParseRef(object.Name, object.Bytes)
			return ok && l.Has(ref)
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
