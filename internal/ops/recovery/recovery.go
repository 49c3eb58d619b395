// Package recovery ends a lost network's log, and makes its backup that of a new log which goes on from there.
//
// The caller stops the old network, calls Run with whatever has survived, writes a cluster file from the Result, and then
// restores each node with package restore. Run first makes a plan, which reads and checks everything and changes nothing,
// and then commits it. What it can't tell it does not guess: it returns a *backup.Question, which one of the Options answers.
package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"weft.dev/weft/internal/history"
	"weft.dev/weft/internal/history/catalog"
	"weft.dev/weft/internal/history/segment"
	"weft.dev/weft/internal/host"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/genesis"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/ops/backup"
	"weft.dev/weft/internal/platform/database"
	"weft.dev/weft/internal/platform/objects"
	"weft.dev/weft/internal/platform/sector"
	"weft.dev/weft/internal/platform/wait"
)

// uploadTime is how long a recovery waits for a segment that may be on its way into a shared store. A later one is lost, and ignored.
const uploadTime = 5 * time.Second

// A Result says where a recovered log goes on. Whatever the old log had after that is lost.
type Result struct {
	Position entry.Position
	Block    uint64
	Time     time.Time // of that block
	// SavedPosition and SavedBlock say up to where the old log is known to have had nothing else. They are less than Position and
	// Block if the end comes from a sequencer's last records, which a later leader may have replaced, or if an earlier recovery's log may have run.
	SavedPosition entry.Position
	SavedBlock    uint64
	// WholeBlock is the last that is known to have all that it had in the old log. The next may have gone on there, under the same hash.
	WholeBlock uint64
	// Unfinished counts the transactions up to Position that had only been void. They will still run.
	Unfinished int
	// TeamsTime is when the teams were as the recovery has them.
	TeamsTime time.Time
	// Known is the furthest position of any snapshot, index, ledger or survivor. If that is beyond Position, something is certainly lost.
	Known entry.Position
	// Logs counts the relays and sequencers whose folders were given.
	Logs int
	// Gaps are old blocks that history lacks, and that nobody has dropped. No state depends on them.
	Gaps []catalog.Gap
	// Nodes and RemovedGroups are the recovered network's. NewGroups had no hosts on the list, so the recovery has laid those out.
	// They were added after the list was last saved, or removed after the recovery's end.
	Nodes         []cluster.Node
	RemovedGroups []entry.Group
	NewGroups     []entry.Group
	// Emptied are among RemovedGroups, though the list had them. They have no state by the end, and nothing could restore their hosts.
	Emptied []entry.Group
	// NodesFrom is the survivor that had a newer list of nodes than the backup, if any had.
	NodesFrom string
	// Overruled are the positions whose clients were given a wrong receipt. They now have the right one.
	Overruled []entry.Position
	// Quarantined are the nodes that stay in quarantine.
	Quarantined []string
	// Unvouched, if any, is why no position counts as saved.
	Unvouched *backup.Question
	// UnconfirmedEnds are the survivors whose Raft logs may have gone on beyond what can be read, though they show no damage.
	UnconfirmedEnds []string
	// Keyless says that the teams have no API keys, and may lack other changes: see Options.WithoutTeams.
	Keyless bool
	// Replayed are the groups that have no snapshot. Each restore of their hosts runs all their entries.
	Replayed []entry.Group
}

