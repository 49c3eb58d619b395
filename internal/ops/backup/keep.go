package backup

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/rpc"
	"weft.dev/weft/internal/relay/logstore"
)

const (
	// publishEvery is how far the restorable log trails the network's. Relays keep the rest.
	publishEvery = 5 * time.Second
	// logMargin is how much log stays from before a snapshot: its next entries have inputs there.
	logMargin = time.Minute
	patience  = 30 * time.Second
	retryWait = time.Second
)

var errGap = errors.New("the relays have pruned batches that the archive lacks")

// A Backup is a folder, and the network that it is of.
type Backup struct {
	FS      vfs.FS
	Dir     string
	Cluster *cluster.File
	Log     *slog.Logger
}

// beganEmpty reports whether a group was added after the genesis. Until its first snapshot, the log alone restores it.
func (b *Backup) beganEmpty(g entry.Group) bool { return int(g) >= b.Cluster.Groups }

// A Schedule says what Keep does.
type Schedule struct {
	Groups []entry.Group // nil for all that there are at each round
	// Every is the time between snapshots. With 0, Keep takes one of each group and returns.
	Every time.Duration
}

// A keeper adds to one series.
type keeper struct {
	*Backup
	Schedule
	net    *peers.Network
	root   folder
	series folder
	work   folder
	log    *logstore.Archive
}

// Keep archives the log and takes snapshots. It goes on from what the folder has.
func (b *Backup) Keep(ctx context.Context, net *peers.Network, schedule Schedule) error {
	root := folder{b.FS, b.Dir}
	if err := root.make(); err != nil {
		return err
	}
	lock, err := b.FS.Lock(root.in("lock").path)
	if err != nil {
		return fmt.Errorf("is another backup using %s? %w", b.Dir, err)
	}
	defer lock.Close()
	if err := b.checkNetwork(true); err != nil {
		return err
	}
	n, _, err := root.newest(seriesPrefix)
	if err != nil {
		return err
	}
	for n = max(n, 1); ; n++ {
		series := root.numbered(seriesPrefix, n)
		k := &keeper{Backup: b, Schedule: schedule, net: net, root: root, series: series, work: series.in("work")}
		if err := k.run(ctx); !errors.Is(err, errGap) {
			return err
		}
		b.Log.Warn("the backup starts a new series, and keeps the old until that is whole", "why", errGap)
	}
}

func (k *keeper) run(ctx context.Context) (err error) {
	if err := errors.Join(k.series.make(), k.work.make()); err != nil {
		return err
	}
	// A relay's archive has what Tail can't give: all code, and what stopped groups still need.
	log := k.work.in("log")
	if !log.exists() {
		fetched := k.work.in("new-log")
		if err := k.fetch(ctx, k.net.Relays(), fetched, func() error { return k.inspectLog(fetched) }); err != nil {
			return fmt.Errorf("copying a relay's archive: %w", err)
		}
		if err := fetched.moveTo(log); err != nil {
			return err
		}
	}
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	if k.log, err = k.openLog(log, k.Every+logMargin, fail); err != nil {
		return err
	}
	defer k.log.Close()

	var tailer sync.WaitGroup
	tailing, stopTailing := context.WithCancel(ctx)
	tailer.Go(func() {
		if err := k.tail(tailing); tailing.Err() == nil {
			fail(err)
		}
	})
	err = k.rounds(ctx)
	stopTailing()
	tailer.Wait()
	if ctx.Err() != nil {
		err = context.Cause(ctx)
	}
	if ctx.Err() == nil || errors.Is(err, context.Canceled) || errors.Is(err, errGap) {
		err = errors.Join(err, k.publish())
	}
	return err
}

func (b *Backup) openLog(f folder, retention time.Duration, damaged func(error)) (*logstore.Archive, error) {
	return logstore.Open(logstore.Options{FS: f.fs, Dir: f.path, Retention: retention, Nonces: b.Cluster.GenesisNonces(), Log: b.Log, Damaged: damaged})
}

