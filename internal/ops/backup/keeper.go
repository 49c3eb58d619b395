package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"weft.dev/weft/internal/history"
	"weft.dev/weft/internal/history/catalog"
	"weft.dev/weft/internal/history/segment"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/ledger"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/health"
	"weft.dev/weft/internal/platform/objects"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/wait"
)

const (
	// copyEvery is how far the backup's segments trail history's. Relays keep the rest.
	copyEvery = 5 * time.Second
	// settingsEvery is how old the list of nodes and the teams may be. The leader copies the teams for it, as for a snapshot of its own.
	settingsEvery = 20 * time.Second
	// ledgerEvery bounds how much history a recovery has to read for the nonces.
	ledgerEvery = 10 * time.Minute
	// scrubEvery is how often a running backup reads all that it has, unless snapshots are rarer.
	scrubEvery = time.Hour
	ShowEvery  = 5 * time.Second
	patience   = 30 * time.Second
)

// A Schedule says what Keep does.
type Schedule struct {
	Groups []entry.Group // nil for all that there are at each round
	// Every is the time between snapshots. With 0, Keep takes one of each group and returns.
	Every time.Duration

	// The folder remembers these two, and zero leaves them as they were.

	// Upload is a folder that every machine has, or a bucket. Hosts then write their snapshots there themselves, and only what has changed.
	Upload string
	// Keep is how far back a recovery must be able to go.
	Keep time.Duration

	// BytesPerSecond is how much of its state each host reads for an upload. 0 stands for DefaultBytesPerSecond.
	BytesPerSecond int64
}

type keeper struct {
	*Backup
	Schedule
	net       *peers.Network
	held      io.Closer // the folder's lock
	id        Identity
	store     objects.Store
	sealed    *catalog.Catalog
	work      Folder
	results   map[entry.Group]uint64 // how many each snapshot of this run has
	rounds    map[entry.Group]round
	freshness freshness
	proofs    proofs
	turns     turns
	damaged   sync.Map   // of the groups whose snapshot the scrub has set aside
	changing  wait.Mutex // is held to follow history, and to remove or rename a snapshot
	spareFrom uint64     // the first block whose segment gets a spare, or 0 if none does; changing guards it

	nodesVersion uint64        // of the newest list of nodes that saveSettings has seen
	edited       *cluster.File // the last good content of ClusterFile

	rest       history.Rest
	followed   atomic.Bool    // follow has had its first try, before which sealed says nothing of history's end
	lastSealed [2]segment.Ref // at the last two rounds of keepRestIfDue, the later first

	takingSnapshots atomic.Bool

	ledgerRound round
	ledgerHead  protocol.Head // after that round, unless it failed
}

// A round is the last try at a group's snapshot, or at the ledger.
type round struct {
	began  time.Time
	failed bool
}

// Keep takes snapshots, copies history, and saves the ledger and the settings. It goes on from what the folder has, however old that is.
//
// One round that returns no error has read all of the folder through, and has made sure that it can bring the scheduled groups
// and the sequencers back, as of about when it began. A backup that keeps running logs an error whenever that does not hold.
func (b *Backup) Keep(ctx context.Context, net *peers.Network, schedule Schedule) error {
	if len(net.History()) == 0 {
		return errors.New("a backup needs the network's history, and it has no history node")
	}
	root := b.Root()
	if err := root.Make(); err != nil {
		return err
	}
	if err := b.checkNotAnothers(); err != nil { // before the lock makes a file there
		return err
	}
	lock, err := b.Lock()
	if err != nil {
		return err
	}
	k := &keeper{
		Backup: b, Schedule: schedule, net: net, held: lock,
		work: root.In(WorkFolder), results: map[entry.Group]uint64{}, rounds: map[entry.Group]round{}, nodesVersion: b.Cluster.Version, edited: b.Cluster,
	}
	k.proofs.known = map[snapshotName]protocol.Proof{}
	defer k.unlock()
	if k.id, err = b.claim(ctx, net); err != nil {
		return err
	}
	if k.store, err = b.SegmentsOf(k.id); err != nil {
		return err
	}
	if err := k.furnish(ctx); err != nil {
		return err
	}
	if _, err := k.renewPolicy(ctx); err != nil {
		return err
	}
	saved := b.loadPolicy()
	k.Upload, k.Schedule.Keep = saved.Place.Address, saved.Keep
	if k.sealed = catalog.New(k.store, b.Cluster); b.CopiesHistory() {
		if err := k.sealed.Refresh(ctx, true); err != nil {
			return err
		}
	}
	if k.Every == 0 {
		return k.once(ctx)
	}
	var tasks sync.WaitGroup
	soon := k.Cluster.Retention() / 4
	tasks.Go(func() { k.repeat(ctx, min(copyEvery, soon), k.keepFolder, "nothing can be recovered from the folder") })
	tasks.Go(func() {
		k.repeat(ctx, min(k.Every, settingsEvery, soon), k.snapshots, "some groups have no new snapshot")
	})
	tasks.Go(func() {
		k.repeat(ctx, min(settingsEvery, soon), k.saveSettings, "the settings, the nodes and the teams are not all saved")
	})
	tasks.Go(func() { k.repeat(ctx, min(copyEvery, soon), k.follow, "the copy of history is falling behind") })
	tasks.Go(func() {
		k.repeat(ctx, min(copyEvery, soon), k.keepRestIfDue, "the blocks that history has not sealed are not saved")
	})
	tasks.Go(func() {
		k.repeat(ctx, min(k.Every, copyEvery, soon), k.keepLedgerIfDue, "the ledger is falling behind")
	})
	tasks.Go(func() { k.repeat(ctx, max(k.Every, scrubEvery), k.scrubSnapshots, "the snapshots are not checked") })
	tasks.Go(func() { k.repeat(ctx, max(k.Every, scrubEvery), k.keepImport, "the import is not saved") })
	tasks.Go(func() { k.repeat(ctx, max(k.Every, scrubEvery), k.scrubHistory, "history is not whole") })
	tasks.Go(func() {
		if wait.For(ctx, patience) {
			k.repeat(ctx, ledgerEvery, k.watch, "the backup can't bring back the network as it is now")
		}
	})
	tasks.Wait()
	return ctx.Err()
}