// Options say what has survived besides the backup, and what is to come.
type Options struct {
	Stores []objects.Store // of history nodes
	Logs   []backup.NodeFolder
	// UntilGap gives up what follows a gap that nothing can fill. Otherwise that is an error. It brings back a network that would
	// stay down; there is no gain to measure. It is off because it loses saved transactions. Turn it on only once every
	// surviving disk has been offered, and the gap remains. See journal/bug-16-recovery-ignores-survivors.md.
	UntilGap bool
	// Until, unless it is zero, ends the log early, as before a mistake. All that follows is given up.
	Until Target
	// JoinGaps takes the operator's word that what lies before a gap is of the same side of the log as what follows it, where no hashes show that.
	// The same goes for a snapshot, a ledger or a host's store that no hash links to history.
	// The recovered network's cluster file keeps that word.
	// It never joins what is seen to differ. It is off because the receipts of two sides are wrong together. See journal/bug-266-a-recovery-spliced-two-sides.md.
	JoinGaps bool
	// Recompute lets the recovery's own run overrule any settlement, and not only those of nodes that are known to have been
	// in quarantine. It is off because a faulty machine would then change receipts that were right.
	Recompute bool
	// WithoutTeams goes on if nothing has all the teams. They then have what history shows of them, but no API keys. It is off
	// because that locks every team out, and a sequencer's folder would spare them that. See journal/recovery-without-a-backup.md.
	WithoutTeams bool
	// First is the operator's word that no network has been started from another recovery of this log. Without it, or a shared
	// store that would show one, no position is called saved. See journal/bug-313-a-recovery-vouched-for-replaced-records.md.
	First bool
	// SameGenesis is the operator's word for the cluster file, where nothing names the genesis: an earlier release's store of history does not.
	// It is off because another genesis silently changes accounts. See journal/bug-543-a-recovery-took-any-genesis.md.
	SameGenesis bool
	// SameNetwork is the operator's word for a cluster file that has none of the addresses which the backup and the survivors know.
	// It is off because another network's file brings its nodes and its settings. See journal/bug-553-another-networks-cluster-file.md.
	SameNetwork bool
	// Nodes and Machines are the recovered network's, if they differ from the old.
	Nodes    []cluster.Node
	Machines []cluster.Machine
}

// A recovery is one run of Run.
type recovery struct {
	*backup.Backup
	Options
	newLog    uint64
	work      backup.Folder
	own       objects.Store   // that a restore reads
	takenOver []objects.Store // by the new log; own is the last
	stores    []objects.Store // all that are read; own is the first
	recent    []objects.Store // that have only unsealed batches
	survivors remnants
	rivalFrom uint64                    // see findRival
	tries     []backup.Identity         // the logs that earlier runs of this recovery have made
	reached   map[uint64]entry.Position // by the surviving hosts, in each log
	heard     []protocol.Proof          // of those hosts
	hosts     []*survivingHost
	imports   *backup.ImportFinder
	madeStore bool // own did not exist, and is still empty

	listed   *cluster.File // see newestList
	listedBy string

	quarantines backup.QuarantinesByLog
	overruled   []entry.Position // by any of its plans
	unchecked   entry.Position   // the first that any of them has sealed on its own word
	doubtful    entry.Position   // from which on hosts may have computed with wrong values

	ledgerReached  entry.Position // by a ledger that any of its plans has given up
	ledgerSearched bool           // for a flipped bit

	pastDamage []protocol.Proof // how far each series of unsealed batches goes that has a damaged object
	fromSealed []series         // that history itself has saved. It deletes a batch only once that is sealed, whereas a backup's segments may trail
}

// FromStores is Run when only stores of history have survived.
func FromStores(ctx context.Context, b *backup.Backup, surviving []objects.Store) (*Result, error) {
	return Run(ctx, b, Options{Stores: surviving})
}

