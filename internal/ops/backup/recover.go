package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net"
	"slices"
	"strconv"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"weft.dev/weft/internal/history"
	"weft.dev/weft/internal/history/catalog"
	"weft.dev/weft/internal/history/objects"
	"weft.dev/weft/internal/history/segment"
	"weft.dev/weft/internal/host"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/genesis"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/database"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/sector"
	"weft.dev/weft/internal/platform/sockets"
	"weft.dev/weft/internal/platform/wait"
)

const (
	// uploadTime is how long a recovery waits for a segment that may be on its way into a shared store. A later one is lost, and ignored.
	uploadTime   = 5 * time.Second
	probeTimeout = 2 * time.Second
)

// A Recovery says where a recovered log goes on. Whatever the old log had after that is lost.
type Recovery struct {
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
	// NodesFrom is the survivor that had a newer list of nodes than the backup, if any had.
	NodesFrom string
	// Overruled are the positions whose clients were given a wrong receipt. They now have the right one.
	Overruled []entry.Position
	// Quarantined are the nodes that stay in quarantine.
	Quarantined []string
	// Unvouched, if any, is why no position counts as saved.
	Unvouched *Question
	// UnconfirmedEnds are the survivors whose Raft logs may have gone on beyond what can be read, though they show no damage.
	UnconfirmedEnds []string
	// Keyless says that the teams have no API keys, and may lack other changes: see RecoverOptions.WithoutTeams.
	Keyless bool
	// Replayed are the groups that have no snapshot. Each restore of their hosts runs all their entries.
	Replayed []entry.Group
}

// A NodeFolder is that of a node, or of a machine with nodes.
type NodeFolder struct {
	FS  vfs.FS
	Dir string
}