// once makes one round. It saves all that it can, whatever fails.
func (k *keeper) once(ctx context.Context) error {
	began := time.Now()
	err := errors.Join(k.keepImport(ctx), k.saveSettings(ctx), k.scrubSnapshots(ctx), k.snapshots(ctx))
	if k.CopiesHistory() { // first, since indexes are merged and the ledger is read from it
		err = errors.Join(err, k.scrubHistory(ctx))
	}
	if err = errors.Join(err, k.catchUp(ctx), k.keepLedger(ctx)); err == nil {
		err = errors.Join(k.check(ctx), k.checkLinks(ctx))
	}
	if !k.CopiesHistory() { // how much of it is needed depends on the ledger
		err = errors.Join(err, k.scrubHistory(ctx))
	}
	if err = errors.Join(err, k.keepFolder(ctx)); err != nil {
		return err
	}
	return k.finishOnce(ctx, began)
}

// repeat starts a task at an interval until the context ends. One that has failed is tried again soon.
func (k *keeper) repeat(ctx context.Context, every time.Duration, task func(context.Context) error, complaint string) {
	for ctx.Err() == nil {
		next := time.Now().Add(every)
		if err := task(ctx); err != nil && ctx.Err() == nil {
			k.Log.Error(complaint, "error", err)
			next = time.Now().Add(min(every, patience))
		}
		wait.For(ctx, time.Until(next))
	}
}

// follow catches up with history, and removes the snapshots that this has made needless.
func (k *keeper) follow(ctx context.Context) error {
	k.changing.Lock()
	defer k.changing.Unlock()
	defer k.followed.Store(true)
	var err error
	if k.CopiesHistory() {
		err = errors.Join(k.copyHistory(ctx, k.sealed), k.keepSpares(ctx))
	} else {
		err = k.listBucket(ctx)
	}
	// Without a block, the bucket may not have been listed yet. With manifests, snapshots are removed only when others are published.
	manifests, unlisted := k.Root().Numbers(manifestPrefix)
	if end := k.sealed.End(); end.LastBlock > 0 && len(manifests) == 0 && unlisted == nil {
		for _, g := range k.net.Groups() {
			err = errors.Join(err, k.Root().removeNeedless(g, end.Last, k.neededForThePast(g, nil)))
		}
	}
	return err
}

// listBucket learns of the segments that history's writer has added, and of a drop.
func (k *keeper) listBucket(ctx context.Context) error {
	if err := k.id.CheckLabel(ctx, k.store); err != nil {
		return err
	}
	isDropped := false
	if known := k.sealed.Segments(0); len(known) > 0 {
		_, err := k.store.Read(ctx, known[0].Name(), 0, 1) // the listing reports a store that is away
		isDropped = errors.Is(err, fs.ErrNotExist)
	}
	return k.sealed.Refresh(ctx, isDropped)
}

// keepLedgerIfDue does not wait for the ledger's next round if there is none yet, or if a gap follows it: nothing could be recovered meanwhile.
// Nor does it keep a finished round of snapshots waiting.
func (k *keeper) keepLedgerIfDue(ctx context.Context) error {
	every := min(k.Every, ledgerEvery)
	if k.ledgerRound.failed {
		every = min(every, patience)
	} else if k.ledgerHead.Block == 0 || !k.Root().In(LedgerFile).Exists() || k.isLedgerCutOff(ctx) {
		every = 0
	} else if !k.takingSnapshots.Load() && k.awaitsLedger() {
		every = 0
	}
	if time.Since(k.ledgerRound.began) < every {
		return nil
	}
	began := time.Now()
	err := k.keepLedger(ctx)
	k.ledgerRound = round{began, err != nil}
	return err
}

func (k *keeper) isLedgerCutOff(ctx context.Context) bool {
	return CheckWhole(k.sealed, k.ledgerHead.Position) != nil || errors.Is(k.past().CheckLinked(ctx, k.ledgerHead.Proof()), ErrUnlinked)
}

