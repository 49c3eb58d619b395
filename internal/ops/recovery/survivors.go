package recovery

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sort"

	"weft.dev/weft/internal/history"
	"weft.dev/weft/internal/history/segment"
	"weft.dev/weft/internal/host"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/ops/backup"
	"weft.dev/weft/internal/platform/database"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/objects"
	"weft.dev/weft/internal/platform/rpc"
	"weft.dev/weft/internal/relay/logstore"
	"weft.dev/weft/internal/sequencer/raftstore"
)

// archiveFolder is where a relay or a sequencer has its archive, in its own folder.
const archiveFolder = "relay"

// A remnant is a copy of what a stopped relay or sequencer has of the log. The original is never changed.
type remnant struct {
	origin  string
	name    string // of its node, or "" if its label is lost
	log     uint64 // 0 if its label is lost; the chain of hashes still tells
	archive *logstore.Archive
	raft    *raftstore.Remains
	// unreadable says that one of those two is empty only because it is damaged.
	unreadable bool
	ledger     func() (*raftstore.LedgerRemains, error) // nil unless it has a Raft log
}

func (r *remnant) String() string {
	return fmt.Sprintf("%s (up to position %d)", r.origin, max(r.archive.Head().Position, r.raft.Head.Position))
}

// lastSeq returns that of its last batch, or 0 if it has none.
func (r *remnant) lastSeq() uint64 { return max(r.archive.Head().Seq, r.raft.Head.Seq) }

func holdsLog(f backup.Folder) bool {
	return f.In(archiveFolder).Exists() || f.In(raftstore.RaftFolders[0]).Exists()
}

// configOf is for reading what a stopped node's folder says of itself.
func configOf(b *backup.Backup, f backup.Folder) node.Config {
	return node.Config{Cluster: b.Cluster, FS: f.FS, Dir: f.Path, Log: b.Log}
}

// nodeFolders returns the folders of nodes: the given one, or else those of the machine that it is the folder of.
func nodeFolders(f backup.Folder) (found []backup.Folder, _ error) {
	isNodes := func(f backup.Folder) bool {
		return holdsLog(f) || f.In(host.StateFolder).Exists() || (node.Config{FS: f.FS, Dir: f.Path}).Folder().HasLabel()
	}
	candidates := []backup.Folder{f}
	if !isNodes(f) {
		candidates = backup.NodesOf(f) // without any, the error below says what is wrong
	}
	for _, own := range candidates {
		if err := checkMounted(own, own.In(archiveFolder), own.In(raftstore.RaftFolders[0])); err != nil {
			return nil, err
		}
		if isNodes(own) {
			found = append(found, own)
		}
	}
	if found == nil {
		return nil, fmt.Errorf("%s is not the folder of a node, nor of a machine that has one", f.Path)
	}
	return found, nil
}

// addStoresOf takes in the store of a history node, or those of a machine's. Nobody has named those, so one of another log is no error.
func (r *recovery) addStoresOf(ctx context.Context, id backup.Identity, machine backup.Folder) {
	folders := backup.NodesOf(machine)
	if configOf(r.Backup, machine).Folder().HasLabel() {
		folders = []backup.Folder{machine}
	}
	for _, f := range folders {
		own := f.In(history.OwnStore)
		if !own.Exists() {
			continue
		}
		store := objects.Folder(own.FS, own.Path)
		if err := id.CheckRelated(ctx, store); err != nil {
			r.Log.Warn("going without a survivor's store of history", "why", err)
		} else {
			r.stores = append(r.stores, store)
		}
	}
}

// checkMounted refuses an empty directory in a place where a node that has run always has files. Only the operator knows whether its disk is lost.
func checkMounted(places ...backup.Folder) error {
	for _, f := range places {
		if names, err := f.List(); err == nil && len(names) == 0 {
			return fmt.Errorf("%s is empty: mount the disk that belongs there or, if that is lost, delete the directory", f.Path)
		}
	}
	return nil
}