// RecoverOptions say what has survived besides the backup, and what is to come.
type RecoverOptions struct {
	Stores []objects.Store // of history nodes
	Logs   []NodeFolder
	// UntilGap gives up what follows a gap that nothing can fill. Otherwise that is an error. It brings back a network that would
	// stay down; there is no gain to measure. It is off because it loses saved transactions. Turn it on only once every
	// surviving disk has been offered, and the gap remains. See journal/bug-16-recovery-ignores-survivors.md.
	UntilGap bool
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

// A recovery is one run of RecoverWith.
type recovery struct {
	*Backup
	RecoverOptions
	newLog    uint64
	work      folder
	own       objects.Store   // that a restore reads
	takenOver []objects.Store // by the new log; own is the last
	stores    []objects.Store // all that are read; own is the first
	recent    []objects.Store // that have only unsealed batches
	survivors remnants
	rivalFrom uint64                    // see findRival
	tries     []identity                // the logs that earlier runs of this recovery have made
	reached   map[uint64]entry.Position // by the surviving hosts, in each log
	heard     []protocol.Proof          // of those hosts
	hosts     []*survivingHost
	imports   *importFinder
	madeStore bool // own did not exist, and is still empty

	listed   *cluster.File // see newestList
	listedBy string

	quarantines quarantinesByLog
	overruled   []entry.Position // by any of its plans
	unchecked   entry.Position   // the first that any of them has sealed on its own word
	doubtful    entry.Position   // from which on hosts may have computed with wrong values

	ledgerReached  entry.Position // by a ledger that any of its plans has given up
	ledgerSearched bool           // for a flipped bit

	pastDamage []protocol.Proof // how far each series of unsealed batches goes that has a damaged object
	fromSealed []series         // that history itself has saved. It deletes a batch only once that is sealed, whereas a backup's segments may trail
}

// Recover is RecoverWith when only stores of history have survived.
func (b *Backup) Recover(ctx context.Context, surviving []objects.Store) (*Recovery, error) {
	return b.RecoverWith(ctx, RecoverOptions{Stores: surviving})
}

// RecoverWith prepares the backup for bringing back a whole network, after which RestoreNode fills each node's folder.
// If there is no backup, its folder may be new or empty, and becomes one. What the recovery can't tell is a *Question.
//
// It ends the old log after all that the backup and the survivors have, and makes the backup and history's shared store those of a
// new log, which begins with the same entries. Since the new log has another name, the nodes of the old one can't take part in it.
//
// It has three steps. The first reads and checks all that a restore will need, and changes nothing. The second adds to the backup,
// which stays one of the old log. The third begins by saving the new identity, and nothing can be restored until it has ended.
// It deletes no data but unfinished snapshots, and may be killed at any point and repeated, also with more survivors.
func (b *Backup) RecoverWith(ctx context.Context, options RecoverOptions) (*Recovery, error) {
	if _, _, err := b.identify(ctx, options); err != nil { // before the lock makes a file there
		return nil, err
	}
	if err := b.root().make(); err != nil {
		return nil, err
	}
	lock, err := b.lock()
	if err != nil {
		return nil, err
	}
	defer lock.Close()
	id, isSaved, err := b.identify(ctx, options)
	if err != nil {
		return nil, err
	}
	listed, listedBy := b.newestList(id, options.Logs)
	if err = errors.Join(b.checkGroups(), checkStopped(ctx, b.sockets(), b.Cluster)); err == nil && listed != b.Cluster {
		err = checkStopped(ctx, b.sockets(), listed)
	}
	if err != nil {
		return nil, err
	}
	if err := b.mendTeams(ctx); err != nil {
		return nil, err
	}
	r := &recovery{Backup: b, RecoverOptions: options, newLog: rand.Uint64() | 1, work: b.root().in(recoveringFolder), reached: map[uint64]entry.Position{}, unchecked: entry.Forever, doubtful: entry.Forever}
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
	if !isSaved && !r.UntilGap {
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
	if teams, err = p.updateTeams(ctx, teams); err != nil {
		return nil, err
	}
	teams = p.recount(ctx, teams)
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
func (r *recovery) furnish(ctx context.Context, id identity, isSaved bool) error {
	r.madeStore = false
	if !isSaved {
		if err := errors.Join(r.markVersion(), r.saveIdentity(id)); err != nil {
			return err
		}
	}
	if r.given != nil || !r.root().in(cluster.FileName).exists() {
		if err := r.saveGiven(cmp.Or(r.given, r.Cluster)); err != nil {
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
func (r *recovery) openOwn(ctx context.Context, id identity) (err error) {
	if r.own, err = r.openStore(); err != nil {
		return err
	}
	if copied := r.root().in(historyFolder); r.copiesHistory() && !copied.isEmpty() {
		r.madeStore = !copied.exists()
		if err := r.own.Create(ctx); err != nil {
			return err
		}
		if logs, err := history.Labels(ctx, r.own); err != nil || len(logs) == 0 {
			return err
		}
	}
	return id.checkRelated(ctx, r.own)
}

// open finds the stores and reads the survivors' folders. It refuses those of another network.
func (r *recovery) open(ctx context.Context, id identity) (err error) {
	if err := errors.Join(r.work.remove(), r.work.make()); err != nil {
		return err
	}
	if r.imports = r.findImport(r.work, r.Logs...); r.Cluster.Import != "" { // no sequencer starts without
		if _, err := r.imports.part(ctx, genesis.SharedPart); err != nil {
			return err
		}
	}
	if err := r.openOwn(ctx, id); err != nil {
		return err
	}
	if shared := r.sharedFolder(ctx, id); shared != nil {
		r.takenOver = append(r.takenOver, shared)
	} else {
		r.rivalFrom = r.findRival(ctx, id)
	}
	r.stores = slices.Concat([]objects.Store{r.own}, r.takenOver, r.Stores)
	r.takenOver = append(r.takenOver, r.own)
	for _, store := range r.stores[1:] {
		if err := id.checkRelated(ctx, store); err != nil {
			return err
		}
	}
	if !r.copiesHistory() && r.root().in(recentFolder).in(history.UnsealedDirectory).exists() {
		r.recent = append(r.recent, r.localStore())
	}
	if r.quarantines, err = r.loadQuarantines(); err != nil {
		return err
	}
	for _, given := range r.Logs {
		folders, err := nodeFolders(folder{given.FS, given.Dir})
		if err != nil {
			return err
		}
		r.addStoresOf(ctx, id, folder{given.FS, given.Dir})
		for _, from := range folders {
			r.hearQuarantines(from)
			if !holdsLog(from) {
				if from.in(host.StateFolder).exists() {
					r.hearHost(from)
				}
				continue
			}
			survivor, err := r.openRemnant(ctx, from, r.work.numbered("log-", uint64(len(r.survivors))), r.imports)
			if err != nil {
				return fmt.Errorf("reading %s: %w", from.path, err)
			}
			r.survivors = append(r.survivors, survivor)
			if survivor.log != 0 && !id.knows(survivor.log) {
				return fmt.Errorf("%s belongs to log %016x, and the backup to another log, %016x", from.path, survivor.log, id.Log)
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
		_ = r.root().in(historyFolder).remove() // it is empty
	}
	_ = r.work.remove() // the next run tries again
}

// choose returns the plan that keeps the most, the last log that is known to have run, and the logs that were made after that one.
//
// If the backup's log came from a recovery and shows no sign of having run, that recovery is being repeated.
// Survivors of a log before it may then lead further.
func (r *recovery) choose(ctx context.Context, id identity) (_ *plan, former identity, tries []identity, _ error) {
	if former = id.alone(); id.Former != nil {
		former, tries = *id.Former, append(slices.Clone(id.Tries), former)
	}
	for i, try := range slices.Backward(tries) {
		if hasRun, err := r.hasRun(ctx, try); err != nil {
			return nil, former, nil, err
		} else if hasRun {
			former, tries = try, tries[i+1:]
			break
		}
	}
	if len(tries) == 0 {
		p, err := r.plan(ctx, former)
		if err != nil {
			return nil, former, nil, err
		}
		return p, p.base, nil, nil
	}
	r.tries = tries
	base := former
	base.Past = catalog.Ends{id.Log: 0}
	for log := range id.Past { // those of earlier tries count for nothing
		base.Past[log] = 0
	}
	maps.Copy(base.Past, former.Past)
	delete(base.Past, former.Log)
	p, err := r.plan(ctx, base)
	if err != nil {
		return nil, former, nil, err
	}
	if replaces, err := p.replaces(ctx, id); err != nil || replaces {
		return p, former, tries, err
	}
	p, err = r.plan(ctx, id, p.all.Store) // the survivors may still have filled a gap
	return p, former, tries, err
}

// replaces reports whether a plan is better than the last try at the same recovery. The longer is, by entries and then by batches, unless they differ:
// one of them then ends with records that a deposed leader never committed, and the other's may have had receipts.
func (p *plan) replaces(ctx context.Context, try identity) (bool, error) {
	own := &union{replicas: map[string][]*replica{}}
	if err := own.add(ctx, p.own, try.lineage()); err != nil {
		return false, err
	}
	tried := catalog.New(own, p.Cluster)
	if err := tried.Refresh(ctx, true); err != nil {
		return false, err
	}
	shared := tried.Before(max(try.Past[p.base.Log]+1, p.base.FirstBlock)).Last
	for at := shared + 1; at <= min(tried.End().Last, p.ledger.Head.Position); at++ {
		old, err := tried.Record(ctx, at)
		if err != nil {
			break // then nothing can be restored from the try either, and a plan on it says so
		}
		now, err := p.sealed.Record(ctx, at)
		if err != nil {
			return false, err
		}
		if now.Entry.Hash == old.Entry.Hash && now.Entry.Ancestry == old.Entry.Ancestry && now.Verdict == old.Verdict { // other claims may void it
			continue
		}
		return p.beats(ctx, tried, at, at <= p.certain.Last)
	}
	// Batches may be empty, so the one with more of them can lack the other's last entries.
	switch next, longer := p.ledger.Head.Position+1, p.ledger.Head.Seq >= try.FirstSeq; {
	case p.ledger.Head.Position > tried.End().Last:
		return true, nil
	case longer && next <= tried.End().Last:
		old, err := tried.Record(ctx, next)
		if err != nil {
			return true, nil // as above
		}
		return p.beats(ctx, tried, next, old.Entry.Block <= p.certain.LastBlock)
	default:
		return longer, nil
	}
}

// beats succeeds if the plan is right where it differs from a try: its side is committed there, or has won against the other as in an election.
func (p *plan) beats(ctx context.Context, tried *catalog.Catalog, at entry.Position, committed bool) (bool, error) {
	if last, err := tried.Block(ctx, tried.End().LastBlock); committed || err == nil && p.remnants.hold(last.Seq, last.Hash) {
		return true, nil
	}
	return false, fmt.Errorf("from position %d on, these survivors differ from those of the last recovery: give all of them together, so that it can tell which were right", at)
}

// hasRun reports whether anything at hand shows that a log which a recovery has made was started.
func (r *recovery) hasRun(ctx context.Context, id identity) (bool, error) {
	if slices.ContainsFunc(r.survivors, func(s *remnant) bool { return s.log == id.Log && s.lastSeq() >= id.FirstSeq }) ||
		slices.ContainsFunc(r.heard, func(host protocol.Proof) bool { return host.Log == id.Log && host.Seq >= id.FirstSeq }) {
		return true, nil
	}
	for _, store := range r.stores {
		refs, err := listRefs(ctx, store, segment.Segments)
		if err != nil || slices.ContainsFunc(refs, func(ref segment.Ref) bool { return ref.Log == id.Log && ref.LastBlock >= id.FirstBlock }) {
			return true, err
		}
	}
	unsealed, err := r.readUnsealed(ctx, id.Log)
	return len(unsealed) > 0, err
}

// newestTeams returns the backup's teams, or a surviving sequencer's if those are newer.
// former is the last log that is known to have run. A survivor of one before it counts too.
func (p *plan) newestTeams(former identity) (savedTeams, error) {
	teams, err := p.knownTeams()
	for _, r := range p.survivors {
		beaten := slices.ContainsFunc(p.survivors, func(o *remnant) bool { return o.log == r.log && isFurther(o.raft.End, r.raft.End) }) // a deposed leader's clock may be ahead
		if export := r.raft.Teams; export != nil && r.log != 0 && !beaten && (err != nil || teams.yieldTo(r, former)) {
			teams, err = savedTeams{Time: r.raft.TeamsTime, Export: export, Log: r.log, End: r.raft.End}, nil
		}
	}
	return teams, err
}

// yieldTo reports whether a survivor's teams are newer. Clocks don't tell which of two logs is the later:
// a recovered log's goes on from the teams that it was given, and a survivor of the old one may have run far beyond those.
func (teams savedTeams) yieldTo(r *remnant, former identity) bool {
	switch saved, offered := former.rank(teams.Log), former.rank(r.log); {
	case teams.Log == r.log && teams.End != protocol.LogEnd{}:
		return isFurther(r.raft.End, teams.End)
	case teams.Log != 0 && saved != offered:
		return offered > saved
	}
	return r.raft.Teams.ClockMs > teams.Export.ClockMs
}

// commit passes the backup and the stores to the new log.
func (p *plan) commit(ctx context.Context, former identity, tries []identity, teams savedTeams) (_ *Recovery, err error) {
	head := p.ledger.Head
	r := &Recovery{Position: head.Position, Block: head.Block, Time: time.Unix(int64(head.Time), 0), TeamsTime: teams.Time, Gaps: p.sealed.Gaps()}
	if r.SavedPosition, r.SavedBlock, err = p.named(former, tries); err != nil {
		return nil, err
	}
	if r.Keyless = teams.Keyless; p.mayHaveRival() {
		r.Unvouched = askFirst()
	}
	r.UnconfirmedEnds = p.survivors.of(former.Log).unconfirmedEnds(p.listed.WithRole(cluster.Sequencer))
	for _, g := range p.groups() {
		if p.starts[g].position == 0 && p.ledger.LastEntries[g] > 0 {
			r.Replayed = append(r.Replayed, g)
		}
	}
	r.WholeBlock = min(r.SavedBlock, r.Block-1)
	for _, unfinished := range p.ledger.Unfinished {
		r.Unfinished += len(unfinished)
	}
	file := *p.Cluster
	if file.History, err = p.historySettings(ctx); err != nil {
		return nil, err
	}
	r.Gaps = slices.DeleteFunc(r.Gaps, func(gap catalog.Gap) bool { return gap.Last < file.History.DroppedBeforeBlock })
	if err := p.markVersion(); err != nil {
		return nil, err
	}
	if err := p.setLedgerAside(); err != nil {
		return nil, err
	}
	if p.rescued != nil {
		if err := p.root().numbered(rescuedPrefix, p.newLog).writeCheckedTwice(p.rescued); err != nil {
			return nil, err
		}
	}
	if r.Known, err = p.setSnapshotsAside(); err != nil {
		return nil, err
	}
	if err := p.adoptHosts(ctx); err != nil {
		return nil, err
	}
	if err := p.root().in(workFolder).remove(); err != nil { // saving the identity syncs that
		return nil, err
	}
	marks, err := p.root().numbers(markPrefix)
	for _, log := range marks {
		err = errors.Join(err, p.root().numbered(markPrefix, log).remove()) // saving the teams syncs that, before the identity changes
	}
	if err != nil {
		return nil, err
	}
	for _, o := range p.all.inUse() {
		r.Known = max(r.Known, o.ref.Last)
	}
	r.Known, r.Logs = max(r.Known, p.ledgerReached, p.reached[p.base.Log], p.reached[former.Log]), len(p.survivors)
	for _, run := range p.unsealed {
		r.Known = max(r.Known, run[len(run)-1].Last)
	}
	for _, survivor := range p.remnants {
		r.Known = max(r.Known, survivor.archive.Head().Position)
	}
	if err := p.saveTeams(teams); err != nil {
		return nil, err
	}
	r.Overruled = slices.Compact(slices.Sorted(slices.Values(p.overruled)))
	if r.Quarantined, err = p.carryQuarantines(former); err != nil {
		return nil, err
	}
	next := identity{Settings: p.base.Settings, Log: p.newLog, FirstBlock: head.Block + 1, FirstSeq: head.Seq + 1, Past: p.next().Past, Former: &former, Tries: tries}
	if err := p.saveIdentity(next); err != nil {
		return nil, err
	}
	if r.Nodes, file.Machines = p.Nodes, p.Machines; r.Nodes == nil {
		r.Nodes, file.Machines = p.listed.Nodes, p.listed.Machines
	}
	file.Version, r.NodesFrom = p.listed.Version, p.listedBy
	r.Nodes, r.NewGroups = withHostsFor(p.groups(), r.Nodes)
	r.RemovedGroups = slices.DeleteFunc(slices.Clone(p.listed.RemovedGroups), func(g entry.Group) bool { return slices.Contains(r.NewGroups, g) })
	file.RemovedGroups = r.RemovedGroups
	if file.History != p.Cluster.History || file.Version != p.Cluster.Version || !slices.Equal(r.Nodes, p.Cluster.Nodes) { // so that checkStopped finds them
		p.Cluster = new(file)
		file.Nodes = r.Nodes
		err = p.saveCluster(&file)
	}
	for i := 0; i < len(p.takenOver) && err == nil; i++ {
		err = next.takeOver(ctx, p.takenOver[i])
	}
	if err != nil {
		return nil, fmt.Errorf(`the old log is ended, but the new one is not ready: run "weft recover" again: %w`, err)
	}
	return r, nil
}

// takeOver gives a store to the log. While the store has two labels, no node and no restore uses it.
func (id identity) takeOver(ctx context.Context, store objects.Store) error {
	if err := history.AddLabel(ctx, store, id.Log); err != nil {
		return err
	}
	for log := range id.Past {
		if err := history.MarkEnded(ctx, store, log); err != nil {
			return err
		}
	}
	return history.RemoveOtherLabels(ctx, store, id.Log)
}

// checkStopped fails if a node that could extend the old log or its history may still run.
func checkStopped(ctx context.Context, network sockets.Network, file *cluster.File) error {
	var probes errgroup.Group
	for _, n := range slices.Concat(file.WithRole(cluster.Sequencer), file.WithRole(cluster.History)) {
		probes.Go(func() error { return node.CheckStopped(ctx, network, file, n) })
	}
	if err := probes.Wait(); err != nil {
		return fmt.Errorf("%w: stop the old network first. Nothing was changed", err)
	}
	return nil
}

// sharedFolder returns the history nodes' shared store, if that is a folder which is here and holds the backup's log or one before it.
func (b *Backup) sharedFolder(ctx context.Context, id identity) objects.Store {
	if b.Cluster.History.Store == "" || !b.copiesHistory() {
		return nil
	}
	store, err := objects.OpenOver(b.sockets(), b.Cluster.HistoryStore())
	if err == nil {
		err = id.checkRelated(ctx, store)
	}
	if err != nil {
		b.Log.Warn("going by the backup's copy of history alone", "why", err)
		return nil
	}
	return store
}

// withHostsFor adds hosts for the groups that have none. They go beside those of the first group, on their machines' next ports.
func withHostsFor(groups []entry.Group, nodes []cluster.Node) (_ []cluster.Node, added []entry.Group) {
	all, taken, lastPort := slices.Clone(nodes), map[string]bool{}, map[string]int{}
	for _, n := range nodes {
		taken[n.Name] = true
		for _, addr := range n.Addrs() {
			taken[addr] = true
			if _, digits, _ := net.SplitHostPort(addr); addr != n.RPC {
				port, _ := strconv.Atoi(digits) // the list is valid
				lastPort[n.Machine()] = max(lastPort[n.Machine()], port)
			}
		}
	}
	firstFree := func(candidate func(int) string) string {
		i := 0
		for taken[candidate(i)] {
			i++
		}
		taken[candidate(i)] = true
		return candidate(i)
	}
	model := nodes[slices.IndexFunc(nodes, func(n cluster.Node) bool { return n.Role == cluster.Host })].Group
	for _, g := range groups {
		if slices.ContainsFunc(nodes, func(n cluster.Node) bool { return n.Role == cluster.Host && n.Group == g }) {
			continue
		}
		added = append(added, g)
		for _, n := range nodes {
			if n.Role != cluster.Host || n.Group != model || n.Archive {
				continue
			}
			machine := n.Machine()
			address := func(i int) string { return net.JoinHostPort(machine, strconv.Itoa(lastPort[machine]+1+i)) }
			n.Name = firstFree(func(i int) string { return fmt.Sprintf("%s-%d-%d", cluster.Host, g, i) })
			n.Group, n.Addr, n.Ops = g, firstFree(address), firstFree(address)
			all = append(all, n)
		}
	}
	return all, added
}