// Run prepares the backup for bringing back a whole network, after which restore.Node fills each node's folder.
// If there is no backup, its folder may be new or empty, and becomes one. What the recovery can't tell is a *Question.
//
// It ends the old log after all that the backup and the survivors have, and makes the backup and history's shared store those of a
// new log, which begins with the same entries. Since the new log has another name, the nodes of the old one can't take part in it.
//
// It has three steps. The first reads and checks all that a restore will need, and changes nothing. The second adds to the backup,
// which stays one of the old log. The third begins by saving the new identity, and nothing can be restored until it has ended.
// It deletes no data but unfinished snapshots, and may be killed at any point and repeated, also with more survivors.
func Run(ctx context.Context, b *backup.Backup, options Options) (*Result, error) {
	if _, _, err := identify(ctx, b, options); err != nil { // before the lock makes a file there
		return nil, err
	}
	if err := b.Root().Make(); err != nil {
		return nil, err
	}
	lock, err := b.Lock()
	if err != nil {
		return nil, err
	}
	defer lock.Close()
	id, isSaved, err := identify(ctx, b, options)
	if err != nil {
		return nil, err
	}
	listed, listedBy := newestList(b, id, options.Logs)
	if err = errors.Join(b.CheckGroups(), checkStopped(ctx, b.Dialer(), b.Cluster)); err == nil && listed != b.Cluster {
		err = checkStopped(ctx, b.Dialer(), listed)
	}
	if err != nil {
		return nil, err
	}
	if err := b.MendTeams(ctx); err != nil {
		return nil, err
	}
	if err := b.ReviveNamed(id, listed.RemovedGroups); err != nil {
		b.Log.Warn("going without some snapshots of removed groups", "error", err)
	}
	r := &recovery{Backup: b, Options: options, newLog: rand.Uint64() | 1, work: b.Root().In(recoveringFolder), reached: map[uint64]entry.Position{}, unchecked: entry.Forever, doubtful: entry.Forever}
	r.listed, r.listedBy = listed, listedBy
	defer r.close()
	if err := r.open(ctx, id); err != nil {
		return nil, err
	}
	if err := r.checkOwnFile(ctx); err != nil {
		return nil, err
	}
	if b.Cluster.History.Store != "" && !wait.For(ctx, min(uploadTime, b.Cluster.Retention()/2)) {
		return nil, ctx.Err()
	}
	p, former, tries, err := r.choose(ctx, id)
	if err != nil {
		return nil, err
	}
	if !isSaved && !r.UntilGap && !p.isCut {
		if err := p.checkLateSurvivors(); err != nil {
			return nil, err
		}
	}
	if p.unsealedOfRan, err = p.readUnsealed(ctx, former.Log); err != nil {
		return nil, err
	}
	teams, err := p.newestTeams(former)
	if database.IsDamage(err) || sector.IsBad(err) {
		teams, err = p.firstTeams(ctx, err)
	}
	if err != nil {
		return nil, err
	}
	isTrys := p.isTrys(teams, former)
	if teams, err = p.updateTeams(ctx, teams); err != nil {
		return nil, err
	}
	teams = p.recount(ctx, teams, former, isTrys)
	if !isSaved && len(tries) == 0 {
		id = id.Alone()
	}
	if err := r.furnish(ctx, id, isSaved); err != nil {
		return nil, err
	}
	if err := p.saveImport(ctx); err != nil {
		return nil, err
	}
	if err := r.saveUnchecked(id); err != nil {
		return nil, err
	}
	if err := errors.Join(p.fill(ctx), ctx.Err()); err != nil {
		return nil, err
	}
	return p.commit(context.WithoutCancel(ctx), former, tries, teams)
}

// furnish gives the folder what it lacks of the parts that make it a backup of the old log.
func (r *recovery) furnish(ctx context.Context, id backup.Identity, isSaved bool) error {
	r.madeStore = false
	if !isSaved {
		if err := errors.Join(r.MarkVersion(), r.assumeSeeded(id)); err != nil {
			return err
		}
		if err := r.SaveIdentity(id); err != nil {
			return err
		}
	}
	if r.Given != nil || !r.Root().In(cluster.FileName).Exists() {
		if err := r.SaveGiven(cmp.Or(r.Given, r.Cluster)); err != nil {
			return err
		}
	}
	if logs, err := history.Labels(ctx, r.own); err != nil || len(logs) > 0 {
		return err
	}
	return history.AddLabel(ctx, r.own, id.Log)
}

// openOwn opens the store that a restore reads. A copy inside the folder may be lost, or its label, since each object names its log.
// An empty directory in its place is an error, as it may be a disk that is not mounted.
func (r *recovery) openOwn(ctx context.Context, id backup.Identity) (err error) {
	if r.own, err = r.OpenStore(); err != nil {
		return err
	}
	if copied := r.Root().In(backup.HistoryFolder); r.CopiesHistory() && !copied.IsEmpty() {
		r.madeStore = !copied.Exists()
		if err := r.own.Create(ctx); err != nil {
			return err
		}
		if logs, err := history.Labels(ctx, r.own); err != nil || len(logs) == 0 {
			return err
		}
	} else if !r.CopiesHistory() {
		if isLost, err := r.isBucketLost(ctx, id); isLost || err != nil {
			return err
		}
	}
	return id.CheckRelated(ctx, r.own)
}

