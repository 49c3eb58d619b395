package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"weft.dev/weft/internal/history"
	"weft.dev/weft/internal/host/upload"
	"weft.dev/weft/internal/platform/layers"
	"weft.dev/weft/internal/platform/naming"
	"weft.dev/weft/internal/platform/objects"
	"weft.dev/weft/internal/platform/wait"
)

// This file says where hosts upload, and makes sure that no other copy of the backup's folder uses the same directories there.

const policyFile = "policy"

// A policy is the content of policyFile: what the operator has asked for, so that a round without flags does the same.
type policy struct {
	Keep time.Duration
	// Place takes the uploads of Log. Each log has its own series, so a recovered copy of the folder deletes nothing that the original needs.
	Place upload.Place
	Log   uint64
	// Addresses says where each series was last seen, since a store may be moved.
	Addresses map[uint64]string
	// Folder is the backup's path when Place's series began. A copy elsewhere deletes nothing of that series, even if it runs first.
	Folder string
	// Inode is that of the log's mark in Folder, or 0 if it is not known. A copy at the same path of another machine has another.
	Inode uint64
	// Turns has all of this folder's that the series may still have.
	Turns []layers.Turn
}

// loadPolicy returns zero if there is none that can be read.
func (b *Backup) loadPolicy() (p policy) {
	err := b.Root().In(policyFile).ReadEither(func(f Folder) error { return f.ReadChecked(&p) })
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		b.Log.Warn("the backup no longer says where hosts upload, and how long it keeps snapshots", "error", err)
	}
	return p
}

// renewPolicy saves what the schedule asks for, and returns the place for uploads. A folder that has lost its policy begins a new series.
func (k *keeper) renewPolicy(ctx context.Context) (upload.Place, error) {
	old := k.loadPolicy()
	p := old
	p.Keep, p.Log, p.Addresses = cmp.Or(k.Schedule.Keep, old.Keep), k.id.Log, map[uint64]string{}
	maps.Copy(p.Addresses, old.Addresses)
	if p.Place.Address = cmp.Or(k.Upload, old.Place.Address); p.Place.Address != "" {
		p.Keep = cmp.Or(p.Keep, DefaultKeep)
		if p.Place != old.Place || p.Log != old.Log {
			if err := p.settle(ctx, k.Backup, p.Log == old.Log); err != nil {
				return p.Place, fmt.Errorf("the uploads' store: %w", err)
			}
		}
	}
	if p.Keep == 0 || p.Keep == old.Keep && p.Place == old.Place && p.Log == old.Log {
		return p.Place, nil
	}
	return p.Place, k.Root().In(policyFile).WriteCheckedTwice(p)
}

// settle makes the place's store. It begins a series there, unless the present one may go on, and has been moved there.
func (p *policy) settle(ctx context.Context, b *Backup, mayGoOn bool) error {
	to, err := objects.OpenOver(b.Dialer(), p.Place.Address)
	if err != nil {
		return err
	}
	to = objects.WithDeadlines(to)
	if err := to.Create(ctx); err != nil {
		return err
	}
	if err := checkNotHistorys(ctx, to); err != nil {
		return err
	}
	for series := range p.Addresses {
		if _, err := (upload.Place{Address: p.Place.Address, Series: series}).Open(ctx, b.Dialer()); err == nil {
			p.Addresses[series] = p.Place.Address
		}
	}
	if mayGoOn && p.Addresses[p.Place.Series] == p.Place.Address {
		return nil
	}
	return p.beginSeries(ctx, b, to)
}

// checkNotHistorys keeps the first label of uploads out of a store of history, where version 4 would take it for another network's.
func checkNotHistorys(ctx context.Context, to objects.Store) error {
	labels, err := to.List(ctx, objects.Labels, "")
	hasUploads := slices.ContainsFunc(labels, func(o objects.Object) bool { return naming.Scan(o.Name, objects.UploadsLabelFormat, new(uint64)) })
	if err != nil || hasUploads {
		return err
	}
	logs, err := history.Labels(ctx, to)
	if len(logs) > 0 {
		return fmt.Errorf("%v is a store of history: give --upload another folder, or another prefix of the bucket. Nothing was changed", to)
	}
	return err
}

