package backup

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"weft.dev/weft/internal/history/segment"
	"weft.dev/weft/internal/host/upload"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/ledger"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/database"
	"weft.dev/weft/internal/platform/health"
)

const (
	// manifestPrefix and a block's number name a folder with manifestFile, and the ledger of that block.
	manifestPrefix = "manifest-"
	manifestFile   = "manifest"
	// onceDue is when a backup without a schedule counts as too old. It suits a daily one.
	onceDue = 25 * time.Hour
)

// A Manifest is a whole backup: a published snapshot of each group, and a ledger that has passed them all. With history, it leads to
// its own position and every later one. For as long as it is kept, so are those snapshots, and Needs keeps that history.
type Manifest struct {
	Log uint64
	// Block and Position are the ledger's. Time is the first second that is wholly after that block.
	Block    uint64
	Position entry.Position
	Time     time.Time

	Snapshots map[entry.Group]uint64
	Teams     *protocol.TeamsExport // for their accounts; nil if none was old enough
	// NeedsAfter is the position after which a recovery from it reads history.
	NeedsAfter entry.Position
}

// Manifests returns those that are part of a log's past, the oldest first. It passes over damaged ones.
func (b *Backup) Manifests(id Identity) (kept []Manifest, _ error) {
	blocks, err := b.Root().Numbers(manifestPrefix)
	for _, block := range slices.Backward(blocks) {
		var m Manifest
		switch unread := b.Root().Numbered(manifestPrefix, block).In(manifestFile).ReadEither(func(f Folder) error { return f.ReadChecked(&m) }); {
		case unread == nil && id.Lineage().Has(segment.Ref{Log: m.Log, LastBlock: m.Block}):
			kept = append(kept, m)
		case unread == nil:
		case IsDamagedSnapshot(context.Background(), unread):
			b.Log.Warn("a manifest is damaged", "error", unread)
		default:
			err = errors.Join(err, unread)
		}
	}
	return kept, err
}

// Lacking returns the groups whose snapshots a manifest names, and which have since been set aside or lost.
func (b *Backup) Lacking(m Manifest) (groups []entry.Group) {
	for _, g := range slices.Sorted(maps.Keys(m.Snapshots)) {
		if !b.Root().Numbered(GroupPrefix(g), m.Snapshots[g]).Exists() {
			groups = append(groups, g)
		}
	}
	return groups
}

// OutOfReach returns the addresses of those of a manifest's stores of uploads that can't be used here.
// It asks each series only once, and notes the answer in isAway.
func (b *Backup) OutOfReach(ctx context.Context, m Manifest, isAway map[upload.Place]bool) (addresses []string) {
	for g, position := range m.Snapshots {
		s, err := b.readUpload(b.Root().Snapshot(g, position))
		if err != nil { // it is copied, or Lacking
			continue
		}
		if _, isAsked := isAway[s.Place]; !isAsked {
			_, err := s.Open(ctx, b.Dialer())
			isAway[s.Place] = err != nil
		}
		if address, _, _ := strings.Cut(s.Place.Address, "?"); isAway[s.Place] && !slices.Contains(addresses, address) {
			addresses = append(addresses, address)
		}
	}
	return addresses
}

// ReviveNamed takes back the snapshots that manifests name, and that a recovery of version 4 has set aside because their groups were removed.
// They are of the log's past, as their manifests are, and whoever uses one checks it.
func (b *Backup) ReviveNamed(id Identity, removed []entry.Group) error {
	kept, err := b.Manifests(id)
	for _, m := range kept {
		for _, g := range b.Lacking(m) {
			if lost := b.Root().Numbered(LostPrefix+GroupPrefix(g), m.Snapshots[g]); slices.Contains(removed, g) && lost.Exists() {
				err = errors.Join(err, lost.MoveTo(b.Root().Numbered(GroupPrefix(g), m.Snapshots[g])))
			}
		}
	}
	return err
}

// KeptLedger returns that of the last manifest up to a block, or else that of the genesis.
func (b *Backup) KeptLedger(id Identity, block uint64) *ledger.Ledger {
	kept, _ := b.Manifests(id) // without those, the nonces are reported as missing
	for _, m := range slices.Backward(kept) {
		if m.Block > block {
			continue
		}
		if l := b.ReadLedger(b.Root().Numbered(manifestPrefix, m.Block).In(LedgerFile)); l.Head.Block == m.Block {
			return l
		}
	}
	return ledger.New(b.Cluster)
}

// expireManifests removes all but those that a recovery to a time within Schedule.Keep may need, and returns those.
// One that lacks a snapshot takes the place of no earlier one.
func (k *keeper) expireManifests() ([]Manifest, error) {
	kept, err := k.Manifests(k.id)
	blocks, unlisted := k.Root().Numbers(manifestPrefix)
	if err := errors.Join(err, unlisted); err != nil || k.Schedule.Keep == 0 { // then the policy may merely be lost
		return kept, err
	}
	for i, m := range slices.Backward(kept) {
		if time.Since(m.Time) >= k.Schedule.Keep && k.Lacking(m) == nil {
			kept = kept[i:]
			break
		}
	}
	for _, block := range blocks {
		if !slices.ContainsFunc(kept, func(m Manifest) bool { return m.Block == block }) {
			err = errors.Join(err, k.Root().Numbered(manifestPrefix, block).Remove())
		}
	}
	return kept, err
}

// freshness knows as of when each group is saved. A round counts only once its snapshot is published.
type freshness struct {
	mu     sync.Mutex
	rounds map[entry.Group][]finishedRound // the oldest first, from the last that is known to be published
	// recorded is when the newest whole backup was begun. Only the ledger's task uses it.
	recorded time.Time
}