// isBucketLost reports whether history's bucket has nothing of any log, so that the recovery fills it again.
// It would have shown another recovery, so that takes the operator's word.
func (r *recovery) isBucketLost(ctx context.Context, id backup.Identity) (bool, error) {
	if r.First {
		if err := r.own.Create(ctx); err != nil {
			return false, fmt.Errorf("history's store, %v: %w", r.own, err)
		}
	}
	for _, directory := range []string{history.LabelsDirectory, history.EndedDirectory, segment.Indexes, segment.Segments} {
		listed, err := r.own.List(ctx, directory, "")
		if objects.IsNoBucket(err) {
			break
		} else if err != nil || len(listed) > 0 {
			return false, nil // the caller's check says so
		}
	}
	if !r.First {
		return false, askBucketLost(fmt.Errorf("history's store, %v, has nothing of log %016x", r.own, id.Log))
	}
	r.Log.Warn("history's bucket is empty, and is filled again with what the backup and the survivors have", "store", r.own)
	return true, nil
}

// open finds the stores and reads the survivors' folders. It refuses those of another network.
func (r *recovery) open(ctx context.Context, id backup.Identity) (err error) {
	if err := errors.Join(r.work.Remove(), r.work.Make()); err != nil {
		return err
	}
	if r.imports = r.FindImport(r.work, r.Logs...); r.Cluster.Import != "" { // no sequencer starts without
		if _, err := r.imports.Part(ctx, genesis.SharedPart); err != nil {
			return err
		}
	}
	if err := r.openOwn(ctx, id); err != nil {
		return err
	}
	if shared := r.SharedFolder(ctx, id); shared != nil {
		r.takenOver = append(r.takenOver, shared)
	} else {
		r.rivalFrom = findRival(ctx, r.Backup, id)
	}
	r.stores = slices.Concat([]objects.Store{r.own}, r.takenOver, r.Stores)
	r.takenOver = append(r.takenOver, r.own)
	for _, store := range r.stores[1:] {
		if err := id.CheckRelated(ctx, store); err != nil {
			return err
		}
	}
	if !r.CopiesHistory() && r.Root().In(backup.RecentFolder).In(history.UnsealedDirectory).Exists() {
		r.recent = append(r.recent, r.LocalStore())
	}
	if r.quarantines, err = r.LoadQuarantines(); err != nil {
		return err
	}
	for _, given := range r.Logs {
		folders, err := nodeFolders(backup.Folder{FS: given.FS, Path: given.Dir})
		if err != nil {
			return err
		}
		r.addStoresOf(ctx, id, backup.Folder{FS: given.FS, Path: given.Dir})
		for _, from := range folders {
			r.hearQuarantines(from)
			if !holdsLog(from) {
				if from.In(host.StateFolder).Exists() {
					r.hearHost(from)
				}
				continue
			}
			survivor, err := openRemnant(ctx, r.Backup, from, r.work.Numbered("log-", uint64(len(r.survivors))), r.imports)
			if err != nil {
				return fmt.Errorf("reading %s: %w", from.Path, err)
			}
			r.survivors = append(r.survivors, survivor)
			if survivor.log != 0 && !id.Knows(survivor.log) {
				return fmt.Errorf("%s belongs to log %016x, and the backup to another log, %016x", from.Path, survivor.log, id.Log)
			}
		}
	}
	if slices.ContainsFunc(r.survivors, func(s *remnant) bool { return s.unreadable }) &&
		!slices.ContainsFunc(r.survivors, func(s *remnant) bool { return s.lastSeq() > 0 }) {
		return errors.New("none of the folders given with --log has any of the log that can be read: give others, or leave them out")
	}
	return nil
}

func (r *recovery) close() {
	for _, survivor := range r.survivors {
		_ = survivor.archive.Close() // it is a copy
	}
	if r.madeStore {
		_ = r.Root().In(backup.HistoryFolder).Remove() // it is empty
	}
	_ = r.work.Remove() // the next run tries again
}