// keepLedger brings the ledger to history's end, and publishes the snapshots that it has passed.
func (k *keeper) keepLedger(ctx context.Context) error {
	if err := k.renewLedger(ctx); err != nil {
		return err
	}
	return errors.Join(k.rejectMiscomputed(ctx), k.publishSnapshots(k.ledgerHead.Position), k.aimSpares(ctx), k.recordIfWhole(ctx))
}

func (k *keeper) renewLedger(ctx context.Context) error {
	if !k.CopiesHistory() {
		if err := k.listBucket(ctx); err != nil {
			return err
		}
	}
	if err := k.sealed.Refresh(ctx, true); err != nil { // to notice what has been dropped
		return err
	}
	l := k.LoadLedger(k.id)
	defer func() { k.ledgerHead = l.Head }()
	err := k.CheckLedgerSide(ctx, k.sealed, l)
	if err == nil {
		err = k.AdvanceLedger(ctx, l, k.sealed, k.store, k.saveLedger)
	}
	if errors.Is(err, ErrUnlinked) && l.Head.Block <= k.sealed.End().LastBlock { // only its code is the same on every side
		code := l.Code
		l = ledger.New(k.Cluster)
		l.Code = code
	} else if _, isGap := errors.AsType[*GapError](err); !isGap {
		return err
	}
	k.Log.Info("asking the sequencers for the nonces", "why", err)
	if failure := k.skipGap(ctx, l); failure != nil {
		return fmt.Errorf("%w; and the network does not give them: %w", err, failure)
	}
	return k.saveLedger(l)
}

// copyHistory takes from each history node what the copy lacks. It fails if none would give that.
func (k *keeper) copyHistory(ctx context.Context, copied *catalog.Catalog) error {
	nodes, shown := k.net.History(), time.Now()
	copied.FollowDrops(ctx, health.AskAll(nodes, protocol.Sealed, &protocol.None{}), k.id.Log)
	var failures []error
	for _, m := range nodes {
		err := copied.Copy(ctx, m.Peer, func(next segment.Ref) {
			if time.Since(shown) > ShowEvery {
				k.Log.Info("copying history", "from", m.Name, "block", next.FirstBlock)
				shown = time.Now()
			}
		})
		if errors.Is(err, entry.ErrFork) { // even if another node gives all that is lacking
			k.Log.Error("a history node has another side of the log than the backup", "error", err)
		}
		if errors.Is(err, catalog.ErrSource) {
			failures = append(failures, err)
		} else if err != nil {
			return err
		}
	}
	if len(failures) == len(nodes) {
		return errors.Join(failures...)
	}
	for {
		if more, err := copied.Merge(ctx, catalog.All); err != nil || !more {
			return err
		}
	}
}

// snapshots takes one of each group that is due. A group that fails does not keep it from the others.
func (k *keeper) snapshots(ctx context.Context) error {
	k.takingSnapshots.Store(true)
	defer k.takingSnapshots.Store(false)
	groups, err := k.scheduled(ctx)
	var failures []error
	if err != nil {
		failures = append(failures, fmt.Errorf("can't tell whether groups have been added: %w", err))
	}
	groups = slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(groups))), func(g entry.Group) bool { return !k.isDue(ctx, g) })
	var tasks errgroup.Group
	take := k.snapshot
	if k.Upload == "" {
		tasks.SetLimit(1) // the copies share this machine's line and disk
	} else if len(groups) > 0 {
		place, to, err := k.openSeries(ctx)
		if err != nil {
			return err
		}
		take = func(ctx context.Context, g entry.Group) error { return k.upload(ctx, g, place, to) }
	}
	began, errs := make([]time.Time, len(groups)), make([]error, len(groups))
	for i, g := range groups {
		tasks.Go(func() error {
			if began[i], errs[i] = time.Now(), ctx.Err(); errs[i] == nil {
				errs[i] = take(ctx, g)
			}
			return nil
		})
	}
	_ = tasks.Wait() // errs has the errors
	for i, g := range groups {
		if k.rounds[g] = (round{began[i], errs[i] != nil}); errs[i] != nil {
			failures = append(failures, fmt.Errorf("group %d: %w", g, errs[i]))
		} else if position, had, _ := k.Root().newest(g); had {
			k.freshness.note(g, position, began[i])
		}
	}
	return cmp.Or(ctx.Err(), errors.Join(failures...))
}

func (k *keeper) isDue(ctx context.Context, g entry.Group) bool {
	last, every := k.rounds[g], k.Every
	if last.failed || k.needsSnapshot(ctx, g) {
		every = min(every, patience)
	}
	return time.Since(last.began) >= every
}

// scheduled returns the groups to take snapshots of. With an error, they are the ones known so far.
func (k *keeper) scheduled(ctx context.Context) (groups []entry.Group, err error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	err = k.net.UpdateNodes(ctx)
	return k.knownGroups(), err
}

func (k *keeper) knownGroups() []entry.Group {
	if k.Groups != nil {
		return k.Groups
	}
	return k.net.Groups()
}
