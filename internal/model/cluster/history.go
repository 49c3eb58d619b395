package cluster

import (
	"errors"
	"fmt"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"
)

// HistorySettings say where history nodes keep the past. A network without such nodes keeps only its retention.
type HistorySettings struct {
	// Store is shared by all history nodes: an s3:// address, or a folder, which may be relative
	// to the cluster file. Without one, each node keeps a copy of its own in its own folder.
	Store string `json:"store,omitempty"`
	// BacklogMiB is how much unsealed log a relay may have to hold, once sealing is overdue, before new transactions are refused.
	BacklogMiB uint64 `json:"backlogMiB,omitempty"`
	// DroppedBeforeBlock says that the operator has given up the blocks before it.
	DroppedBeforeBlock uint64 `json:"droppedBeforeBlock,omitempty"`
	// VouchedBeforeBlock is the operator's word that history is of one log on both sides of each gap before this block. Without it, the
	// blocks before a gap that has no index are errors, since no hashes link them to the running log. It never joins blocks that are seen to differ.
	VouchedBeforeBlock uint64 `json:"vouchedBeforeBlock,omitempty"`
}

// BacklogBytes is BacklogMiB, or its default: about half an hour at 25,000 transactions a second.
func (h HistorySettings) BacklogBytes() uint64 { return inForce(h.BacklogMiB, 32<<10) << 20 }

// SealInterval is how much of the log a segment covers at most. It leaves time to seal before the retention ends.
func (f *File) SealInterval() time.Duration { return min(f.Retention()/4, time.Minute) }

// meantAsAddress matches what nobody means as a folder: a scheme, "s3//", a home folder that no shell has expanded, or stray space.
var meantAsAddress = regexp.MustCompile(`(?i)^[a-z][a-z0-9+.-]*:|://|^s3//|^~|^\s|\s$`)

// CheckStore refuses a mistyped address, which would otherwise make a folder of that name on each machine.
func CheckStore(store string) error {
	if !strings.HasPrefix(store, "s3://") && meantAsAddress.MatchString(store) {
		return errors.New("it is neither s3://BUCKET[/PREFIX] nor a plain path of a folder: look at its scheme, and for a ~ or a space at either end")
	}
	return nil
}

// HistoryStore returns the address of the shared store, or nothing if there is none.
func (f *File) HistoryStore() string {
	store := f.History.Store
	if store == "" || strings.Contains(store, "://") || filepath.IsAbs(store) {
		return store
	}
	return filepath.Join(f.folder, store)
}

// CheckHistoryKept refuses an edit of a list of nodes that leaves no history node. Relays would prune blocks that nobody has sealed.
func CheckHistoryKept(before, edited []Node) error {
	isHistory := func(n Node) bool { return n.Role == History }
	if i := slices.IndexFunc(before, isHistory); i >= 0 && !slices.ContainsFunc(edited, isHistory) {
		return fmt.Errorf("the cluster file has no history node, but the network has %s, so blocks would be pruned before they are sealed. "+
			`Put it back; only "weft node remove" takes the last history node away`, before[i].Name)
	}
	return nil
}