func (p *policy) beginSeries(ctx context.Context, b *Backup, to objects.Store) (err error) {
	if p.Folder, err = filepath.Abs(b.Dir); err != nil {
		return err
	}
	p.Place.Series, p.Turns, p.Inode = rand.Uint64(), nil, 0
	p.Addresses[p.Place.Series] = p.Place.Address
	return addLabel(ctx, to, p.Place, p.Log)
}

func addLabel(ctx context.Context, to objects.Store, place upload.Place, log uint64) error {
	content := fmt.Sprintf("a backup of log %016x\n", log)
	return to.Put(ctx, place.Label(), strings.NewReader(content), int64(len(content)))
}

// renewLabel writes a lost one again, which hosts of version 4 need.
func (k *keeper) renewLabel(ctx context.Context, to objects.Store, place upload.Place) error {
	if isLabelled, err := place.IsLabelled(ctx, to); isLabelled || err != nil || checkNotHistorys(ctx, to) != nil {
		return err
	}
	return addLabel(ctx, to, place, k.id.Log)
}

// openSeries returns the place for a round of uploads, which no other copy of the folder has used.
// If one has, the folder begins a new series. So will that one, and neither deletes anything more of the old.
func (k *keeper) openSeries(ctx context.Context) (upload.Place, objects.Store, error) {
	place, err := k.renewPolicy(ctx)
	if err != nil {
		return place, nil, err
	}
	to, err := place.Open(ctx, k.Dialer())
	if err != nil {
		return place, nil, fmt.Errorf("%w. If it is lost for good, give another with --upload", err)
	}
	if err := k.renewLabel(ctx, to, place); err != nil {
		return place, nil, err
	}
	if err := k.takeTurn(ctx, place, to); !errors.Is(err, layers.ErrShared) {
		return place, to, err
	}
	k.Log.Warn("this folder has been copied or moved, so it uploads everything again, and deletes no more of its earlier directories",
		"store", to.String(), "earlier", fmt.Sprintf("%016x-*", place.Series))
	p := k.loadPolicy()
	if p.Place != place {
		return place, nil, k.errLostPolicy()
	} else if err := p.beginSeries(ctx, k.Backup, to); err != nil {
		return place, nil, err
	} else if err := k.Root().In(policyFile).WriteCheckedTwice(p); err != nil {
		return place, nil, err
	}
	return p.Place, to, k.takeTurn(ctx, p.Place, to)
}

// The folder that was read may then be an empty mount point.
func (k *keeper) errLostPolicy() error {
	return fmt.Errorf("%s has lost its file %q", k.Dir, policyFile)
}

// turns lets groups that end their uploads at about the same time share a turn.
type turns struct {
	begun atomic.Uint64
	lock  wait.Mutex
	taken uint64      // the count of begun for the last that succeeded
	last  layers.Turn // and that turn
}

// takeTurn returns nil once a turn that began after the call has succeeded.
func (k *keeper) takeTurn(ctx context.Context, place upload.Place, to objects.Store) error {
	before := k.turns.begun.Load()
	k.turns.lock.Lock()
	defer k.turns.lock.Unlock()
	if k.turns.taken > before {
		return nil
	}
	count, p := k.turns.begun.Add(1), k.loadPolicy()
	turn, directory := layers.Turn(rand.Uint64()), place.Turns()
	inode := k.Root().Numbered(MarkPrefix, k.id.Log).inode()
	if p.Place != place {
		return k.errLostPolicy()
	} else if path, err := filepath.Abs(k.Dir); err != nil {
		return err
	} else if path != p.Folder || p.Inode != 0 && p.Inode != inode {
		return cmp.Or(turn.Leave(ctx, to, directory), layers.ErrShared)
	}
	p.Inode = inode
	earlier := p.Turns[max(slices.Index(p.Turns, k.turns.last), 0):]
	p.Turns = append(slices.Clip(earlier), turn)
	if err := k.Root().In(policyFile).WriteCheckedTwice(p); err != nil {
		return err
	}
	if err := turn.Take(ctx, to, directory, earlier); err != nil {
		return err
	}
	k.turns.taken, k.turns.last = count, turn
	return nil
}