type finishedRound struct {
	position uint64 // of the group's newest snapshot after it
	began    time.Time
}

func (f *freshness) note(g entry.Group, position uint64, began time.Time) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.rounds == nil {
		f.rounds = map[entry.Group][]finishedRound{}
	}
	f.rounds[g] = append(f.rounds[g], finishedRound{position, began})
}

// of returns when the last round began that a published snapshot covers, or zero.
func (f *freshness) of(g entry.Group, published uint64) time.Time {
	f.mu.Lock()
	defer f.mu.Unlock()
	for i, r := range slices.Backward(f.rounds[g]) {
		if r.position <= published {
			f.rounds[g] = f.rounds[g][i:]
			return r.began
		}
	}
	return time.Time{}
}

// recordIfWhole writes a manifest, and tells the network, if every group has a newer snapshot than at the last time, and all lead to history's end.
func (k *keeper) recordIfWhole(ctx context.Context) error {
	snapshots, began := map[entry.Group]uint64{}, time.Now()
	for _, g := range k.net.Groups() {
		published, err := k.Root().Numbers(GroupPrefix(g))
		if published = published[firstUpTo(published, k.ledgerHead.Position):]; err != nil || len(published) == 0 {
			return err
		}
		if snapshots[g] = published[0]; k.freshness.of(g, published[0]).Before(began) {
			began = k.freshness.of(g, published[0])
		}
	}
	if !began.After(k.freshness.recorded) {
		return nil
	}
	if _, err := k.checkStarts(ctx); err != nil { // check and watch say so
		return nil
	}
	if k.Schedule.Keep > 0 {
		if err := k.writeManifest(ctx, snapshots); err != nil {
			return fmt.Errorf("writing a manifest: %w", err)
		}
	}
	k.announce(began)
	return nil
}

// writeManifest adds to the snapshots of the present groups those of the removed ones that the ledger still needs.
func (k *keeper) writeManifest(ctx context.Context, snapshots map[entry.Group]uint64) error {
	l := k.LoadLedger(k.id)
	head := l.Head
	m := Manifest{Log: k.id.Log, Block: head.Block, Position: head.Position, Time: time.Unix(int64(head.Time)+1, 0), Snapshots: snapshots, NeedsAfter: head.Position}
	for _, g := range unite(slices.Collect(maps.Keys(snapshots)), Occupied(k.Cluster, l)) {
		if _, isPresent := snapshots[g]; !isPresent {
			published, err := k.Root().Numbers(GroupPrefix(g))
			if err != nil {
				return err
			} else if i := firstUpTo(published, head.Position); i < len(published) {
				snapshots[g] = published[i]
			}
		}
		start, _ := CheckGroupFrom(ctx, k.sealed, l, g, entry.Position(snapshots[g])) // a failure only makes that earlier
		m.NeedsAfter = min(m.NeedsAfter, start)
	}
	if teams, err := k.LoadTeams(); err == nil {
		if m.Teams = LastUpTo(head.Position, teams.Passed, teams.Export); m.Teams != nil {
			m.NeedsAfter = min(m.NeedsAfter, m.Teams.Position)
		}
	}
	draft, named := k.work.In(manifestFile), k.Root().Numbered(manifestPrefix, m.Block)
	if err := errors.Join(draft.Remove(), draft.Make()); err != nil {
		return err
	}
	for _, name := range []string{LedgerFile, LedgerFile + spareSuffix} { // those are replaced, and never changed
		if err := database.LinkOrCopy(k.FS, k.Root().In(name).Path, draft.In(name).Path); err != nil {
			return err
		}
	}
	if err := draft.In(manifestFile).WriteCheckedTwice(m); err != nil {
		return err
	}
	if err := errors.Join(named.Remove(), draft.MoveTo(named)); err != nil {
		return err
	}
	k.Log.Info("wrote a manifest", "position", m.Position, "time", m.Time.UTC())
	return nil
}

// announce tells the history nodes of a whole backup. The next is overdue once it has had twice its time.
func (k *keeper) announce(began time.Time) {
	k.freshness.recorded = began
	allowed := onceDue
	if k.Every > 0 {
		allowed = 2*max(k.Every, time.Since(began)) + ledgerEvery
	}
	note := &protocol.BackupNote{Time: began.Unix(), Due: time.Now().Add(allowed).Unix(), Position: k.ledgerHead.Position}
	if len(health.AskAll(k.net.History(), protocol.NoteBackup, note)) == 0 {
		k.Log.Warn("no history node has taken note of the backup, so the network's status may show an older one")
	}
}

// finishOnce makes sure that a single round of all groups is recorded. Its manifest needs history to pass its snapshots.
func (k *keeper) finishOnce(ctx context.Context, began time.Time) error {
	isPartial := slices.ContainsFunc(k.net.Groups(), func(g entry.Group) bool { return !slices.Contains(k.knownGroups(), g) })
	if isPartial || !k.freshness.recorded.IsZero() {
		return nil
	}
	if k.Schedule.Keep == 0 {
		k.announce(began)
		return nil
	}
	_, latest, err := k.leastEnd(ctx)
	if err == nil {
		err = k.awaitHistory(ctx, latest.Block, patience)
	}
	if err == nil {
		err = k.keepLedger(ctx)
	}
	if k.freshness.recorded.IsZero() {
		return errors.Join(errors.New("the new snapshots don't count yet, since history has not passed them all. Run this again"), err)
	}
	return err
}
