package backup

import (
	"context"
	"fmt"
	"slices"

	"weft.dev/weft/internal/history"
	"weft.dev/weft/internal/model/cluster"
)

// checkOwnFile asks if the cluster file may be that of another network with the same genesis. No such file names its log.
// But two networks can't listen at one address, so one node that the backup or a survivor knows at the file's address confirms it.
func (r *recovery) checkOwnFile(ctx context.Context) error {
	if r.SameNetwork {
		return nil
	}
	given := r.givenNodes
	if given == nil {
		given = r.Cluster.Nodes
	}
	var contradicting any // the last that knows nodes, and none of the file's
	confirms := func(source any, known []cluster.Node) bool {
		if len(known) > 0 {
			contradicting = source
		}
		return slices.ContainsFunc(known, func(k cluster.Node) bool {
			return slices.ContainsFunc(given, func(n cluster.Node) bool { return n.Addr == k.Addr })
		})
	}
	var saved cluster.File
	if r.root().in(cluster.FileName).readEither(func(f folder) error { return f.readJSON(&saved) }) == nil && confirms(r.Dir, saved.Nodes) {
		return nil
	}
	for _, survivor := range r.Logs {
		folders, _ := nodeFolders(folder{survivor.FS, survivor.Dir}) // the recovery has reported that
		for _, f := range folders {
			if roster := r.configOf(f).Folder().Roster(); roster != nil && confirms(f.path, roster.Nodes) {
				return nil
			}
		}
	}
	for _, store := range r.stores {
		writers, err := history.Writers(ctx, store)
		if err != nil {
			return fmt.Errorf("history's store, %v: %w", store, err)
		}
		if slices.ContainsFunc(given, func(n cluster.Node) bool { return slices.Contains(writers, history.WriterMark(n)) }) {
			return nil
		} else if len(writers) > 0 {
			contradicting = store
		}
	}
	if contradicting != nil {
		return askSameNetwork(contradicting)
	}
	return nil
}
