package backup

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/dustin/go-humanize"

	"weft.dev/weft/internal/host/store"
	"weft.dev/weft/internal/host/upload"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/layers"
	"weft.dev/weft/internal/platform/objects"
	"weft.dev/weft/internal/platform/peers"
)

// An uploaded snapshot has a folder like any other, and is published, set aside and removed like any other.
// But that folder holds only an upload.Snapshot, twice. The state lies in the uploads' store, in layers that snapshots share.

const (
	uploadFile = "uploaded"

	// DefaultBytesPerSecond takes a host about ten minutes for 20 GB. journal/uploaded-backups.md has what it costs clients.
	DefaultBytesPerSecond = 32 << 20
	// DefaultKeep holds for uploads, where an old snapshot costs only what has changed since.
	DefaultKeep = 24 * time.Hour
	// uploadStall is how long an upload may make no progress before another replica is asked.
	uploadStall = 2 * patience
	// storePatience is how long a host may take to store what the log has.
	storePatience = 5 * time.Second
)

// IsUploaded reports whether a snapshot's state lies in the uploads' store.
func (f Folder) IsUploaded() bool {
	return f.In(uploadFile).Stat() == nil || f.In(uploadFile).Spare().Stat() == nil
}

func (f Folder) readUpload() (s upload.Snapshot, _ error) {
	err := f.In(uploadFile).ReadEither(func(f Folder) error { return f.ReadChecked(&s) })
	return s, err
}

// writeUpload replaces one copy of a snapshot's description after the other, since either may be the only good one.
func (f Folder) writeUpload(s upload.Snapshot) error {
	return errors.Join(f.In(uploadFile).WriteChecked(s), f.In(uploadFile).Spare().WriteChecked(s))
}

// readUpload returns a snapshot's description, with the address that its store has now.
func (b *Backup) readUpload(snapshot Folder) (upload.Snapshot, error) {
	s, err := snapshot.readUpload()
	if err == nil {
		s.Place.Address = cmp.Or(b.Uploads, b.loadPolicy().Addresses[s.Place.Series], s.Place.Address)
	}
	return s, err
}

// download is copyWhole for an uploaded snapshot.
func (b *Backup) download(ctx context.Context, snapshot, to Folder) (whole bool, _ error) {
	s, err := b.readUpload(snapshot)
	if err != nil {
		return b.judgeUpload(snapshot, err, IsDamagedSnapshot(ctx, err))
	}
	if err := to.Remove(); err != nil {
		return false, err
	}
	var done, looked int64
	shown := time.Now()
	err = s.Download(ctx, b.Dialer(), to.FS, to.Path, func(bytes int) {
		if done += int64(bytes); done-looked < 1<<20 {
			return
		}
		if looked = done; time.Since(shown) > ShowEvery {
			b.Log.Info("downloading", "snapshot", snapshot.Path, "done", showBytes(done), "of", showBytes(s.Stack.Bytes))
			shown = time.Now()
		}
	})
	return b.judgeUpload(snapshot, err, isDamagedLayer(err))
}

// examineUpload is Examine for an uploaded snapshot.
func (b *Backup) examineUpload(ctx context.Context, snapshot Folder) (_ store.Origin, whole bool, _ error) {
	s, err := b.readUpload(snapshot)
	isDamaged := IsDamagedSnapshot(ctx, err)
	if err == nil {
		err = b.checkListed(ctx, &s)
		isDamaged = isDamagedLayer(err)
	}
	whole, err = b.judgeUpload(snapshot, err, isDamaged)
	return s.Origin, whole, err
}

func (b *Backup) checkListed(ctx context.Context, s *upload.Snapshot) error {
	from, err := s.Open(ctx, b.Dialer())
	if err != nil {
		return err
	}
	listed, err := from.List(ctx, s.Stack.Directory, "")
	if err != nil {
		return fmt.Errorf("listing %v: %w", from, err)
	}
	return s.Stack.CheckListed(listed)
}

// judgeUpload leaves an error only if that says nothing of the snapshot, as when its store is away.
func (b *Backup) judgeUpload(snapshot Folder, err error, isDamaged bool) (whole bool, _ error) {
	if !isDamaged {
		return err == nil, err
	}
	b.Log.Warn("a snapshot is damaged", "folder", snapshot.Path, "error", err)
	return false, nil
}

func isDamagedLayer(err error) bool {
	_, is := errors.AsType[*layers.DamageError](err)
	return is
}

func showBytes(n int64) string { return humanize.IBytes(uint64(n)) }

