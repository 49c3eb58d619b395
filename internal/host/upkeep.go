package host

import (
	"context"
	"math/rand/v2"
	"time"

	"weft.dev/weft/internal/host/engine"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/snapshot"
	"weft.dev/weft/internal/platform/wait"
)

const (
	// A host considers a sync in each round. These bound what a whole group must run again after a crash, from the log.
	// A sync writes a table, and every so many tables bring a compaction, which cost much the same however few results they hold.
	syncRound       = 5 * time.Second
	syncResults     = 10_000
	quietSyncRounds = 6  // with fewer results than that
	idleSyncRounds  = 12 // if only the position or the proof has moved

	prunesPerRetention = 8
	holdAfterUse       = 5 * time.Second
	longestHold        = time.Hour
)

func (r *replica) sync(ctx context.Context) error {
	every := min(syncRound, max(r.env.Cluster.Retention()/4/quietSyncRounds, engine.StoreEvery))
	synced := r.store.Count()
	seen := synced
	// Hosts that start together would otherwise all sync together.
	for round, pause := rand.N(idleSyncRounds), rand.N(every); wait.For(ctx, pause); round, pause = round+1, every {
		count := r.store.Count()
		if isSyncDue(round, count-synced, count-seen) || r.store.IsSurveying() {
			if err := r.store.Sync(); err != nil {
				return err
			}
			synced = count
		}
		seen = count
	}
	return ctx.Err()
}

// isSyncDue takes how many results the store has got since its last sync, and since the last round.
func isSyncDue(round int, unsynced, recent uint64) bool {
	if unsynced == 0 {
		return round%idleSyncRounds == 0
	}
	hasBecomeIdle := recent == 0 // a sync lets it give back its memory
	return unsynced >= syncResults || hasBecomeIdle || round%quietSyncRounds == 0
}

// A milestone is a position that the log had reached by some time.
type milestone struct {
	position entry.Position
	at       time.Time
}

// prune goes by this process's monotonic clock, so that no jump of a wall clock shortens the retention.
// It keeps whatever history has not sealed. An archive host keeps everything.
func (r *replica) prune(ctx context.Context) error {
	if r.env.Self.Archive {
		return nil
	}
	retention := r.env.Cluster.Retention()
	milestones := r.oldMilestones()
	every := max(retention/prunesPerRetention, engine.StoreEvery)
	var neededAt time.Time
	for wait.For(ctx, every) {
		milestones = append(milestones, milestone{r.position(), time.Now()})
		// Whoever copies a snapshot needs all results since, even if that takes longer than the retention.
		// A damaged store gives no snapshot, so its results are all that a replica could catch up with.
		if r.lent.Swap(false) || snapshot.Offered(r.env) || r.scrubber.Damage() != nil && len(r.others()) > 0 {
			neededAt = time.Now()
		}
		if time.Since(neededAt) < holdAfterUse && time.Since(milestones[0].at) < retention+longestHold {
			continue
		}
		var before entry.Position
		sealed := r.engines.TakeSealed() // history's claim is used once, and then a relay has to renew it
		for len(milestones) > 0 && time.Since(milestones[0].at) > retention && uint64(milestones[0].position) <= sealed {
			before, milestones = milestones[0].position, milestones[1:]
		}
		// A host that stands still may be needed as it is: for a vote, or as the last copy.
		if r.engines.Running() == nil {
			continue
		}
		if r.reserve.LacksRoom() { // its snapshots end where it is durable, and need the results since
			before = min(before, r.store.Durable())
		}
		if err := r.store.Prune(before); err != nil {
			return err
		}
	}
	return ctx.Err()
}

// oldMilestones dates some stored results, as if the newest of them were of now. Without them a host that
// restarts often would never prune. It counts blocks: a jump of the leader's clock adds only one.
func (r *replica) oldMilestones() (milestones []milestone) {
	var records []protocol.Record
	first, last := r.store.Oldest(), r.position()
	for i := range entry.Position(prunesPerRetention) {
		if results, _, _ := r.store.Results(first+(last-first)*i/prunesPerRetention, 0, 0); len(results) > 0 {
			records = append(records, results[0].Record)
		}
	}
	for _, record := range records {
		age := time.Duration(records[len(records)-1].Block-record.Block) * entry.BlockInterval
		milestones = append(milestones, milestone{record.Position, time.Now().Add(time.Second - age)}) // with a second to spare
	}
	return milestones
}
