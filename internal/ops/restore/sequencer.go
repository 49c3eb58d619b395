package restore

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"slices"
	"strings"

	"weft.dev/weft/internal/history/catalog"
	"weft.dev/weft/internal/ops/backup"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/sequencer/order"
	"weft.dev/weft/internal/sequencer/raftstore"
)

const (
	// seededFolder has a file for each sequencer that has been given the start of a recovered log. It holds the number of that attempt.
	seededFolder = "seeded"
	// SeedingFile has the same number in the sequencer's folder, until the seed is whole.
	SeedingFile = "seeding"
)

// To begin a log again under the same name would give its positions a second meaning.
var errHasRun = errors.New(`a sequencer is restored only once, right after "weft recover", and either this log has run since, or this sequencer was restored before. ` +
	`If most sequencers have their disks, start this one on an empty folder; otherwise run "weft recover" again, and restore every node`)

func restoreSequencer(ctx context.Context, b *backup.Backup, id backup.Identity, own *node.Folder) (string, error) {
	seeding := backup.Folder{FS: own.Env.FS, Path: own.Env.Dir}.In(SeedingFile)
	if own.WasBound { // it may have saved transactions since
		return "has this log already, and was left as it is", seeding.Remove()
	}
	sealed, err := b.History(ctx, id)
	if err != nil {
		return "", err
	}
	end := sealed.End().LastBlock
	if shared := b.SharedFolder(ctx, id); shared != nil && id.CheckLabel(ctx, shared) == nil {
		live := catalog.New(id.Lineage().In(shared), b.Cluster)
		if err := live.Refresh(ctx, true); err != nil {
			return "", err
		}
		end = max(end, live.End().LastBlock)
	}
	if id.Former == nil || end+1 != id.FirstBlock {
		return "", errHasRun
	}
	store, err := b.SegmentsOf(id)
	if err != nil {
		return "", err
	}
	l := b.LoadLedger(id)
	if err := b.AdvanceLedger(ctx, l, sealed, store, nil); err != nil {
		return "", err
	}
	teams, err := b.LoadTeams()
	if err != nil {
		return "", err
	}
	if teams.Export, err = order.ReserveTeams(teams.Export, teams.LastNumber); err != nil {
		return "", err
	}
	quarantines, err := b.LoadQuarantines()
	if err != nil {
		return "", err
	}
	release, err := b.FindImport(backup.Folder{}, backup.NodeFolder{FS: own.Env.FS, Dir: own.Env.Dir}).Lend(ctx, own.Env)
	if err != nil {
		return "", err
	}
	defer release()
	if err := UseUpSeed(b, id, own.Env.Self.Name, seeding); err != nil {
		return "", err
	}
	if err := raftstore.Seed(ctx, own, l, teams.Export, quarantines[id.Log]); err != nil {
		return "", err
	}
	if err := own.Bind(); err != nil {
		return "", err
	}
	return fmt.Sprintf("has the log up to position %d", l.Head.Position), seeding.Remove()
}

// UseUpSeed records in the backup that a sequencer is being seeded. It refuses if that has happened before,
// unless it was in this very folder, and did not end.
func UseUpSeed(b *backup.Backup, id backup.Identity, name string, seeding backup.Folder) error {
	seeded := b.Root().In(seededFolder)
	used := seeded.In(fmt.Sprintf("%016x-%s", id.Log, name))
	var earlier, attempt uint64
	if err := used.ReadJSON(&earlier); !errors.Is(err, fs.ErrNotExist) {
		if err == nil && (seeding.ReadJSON(&attempt) != nil || attempt != earlier) {
			err = errHasRun
		}
		return err
	}
	attempt = rand.Uint64()
	if err := seeding.WriteJSON(attempt); err != nil {
		return err
	}
	if err := errors.Join(seeded.Make(), used.WriteJSON(attempt)); err != nil {
		return fmt.Errorf("the backup must be writable, to record that this sequencer has been restored: %w", err)
	}
	return nil
}

// AssumeSeeded makes WasSeeded true of a log.
func AssumeSeeded(b *backup.Backup, log uint64) error {
	seeded := b.Root().In(seededFolder)
	return errors.Join(seeded.Make(), seeded.In(fmt.Sprintf("%016x-unknown", log)).WriteJSON(0))
}

// WasSeeded reports whether the backup has a record that some sequencer was given the start of a log.
func WasSeeded(b *backup.Backup, log uint64) (bool, error) {
	names, err := b.Root().In(seededFolder).List()
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, fmt.Sprintf("%016x-", log)) }), err
}