// openRemnant copies a node's folder to another, and reads that. Its archive must be closed.
// Damage may be why the log was lost, so one damaged part does not keep the other from being read.
func openRemnant(ctx context.Context, b *backup.Backup, from, work backup.Folder, imports *backup.ImportFinder) (r *remnant, err error) {
	r = &remnant{origin: from.Path, name: configOf(b, from).Folder().NodeName(), raft: &raftstore.Remains{}}
	if r.log, err = configOf(b, from).Folder().LogName(); err != nil {
		return nil, err
	}
	for _, name := range append([]string{archiveFolder}, raftstore.RaftFolders...) {
		if from.In(name).Exists() {
			if err := from.In(name).SalvageTo(work.In(name)); err != nil {
				return nil, err
			}
		}
	}
	if work.In(raftstore.RaftFolders[0]).Exists() {
		r.ledger = func() (*raftstore.LedgerRemains, error) { return readRaft(ctx, imports, work, raftstore.ReadLedger) }
		raft, err := readRaft(ctx, imports, work, raftstore.ReadRemains)
		switch {
		case err == nil:
			r.raft = raft
		case ctx.Err() == nil && database.IsDamage(err):
			r.unreadable = true
			b.Log.Warn("going without a survivor's Raft log, which can't be read", "folder", from.Path, "error", err)
		default:
			return nil, err
		}
	}
	options := logstore.Options{FS: work.FS, Dir: work.In(archiveFolder).Path, Log: b.Log, Damaged: func(error) {}} // reads report it
	r.archive, err = logstore.Open(options)
	if database.IsDamage(database.ConfirmBadSector(options.FS, options.Dir, err)) {
		b.Log.Warn("going without a survivor's archive, which can't be opened", "folder", from.Path, "error", err.Error())
		r.unreadable, options.Dir = true, work.In("empty").Path
		r.archive, err = logstore.Open(options)
	}
	if err != nil {
		return nil, err
	}
	journal := &logstore.Journal{FS: work.FS, Dir: work.In(archiveFolder).Path}
	for batches, err := range journal.After(r.archive.Head()) {
		if err != nil {
			return nil, errors.Join(err, r.archive.Close())
		}
		if err := r.archive.Append(batches); err != nil { // which reads the archive too
			b.Log.Warn("going without the rest of a survivor's journal", "folder", from.Path, "error", err)
			break
		}
	}
	return r, nil
}

// readRaft has a sequencer's code read a copy of its folder.
func readRaft[T any](ctx context.Context, imports *backup.ImportFinder, work backup.Folder, read func(context.Context, *node.Env) (*T, error)) (*T, error) {
	env := &node.Env{Cluster: imports.Cluster, FS: work.FS, Dir: work.Path, Log: imports.Log}
	release, err := imports.Lend(ctx, env)
	if err != nil {
		return nil, err
	}
	defer release()
	return read(ctx, env)
}

// fromRaft returns the batches of the Raft log after one, up to another.
func (r *remnant) fromRaft(after, through uint64) []*entry.Batch {
	batches := r.raft.Batches
	if len(batches) == 0 || after+1 < batches[0].Seq || after >= through {
		return nil
	}
	return batches[after+1-batches[0].Seq : through+1-batches[0].Seq]
}

// committed returns some of the committed batches after one. It fails if it can't read the next, but has later ones.
func (r *remnant) committed(after uint64) (batches []*entry.Batch, err error) {
	if batches = r.fromRaft(after, r.raft.Committed); batches != nil {
		return batches, nil
	}
	err = r.archive.Read(func(v *logstore.View) (err error) {
		batches, err = v.Batches(after)
		return err
	})
	if err == nil && batches == nil && after < r.raft.Committed {
		err = rpc.Errorf(rpc.Pruned, "its archive ends before its Raft log begins")
	}
	if err != nil {
		return nil, fmt.Errorf("%s has more of the log, but not batch %d: %w", r.origin, after+1, err)
	}
	return batches, nil
}

// remnants are those of one log.
type remnants []*remnant

// of returns those that may be of a log.
func (all remnants) of(log uint64) remnants {
	return slices.DeleteFunc(slices.Clone(all), func(r *remnant) bool { return r.log != log && r.log != 0 })
}

// hold reports whether some Raft log has a batch.
func (all remnants) hold(seq, hash uint64) bool {
	return slices.ContainsFunc(all, func(r *remnant) bool {
		return slices.ContainsFunc(r.raft.Batches, func(b *entry.Batch) bool { return b.Seq == seq && b.Hash == hash })
	})
}