// tail keeps the archive up to date until it fails.
func (k *keeper) tail(ctx context.Context) error {
	every := min(publishEvery, k.Cluster.Retention()/4)
	for published := time.Now(); ; {
		reply, err := peers.Ask(ctx, k.net.Relays(), protocol.Tail, &protocol.TailRequest{After: k.log.Head().Seq}, retryWait)
		if rpc.CodeOf(err) == rpc.Pruned {
			return errGap
		}
		if err != nil {
			return err
		}
		if err := k.log.Write(reply.Batches); err != nil {
			return err
		}
		if time.Since(published) > every {
			if err := k.publish(); err != nil {
				return err
			}
			published = time.Now()
		}
		if k.log.Head().Seq >= reply.End {
			time.Sleep(every / 50) // batches are cheaper together
		}
	}
}

// publish makes the archive so far durable and restorable.
func (k *keeper) publish() error {
	next, published := k.work.in("next-log"), k.series.numbered(logPrefix, k.log.Head().Seq)
	if published.exists() {
		return nil
	}
	if err := errors.Join(next.remove(), k.log.Checkpoint(next.path)); err != nil {
		return err
	}
	if err := next.moveTo(published); err != nil {
		return err
	}
	return k.series.keepNewest(logPrefix, 2)
}

// rounds takes snapshots on schedule. A group that fails is tried again in the next round.
func (k *keeper) rounds(ctx context.Context) error {
	for {
		next := time.After(k.Every)
		groups, err := k.groups(ctx)
		var failures []error
		if err != nil {
			k.Log.Error("can't tell whether groups have been added", "error", err)
			failures = append(failures, err)
		}
		for _, g := range groups {
			if err := k.snapshot(ctx, g); ctx.Err() != nil {
				return ctx.Err()
			} else if err != nil {
				k.Log.Error("no new snapshot", "group", g, "error", err)
				failures = append(failures, fmt.Errorf("group %d: %w", g, err))
			}
		}
		if err := k.reachHead(ctx); err != nil {
			failures = append(failures, err)
		} else if err := k.tidy(groups); err != nil {
			return err
		}
		if k.Every == 0 {
			return errors.Join(failures...)
		}
		if len(failures) > 0 {
			next = time.After(min(k.Every, patience))
		}
		select {
		case <-next:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// groups returns those to take snapshots of. With an error, they are the ones known so far.
func (k *keeper) groups(ctx context.Context) (groups []entry.Group, err error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	if err = k.net.UpdateNodes(ctx); k.Groups != nil {
		return k.Groups, err
	}
	for g := range entry.Group(k.net.Groups()) {
		groups = append(groups, g)
	}
	return groups, err
}

// reachHead waits until the archive has all that is saved now.
func (k *keeper) reachHead(ctx context.Context) error {
	asking, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	head, err := k.net.Latest(asking)
	for err == nil && k.log.Head().Seq < head.Seq {
		time.Sleep(10 * time.Millisecond)
		err = ctx.Err()
	}
	return err
}

// tidy drops the log that no snapshot needs, and older series that this one replaces.
func (k *keeper) tidy(groups []entry.Group) error {
	older, err := k.root.numbers(seriesPrefix)
	if err != nil {
		return err
	}
	from, replaced := make([]entry.Position, k.net.Groups()), true
	for g := range entry.Group(len(from)) {
		p, ok, err := k.series.newest(groupPrefix(g))
		if err != nil {
			return err
		}
		if from[g] = entry.Position(p); ok {
			continue
		}
		if !k.beganEmpty(g) || !slices.Contains(groups, g) || !k.continues(g, 0) {
			from[g] = entry.Forever
		}
		for _, n := range older[1:] {
			_, had, err := k.root.numbered(seriesPrefix, n).newest(groupPrefix(g))
			replaced = replaced && !had && err == nil
		}
	}
	for k.log.Due(1 << 62) {
		if err := k.log.Prune(from); err != nil {
			k.Log.Warn("the backup keeps more of the log for now", "why", err)
			break
		}
	}
	if _, published, err := k.series.newest(logPrefix); !replaced || !published {
		return err
	}
	return k.root.keepNewest(seriesPrefix, 1)
}
