package backup

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"weft.dev/weft/internal/history"
	"weft.dev/weft/internal/history/catalog"
	"weft.dev/weft/internal/history/objects"
	"weft.dev/weft/internal/history/segment"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/wait"
)

const (
	// copyEvery is how far the backup's segments trail history's. Relays keep the rest.
	copyEvery = 5 * time.Second
	showEvery = 5 * time.Second
	patience  = 30 * time.Second
)

// A Backup is a folder, and the network that it is of.
type Backup struct {
	FS      vfs.FS
	Dir     string
	Cluster *cluster.File
	Log     *slog.Logger
	// Network, if any, lets Restore ask the relays for code that came in blocks which history has dropped.
	Network *peers.Network
}

func (b *Backup) root() folder { return folder{b.FS, b.Dir} }

// beganEmpty reports whether a group was added after the genesis. Until its first snapshot, history alone restores it.
func (b *Backup) beganEmpty(g entry.Group) bool { return int(g) >= b.Cluster.Groups }

// copiesHistory is false for a bucket, which is safer than the backup's folder and may be far larger.
func (b *Backup) copiesHistory() bool { return !strings.HasPrefix(b.Cluster.History.Store, "s3://") }

// segments returns the store that Restore reads.
func (b *Backup) segments() (objects.Store, error) {
	if b.copiesHistory() {
		return objects.Folder(b.FS, b.FS.PathJoin(b.Dir, "history")), nil
	}
	return objects.Open(b.Cluster.HistoryStore())
}

// A Schedule says what Keep does.
type Schedule struct {
	Groups []entry.Group // nil for all that there are at each round
	// Every is the time between snapshots. With 0, Keep takes one of each group and returns.
	Every time.Duration
}

type keeper struct {
	*Backup
	Schedule
	net     *peers.Network
	work    folder
	results map[entry.Group]uint64 // how many each snapshot of this run has
}

// Keep takes snapshots and copies history. It goes on from what the folder has, however old that is.
func (b *Backup) Keep(ctx context.Context, net *peers.Network, schedule Schedule) error {
	if len(net.History()) == 0 {
		return errors.New("a backup needs the network's history, and it has no history node")
	}
	root := b.root()
	if err := root.make(); err != nil {
		return err
	}
	lock, err := b.FS.Lock(root.in("lock").path)
	if err != nil {
		return fmt.Errorf("is another backup using %s? %w", b.Dir, err)
	}
	defer lock.Close()
	k := &keeper{Backup: b, Schedule: schedule, net: net, work: root.in("work"), results: map[entry.Group]uint64{}}
	id, err := b.claim(ctx, net)
	if err != nil {
		return err
	}
	if err := k.work.make(); err != nil {
		return err
	}
	if !b.copiesHistory() {
		return k.rounds(ctx)
	}
	store, _ := b.segments() // a folder always opens
	copied := catalog.New(store, b.Cluster)
	if err := errors.Join(store.Create(ctx), history.AddLabel(ctx, store, id.Log), copied.Refresh(ctx, true)); err != nil {
		return err
	}
	if k.Every == 0 {
		return errors.Join(k.rounds(ctx), k.copyHistory(ctx, copied))
	}
	var copier sync.WaitGroup
	defer copier.Wait()
	copier.Go(func() {
		for ctx.Err() == nil {
			if err := k.copyHistory(ctx, copied); err != nil && ctx.Err() == nil {
				k.Log.Error("the copy of history is falling behind", "error", err)
			}
			wait.For(ctx, min(copyEvery, k.Cluster.Retention()/4))
		}
	})
	return k.rounds(ctx)
}

// copyHistory takes from each history node what the copy lacks. It fails if none would give that.
func (k *keeper) copyHistory(ctx context.Context, copied *catalog.Catalog) error {
	nodes, shown := k.net.History(), time.Now()
	var failures []error
	for _, m := range nodes {
		err := copied.Copy(ctx, m.Peer, func(next segment.Ref) {
			if time.Since(shown) > showEvery {
				k.Log.Info("copying history", "from", m.Name, "block", next.FirstBlock)
				shown = time.Now()
			}
		})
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

// rounds takes snapshots on schedule. A group that fails is tried again in the next round.
func (k *keeper) rounds(ctx context.Context) error {
	for ctx.Err() == nil {
		next := time.Now().Add(k.Every)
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
		if k.Every == 0 {
			return errors.Join(failures...)
		}
		if len(failures) > 0 {
			next = time.Now().Add(min(k.Every, patience))
		}
		wait.For(ctx, time.Until(next))
	}
	return ctx.Err()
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
