package relay

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/health"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/wait"
	"weft.dev/weft/internal/relay/logstore"
)

const (
	sealedInterval = 500 * time.Millisecond
	// sealLife bounds the use of history's answers by a relay that has been held up since it asked.
	sealLife = 3 * time.Second
	// takeOverTime is about how long it takes until another history node writes in place of one that has failed.
	takeOverTime = 20 * time.Second
	// Sealing is overdue once it trails the log by the retention, or by this long.
	longestSealing = 10 * time.Minute
	// A disk counts as full with less than a hundredth free, or this much. While sealing is overdue the
	// reserve is larger, for the relays and hosts whose disks the leader does not see.
	mostReserveBytes = 1 << 30
	overdueReserves  = 5
)

// A seal is how far history holds the log without a gap, as its nodes last claimed.
// Nothing after it may be pruned, and nothing at all unless it is live.
type seal struct {
	block    uint64
	position entry.Position
	until    time.Time       // when the claims expire
	holders  []*peers.Member // the nodes that have made them
	copies   int             // how many of those must have a block; 0 if the network keeps no history
	// known says that enough nodes have answered at some time since the relay started. Until then, block 0 does not mean that nothing is sealed.
	known bool
}

// live returns the seal, or zero if it has expired or been withdrawn.
func (s seal) live() seal {
	if s.copies > 0 && !time.Now().Before(s.until) {
		return seal{copies: s.copies}
	}
	return s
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
	for ; ctx.Err() == nil; wait.For(ctx, sealedInterval) {
		r.oldest.Store(r.oldestBlock())
		doubted, nodes, asked := r.doubtsList.Load(), r.env.Network.History(), time.Now()
		replies := make(chan map[string]*protocol.SealedReply, 1)
		go func() { replies <- health.AskAll(nodes, protocol.Sealed, &protocol.None{}) }()
		select {
		case claims := <-replies:
			if !doubted {
				r.recent.setSeal(r.recent.seal().renew(nodes, claims, r.env.Cluster.History.Store != "", asked))
			}
		case <-ctx.Done(): // a sequencer whose disk has failed must end at once, whoever is silent
			return
		}
		r.full.Store(new(r.whyFull()))
		r.unsealedMs.Store(r.stalledSealing().Milliseconds())
	}
}

// renew returns the seal that follows from one round of answers. A node that is silent counts for nothing, since
// its store may have gone with it. Nodes with stores of their own must have two copies, if there are two nodes.
// Of a shared store any one node's word will do, but no further than a gap or damage that another knows of.
func (s seal) renew(nodes []*peers.Member, claims map[string]*protocol.SealedReply, shared bool, asked time.Time) seal {
	if len(nodes) == 0 {
		return seal{block: math.MaxUint64, position: entry.Forever, known: true}
	}
	copies := cluster.HistoryCopies(len(nodes), shared)
	holders := slices.DeleteFunc(slices.Clone(nodes), func(m *peers.Member) bool { return claims[m.Name] == nil || !claims[m.Name].Confirmed })
	if len(holders) < copies {
		if s.copies == 0 {
			s = seal{}
		}
		return seal{block: s.block, position: s.position, copies: copies, known: s.known} // these still say how far history is behind
	}
	slices.SortStableFunc(holders, func(a, b *peers.Member) int { return cmp.Compare(claims[b.Name].Block, claims[a.Name].Block) })
	bound := claims[holders[copies-1].Name]
	for _, m := range holders {
		if claim := claims[m.Name]; shared && claim.Block < claim.EndBlock && claim.Block < bound.Block {
			bound = claim
		}
	}
	return seal{bound.Block, bound.Position, asked.Add(sealLife), holders, copies, true}
}

// mayPrune reports whether the oldest era is due, and history has just read its blocks through and found them whole and the same.
func (r *Relay) mayPrune(ctx context.Context) bool {
	s := r.recent.seal().live()
	if !r.archive.Due(s.block) {
		return false
	}
	first, last := r.archive.OldestEra()
	lacking, hash := s.copies, r.archive.OldestEraHash()
	var failures error
	for _, m := range s.holders {
		if lacking == 0 {
			break
		}
		// All relays prune the same blocks at about the same time, and one reading serves them all.
		maxAge := min(r.env.Cluster.Retention()/8, time.Minute)
		_, err := peers.ReadThrough(ctx, m, protocol.ReadThroughRequest{First: first, Last: last, MaxAgeMs: maxAge.Milliseconds(), LastHash: hash})
		if failures = errors.Join(failures, err); err == nil {
			lacking--
		}
	}
	if lacking > 0 && ctx.Err() == nil {
		r.env.Log.Warn("the relay keeps more than its retention, as history can't read its copy", "first", first, "last", last, "why", failures)
	}
	return lacking == 0 && r.archive.Due(r.recent.seal().live().block) // the reading took time
}

// Full says why the log should take no new transactions, or nothing if it may.
func (r *Relay) Full() string {
	if why := r.full.Load(); why != nil {
		return *why
	}
	return ""
}

// unsealed is how much of the log, as far as the archive has it, waits for history.
// A relay that has not heard from history counts what has come since its pruning was held up, which is about when history went away.
func (r *Relay) unsealed() (blocks, bytes uint64) {
	sealed := r.recent.seal()
	if !sealed.known {
		_ = r.withArchive(func(a *logstore.Archive) error { // otherwise all of the archive counts
			block, position, err := a.WithinRetention()
			if err == nil {
				sealed.block, sealed.position = block, position
			}
			return err
		})
	}
	return r.beyond(sealed)
}

// beyond is how much of the archive comes after a seal.
func (r *Relay) beyond(sealed seal) (blocks, bytes uint64) {
	_ = r.withArchive(func(a *logstore.Archive) error { // without one, nothing waits
		head := a.Head()
		prunedBlock, prunedPosition := a.Pruned()
		blocks = head.Block - min(max(sealed.block, prunedBlock, r.env.Cluster.GenesisBlock), head.Block)
		entries := head.Position - min(max(sealed.position, prunedPosition), head.Position)
		bytes = uint64(float64(a.DiskBytes()) * float64(entries) / float64(max(head.Position-prunedPosition, 1)))
		return nil
	})
	return blocks, bytes
}

// stalledSealing returns how far history trails the log, if two segments and a change of writer don't explain that.
// It goes by history's word alone, since the status must not pass on a guess.
func (r *Relay) stalledSealing() time.Duration {
	blocks, _ := r.beyond(r.recent.seal())
	if behind := time.Duration(blocks) * entry.BlockInterval; behind > 2*r.env.Cluster.SealInterval()+takeOverTime {
		return behind
	}
	return 0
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