// scrubUpload sets a snapshot aside whose objects are missing. Their contents are read by the host that makes the next one.
func (k *keeper) scrubUpload(ctx context.Context, g entry.Group, position uint64) error {
	snapshot := k.Root().Snapshot(g, position)
	_, whole, err := k.examineUpload(ctx, snapshot)
	k.changing.Lock()
	defer k.changing.Unlock()
	var s upload.Snapshot
	switch file := snapshot.In(uploadFile); {
	case !snapshot.Exists(): // it has been published or removed meanwhile
		return nil
	case errors.Is(err, upload.ErrAway) && k.isOfEarlierSeries(snapshot):
		k.Log.Warn("an earlier backup can't be checked, and is kept until --keep has passed", "snapshot", snapshot.Path, "error", err)
		return nil
	case err != nil:
		return err
	case !whole:
		k.damaged.Store(g, true)
		return k.Root().SetAside(g, position, DamagedPrefix)
	case file.ReadChecked(&s) != nil || file.Spare().ReadChecked(&s) != nil:
		if s, err = snapshot.readUpload(); err != nil {
			return err
		}
		return snapshot.writeUpload(s)
	}
	return nil
}

// isOfEarlierSeries reports whether the uploads have begun anew since a snapshot: in another store, or in one that was made again after a recovery.
func (k *keeper) isOfEarlierSeries(snapshot Folder) bool {
	s, err := k.readUpload(snapshot)
	return err == nil && s.Place.Series != k.loadPolicy().Place.Series
}

// upload is snapshot for a backup whose hosts upload. Any number of groups may be at it at once.
func (k *keeper) upload(ctx context.Context, g entry.Group, place upload.Place, to objects.Store) (err error) {
	old, _, err := k.Root().newest(g)
	if err != nil {
		return err
	}
	sources, _, current := k.sources(ctx, g, entry.Position(old))
	if len(sources) == 0 {
		return errNoSource
	}
	base := upload.Snapshot{Place: place}
	if base.Stack, _, err = k.inUse(g, fmt.Sprintf("%016x-group-%d", place.Series, g)); err != nil {
		return err
	}
	k.damaged.Delete(g)
	var progress *protocol.UploadProgress
	var failures error
	for _, m := range k.inTurn(ctx, sources) {
		if progress, err = k.askToUpload(ctx, m, base); err == nil || ctx.Err() != nil {
			break
		}
		failures = errors.Join(failures, fmt.Errorf("%s: %w", m.Name, err))
	}
	if err != nil {
		return cmp.Or(ctx.Err(), failures)
	}
	var s upload.Snapshot
	if err := json.Unmarshal(progress.Snapshot, &s); err != nil {
		return err
	}
	k.Log.Info("uploaded a snapshot", "group", g, "position", s.Origin.Position,
		"state", showBytes(s.Stack.Bytes), "written", showBytes(s.Stack.Layers[len(s.Stack.Layers)-1].Bytes()))
	made := k.work.In(GroupPrefix(g) + "new")
	if err := errors.Join(made.Remove(), made.Make(), made.In(uploadFile).WriteCheckedTwice(s), k.setAsideAllWith(g, progress.Damaged)); err != nil {
		return err
	}
	if err := k.admit(ctx, g, made, s.Origin); err != nil {
		return err
	}
	if err := k.sweep(ctx, g, to, &s); errors.Is(err, layers.ErrShared) { // the other copy may have swept this upload
		return fmt.Errorf("%w. The next round uploads everything again, in directories of its own", err)
	} else if err != nil {
		k.Log.Warn("can't delete the layers that no snapshot needs", "group", g, "error", err)
	}
	if !current {
		return errStranded
	}
	return nil
}

// inTurn orders a group's hosts for an upload. The last replicas have the most to spare. But the first is one that has stored the log
// up to its present end, if any does so soon: a snapshot should be no older than its round.
func (k *keeper) inTurn(ctx context.Context, hosts []*peers.Member) []*peers.Member {
	slices.Reverse(hosts)
	call, cancel := context.WithTimeout(ctx, storePatience)
	defer cancel()
	head, err := k.net.Latest(call)
	for i := 0; i < len(hosts) && err == nil; i++ {
		call, cancel := context.WithTimeout(ctx, storePatience)
		_, behind := protocol.Outcomes.Call(call, hosts[i].Peer, &protocol.OutcomesRequest{After: head.Position, Last: head.Position})
		if cancel(); behind == nil {
			return slices.Concat(hosts[i:], hosts[:i])
		}
	}
	return hosts
}