// lastPruned returns the end of the block before the oldest that some archive has, or nil if none can be read.
func (all remnants) lastPruned() (end *segment.Block) {
	for _, r := range all {
		var own *segment.Block
		err := r.archive.Read(func(v *logstore.View) error {
			batches, err := v.Batches(v.OldestSeq() - 1)
			if len(batches) > 0 {
				own = &segment.Block{Seq: batches[0].Seq - 1, Hash: batches[0].Parent, Tenures: v.Tenures(batches[0].Seq - 1)}
				own.Number, own.Last = v.Pruned()
			}
			return err
		})
		if err == nil && own != nil && (end == nil || own.Seq < end.Seq) {
			end = own
		}
	}
	return end
}

// errUnreachable means that some survivor has transactions which nothing leads up to.
var errUnreachable = errors.New("saved transactions would be lost")

// next returns batches that follow a head: committed ones from whoever has them, if all agree, and at the end the rest of the best Raft log.
// A follower hears late that a record is committed, so that rest may hold transactions that had receipts.
//
// Between those come the runs of batches that history had not sealed. Nothing vouches for them against a fork,
// so they never contradict a survivor, and count as not committed.
func (all remnants) next(head protocol.Head, unsealed ...[]*entry.Batch) (_ []*entry.Batch, committed bool, _ error) {
	var failures error
	var longest []*entry.Batch
	var source *remnant
	for _, r := range all {
		batches, err := r.committed(head.Seq)
		if failures = errors.Join(failures, err); len(batches) == 0 {
			continue
		}
		if err := head.CheckNext(batches[0]); err != nil {
			return nil, false, fmt.Errorf("%v does not continue history and the other survivors, so one side must be left out: %w", r, err)
		}
		if n := min(len(batches), len(longest)); n > 0 && batches[n-1].Hash != longest[n-1].Hash {
			return nil, false, fmt.Errorf("%w: %v and %v differ by batch %d. Leave out the one that had gone back", entry.ErrFork, source, r, batches[n-1].Seq)
		}
		if len(batches) > len(longest) {
			longest, source = batches, r
		}
	}
	if longest != nil {
		return longest, true, nil
	}
	for _, run := range unsealed {
		i := sort.Search(len(run), func(i int) bool { return run[i].Seq > head.Seq })
		for ; i < len(run) && run[i].Seq == head.Seq+1; i++ {
			if run[i].Parent == head.Hash {
				return run[i : i+1], false, nil // a survivor may have the one after it
			}
		}
	}
	var best *remnant
	for _, r := range all {
		rest := r.fromRaft(head.Seq, r.raft.Head.Seq)
		if len(rest) > 0 && rest[0].Parent == head.Hash && (best == nil || isFurther(r.raft.End, best.raft.End)) {
			best = r
		}
	}
	switch {
	case best != nil: // it may lead past what another can't read
		return best.fromRaft(head.Seq, best.raft.Head.Seq), false, nil
	case failures != nil:
		return nil, false, fmt.Errorf("%w: %w", errUnreachable, failures)
	}
	return nil, false, nil
}

// isFurther compares two Raft logs as an election does.
func isFurther(a, b protocol.LogEnd) bool { return b.Behind(a) }

// hearQuarantines takes those of a survivor's label, if they are newer than the backup's.
func (r *recovery) hearQuarantines(from backup.Folder) {
	roster := configOf(r.Backup, from).Folder().Roster()
	if roster != nil && roster.Quarantines.Version > r.quarantines[roster.Log].Version {
		r.quarantines[roster.Log] = roster.Quarantines
	}
}

// warnOfOtherSides names the survivors whose side is given up. One that reaches beyond history has been refused already.
func (p *plan) warnOfOtherSides(ctx context.Context) {
	for _, r := range p.remnants {
		head := r.archive.Head()
		seen := head.Proof()
		seen.Log = r.log
		if differs, _ := p.past().Contradicts(ctx, seen); differs { // a restore may not need that block
			p.Log.Warn("a survivor has another side of the log than history, and what only that side has is lost", "survivor", r)
		}
	}
}
