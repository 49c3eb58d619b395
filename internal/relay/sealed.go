package relay

import (
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/database"
	"weft.dev/weft/internal/platform/health"
	"weft.dev/weft/internal/platform/wait"
	"weft.dev/weft/internal/relay/logstore"
)

const (
	sealedInterval = 500 * time.Millisecond
	// Sealing is overdue once it trails the log by the retention, or by this long.
	longestSealing = 10 * time.Minute
	// A disk counts as full with less than a hundredth free, or this much. While sealing is overdue the
	// reserve is larger, for the relays and hosts whose disks the leader does not see.
	mostReserveBytes = 1 << 30
	overdueReserves  = 5
)

// A seal is how far history holds the log without a gap. Nothing after it may be pruned.
type seal struct {
	block    uint64
	position entry.Position
}

func (m *recent) seal() seal {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.sealed
}

func (m *recent) setSeal(s seal) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.sealed = s
}

// watchHistory keeps the seal and the reason for refusing up to date.
func (r *Relay) watchHistory(ctx context.Context) {
	shared := r.env.Cluster.History.Store != ""
	// A node that is down still has its store, so its last answer stands. But of a shared store, those that are up know better.
	for heard := map[string]*protocol.SealedReply{}; ctx.Err() == nil; wait.For(ctx, sealedInterval) {
		nodes := r.env.Network.History()
		replies := make(chan map[string]*protocol.SealedReply, 1)
		go func() { replies <- health.AskAll(nodes, protocol.Sealed, &protocol.None{}) }()
		select {
		case news := <-replies:
			if shared && len(news) > 0 {
				clear(heard)
			}
			maps.Copy(heard, news)
		case <-ctx.Done(): // a sequencer whose disk has failed must end at once, whoever is silent
			return
		}
		seals := make([]seal, len(nodes))
		for i, m := range nodes {
			if reply := heard[m.Name]; reply != nil {
				seals[i] = seal{reply.Block, reply.Position}
			}
		}
		r.recent.setSeal(safeSeal(seals, shared))
		r.full.Store(new(r.whyFull()))
	}
}

// safeSeal goes by any node if they share a store. Otherwise it wants a second copy, if there is a second node.
func safeSeal(seals []seal, shared bool) seal {
	if len(seals) == 0 { // the network keeps no history
		return seal{math.MaxUint64, entry.Forever}
	}
	slices.SortFunc(seals, func(a, b seal) int { return int(b.block - a.block) })
	if shared || len(seals) == 1 {
		return seals[0]
	}
	return seals[1]
}

// Full says why the log should take no new transactions, or nothing if it may.
func (r *Relay) Full() string {
	if why := r.full.Load(); why != nil {
		return *why
	}
	return ""
}

// unsealed is how much of the log, as far as the archive has it, waits for history.
func (r *Relay) unsealed() (blocks, bytes uint64) {
	_ = r.withArchive(func(a *logstore.Archive) error { // without one, nothing waits
		head, sealed := a.Head(), r.recent.seal()
		prunedBlock, prunedPosition := a.Pruned()
		blocks = head.Block - min(max(sealed.block, prunedBlock), head.Block)
		entries := head.Position - min(max(sealed.position, prunedPosition), head.Position)
		bytes = uint64(float64(database.DiskBytes(a.DB())) * float64(entries) / float64(max(head.Position-prunedPosition, 1)))
		return nil
	})
	return blocks, bytes
}

func (r *Relay) whyFull() string {
	blocks, bytes := r.unsealed()
	behind := time.Duration(blocks) * entry.BlockInterval
	overdue := behind > min(r.env.Cluster.Retention(), longestSealing)
	if limit := r.env.Cluster.History.BacklogBytes(); overdue && bytes > limit {
		return fmt.Sprintf("history is %v behind, and over %d MiB of the log wait for it", behind.Round(time.Second), limit>>20)
	}
	disk, err := r.env.FS.GetDiskUsage(r.env.Dir)
	switch reserve := min(disk.TotalBytes/100, mostReserveBytes); {
	case err != nil:
	case overdue && disk.AvailBytes < overdueReserves*reserve:
		return fmt.Sprintf("history is %v behind, and the disk of %s has only %d MiB left", behind.Round(time.Second), r.env.Self.Name, disk.AvailBytes>>20)
	case disk.AvailBytes < reserve:
		return fmt.Sprintf("the disk of %s has only %d MiB left", r.env.Self.Name, disk.AvailBytes>>20)
	}
	return ""
}