// renewUpload takes a new upload at the position of a group's last snapshot, as an idle network gives. That snapshot stays if it is whole:
// the new one has seen later blocks, so no recovery that ends before those could use it. Only a change of the series replaces its layers.
func (k *keeper) renewUpload(ctx context.Context, g entry.Group, position uint64, made Folder) (isStillThere bool, _ error) {
	k.changing.Lock()
	present := k.Root().Snapshot(g, position)
	isUploaded := present.IsUploaded()
	old, unread := k.readUpload(present)
	k.changing.Unlock()
	s, err := made.readUpload()
	if err != nil || !isUploaded {
		return true, err
	}
	if unread != nil || old.Stack.Directory != s.Stack.Directory {
		if unread == nil && k.areBothConfirmed(ctx, g, made, old.Origin, s.Origin) { // and so have the same state
			s.Origin.Reached = old.Origin.Reached
		}
		k.changing.Lock()
		defer k.changing.Unlock()
		return true, k.Root().Snapshot(g, position).writeUpload(s)
	}
	// The host has just read the layers that the two share.
	if !slices.ContainsFunc(old.Stack.Layers, func(l layers.Layer) bool { return !s.Stack.Has(l.ID) }) {
		return true, err
	}
	from, err := old.Open(ctx, k.Dialer())
	if err == nil {
		err = old.Stack.Read(ctx, from)(func(_, _ []byte) error { return nil })
	}
	if damage, isDamaged := errors.AsType[*layers.DamageError](err); isDamaged {
		return false, k.setAsideAllWith(g, []uint64{damage.Layer})
	}
	return true, err
}

// areBothConfirmed reports whether history confirms two origins of a snapshot. It waits for the block of the later.
func (k *keeper) areBothConfirmed(ctx context.Context, g entry.Group, snapshot Folder, earlier, later store.Origin) bool {
	if k.awaitHistory(ctx, later.Reached.Block, patience) != nil {
		return false
	}
	return k.past().CheckOrigin(ctx, g, snapshot, earlier) == nil && k.past().CheckOrigin(ctx, g, snapshot, later) == nil
}

// askToUpload returns once a host has finished, failed or stalled.
func (k *keeper) askToUpload(ctx context.Context, host *peers.Member, base upload.Snapshot) (*protocol.UploadProgress, error) {
	request := &protocol.UploadRequest{ID: rand.Uint64(), BytesPerSecond: cmp.Or(k.BytesPerSecond, DefaultBytesPerSecond)}
	request.Base, _ = json.Marshal(base) // it holds only names and numbers
	var done int64
	for moved, shown := time.Now(), time.Now(); time.Since(moved) < uploadStall; {
		call, cancel := context.WithTimeout(ctx, patience/3)
		progress, err := protocol.Upload.Call(call, host.Peer, request)
		if cancel(); err != nil || progress.Snapshot != nil {
			return progress, err
		}
		if progress.Bytes != done {
			done, moved = progress.Bytes, time.Now()
		}
		if time.Since(shown) > ShowEvery {
			k.Log.Info("uploading", "host", host.Name, "read", showBytes(done))
			shown = time.Now()
		}
	}
	return nil, fmt.Errorf("its upload has made no progress for %v", uploadStall)
}

// eachUpload visits a group's uploaded snapshots, the newest first. The caller holds changing.
func (k *keeper) eachUpload(g entry.Group, visit func(position uint64, s *upload.Snapshot) error) error {
	positions, err := k.Root().Snapshots(g)
	for i := 0; i < len(positions) && err == nil; i++ {
		snapshot := k.Root().Snapshot(g, positions[i])
		s, unread := snapshot.readUpload()
		switch {
		case unread == nil:
			err = visit(positions[i], &s)
		case !IsDamagedSnapshot(context.Background(), unread): // a copied snapshot's lack of the file counts as that too
			err = unread
		}
	}
	return err
}

// inUse returns the newest of a group's snapshots in a directory, or else an empty stack, and the layers that any of its snapshots needs.
func (k *keeper) inUse(g entry.Group, directory string) (newest layers.Stack, needed map[uint64]bool, _ error) {
	k.changing.Lock()
	defer k.changing.Unlock()
	newest.Directory, needed = directory, map[uint64]bool{}
	err := k.eachUpload(g, func(_ uint64, s *upload.Snapshot) error {
		if s.Stack.Directory == directory && newest.Layers == nil {
			newest = s.Stack
		}
		for _, l := range s.Stack.Layers {
			needed[l.ID] = true
		}
		return nil
	})
	return newest, needed, err
}

// sweep deletes the layers that no snapshot needs any more, and what failed uploads have left.
// It follows a new snapshot, so that nothing goes of a damaged one that may still be a group's last.
func (k *keeper) sweep(ctx context.Context, g entry.Group, from objects.Store, made *upload.Snapshot) error {
	_, needed, err := k.inUse(g, made.Stack.Directory)
	if err != nil {
		return err
	}
	return layers.Sweep(ctx, from, made.Stack.Directory, needed, func() error { return k.takeTurn(ctx, made.Place, from) })
}

// setAsideAllWith does that to the snapshots that need one of some damaged layers.
func (k *keeper) setAsideAllWith(g entry.Group, damaged []uint64) error {
	if len(damaged) == 0 {
		return nil
	}
	k.changing.Lock()
	defer k.changing.Unlock()
	return k.eachUpload(g, func(position uint64, s *upload.Snapshot) error {
		if !slices.ContainsFunc(damaged, s.Stack.Has) {
			return nil
		}
		k.Log.Warn("a snapshot is damaged, and is set aside", "group", g, "position", position)
		return k.Root().SetAside(g, position, DamagedPrefix)
	})
}
