package history

import (
	"context"
	"fmt"
	"slices"
	"sort"
	"time"

	"weft.dev/weft/internal/history/segment"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/rpc"
	"weft.dev/weft/internal/platform/wait"
)

const (
	// settleBlocks is how long a block waits for its entries' settlements. With them, its entries can run in parallel.
	settleBlocks = entry.BlocksPerSecond
	// Batches are cheaper together.
	tailPause   = 50 * time.Millisecond
	tailTimeout = 3 * time.Second
	// A fork shows a few records after it began, and then stops the log. So this many of the newest blocks are never sealed.
	// Nor is one that is not Checked yet, since records may be on their way for longer.
	forkBlocks = 4
	// Once the log has been silent for this long, all the other blocks are sealed, settled or not.
	quietTime = 2 * time.Second
	// A writer that has had no batch for this long gives way to one that may reach the relays.
	longestSilence = 15 * time.Second
)

// A block is a whole one, with the settlements that the log had for it in time.
type block struct {
	segment.Block
	entries   []*entry.Entry
	notes     []*entry.Settlement // for each entry, or nil
	unsettled int
	late      []*entry.Settlement // those in its batches that came too late for an earlier block
	code      [][]byte
}

// An assembler turns batches into blocks.
type assembler struct {
	open    []*block      // the last is still growing
	tenures entry.Tenures // up to the last batch
}

func (a *assembler) add(b *entry.Batch) {
	if n := len(a.open); n == 0 || a.open[n-1].Number != b.Block {
		first := b.Last + 1 - entry.Position(len(b.Entries))
		a.open = append(a.open, &block{Block: segment.Block{Number: b.Block, Time: b.Time, Ancestry: b.Ancestry, First: first, Parent: b.Parent}})
	}
	last := a.open[len(a.open)-1]
	last.Last, last.Seq, last.Hash, last.unsettled = b.Last, b.Seq, b.Hash, last.unsettled+len(b.Entries)
	a.tenures = a.tenures.With(b)
	last.Rules, last.Tenures = b.Rules, a.tenures
	last.entries, last.code = append(last.entries, b.Entries...), append(last.code, b.Code...)
	last.notes = append(last.notes, make([]*entry.Settlement, len(b.Entries))...)
	for k := range b.Settled {
		note := &b.Settled[k]
		i := sort.Search(len(a.open), func(i int) bool { return a.open[i].Last >= note.Position })
		if i < len(a.open) && a.open[i].First <= note.Position {
			a.open[i].notes[note.Position-a.open[i].First] = note
			a.open[i].unsettled--
		} else {
			last.late = append(last.late, note)
		}
	}
}

// next returns the oldest block if it has ended, and is settled or has waited long enough.
func (a *assembler) next() (b *block) {
	if len(a.open) > 1 && (a.open[0].unsettled == 0 || len(a.open) > int(settleBlocks)) {
		b, a.open[0] = a.open[0], nil
		a.open = a.open[1:]
	}
	return b
}

// follow yields the blocks after one. If every relay has pruned the next, it goes on from the oldest that one has.
// Watchers see each batch at once, long before its block is yielded.
func follow(ctx context.Context, network *peers.Network, after *segment.Block, blocks chan<- *block, watchers ...func(*entry.Batch)) error {
	a := assembler{tenures: after.Tenures}
	last := protocol.Head{Seq: after.Seq, Hash: after.Hash} // as far as CheckNext needs it
	var checked uint64
	maySeal := func() bool { return len(a.open) > forkBlocks && a.open[0].Seq <= checked }
	for t := (tailer{network: network}); ; {
		reply, err := t.fetch(ctx, last.Seq, func() {
			for ; maySeal() && ctx.Err() == nil; a.open = a.open[1:] {
				select {
				case blocks <- a.open[0]:
				case <-ctx.Done():
				}
			}
		})
		if err != nil {
			return err
		}
		if first := reply.Batches[0]; first.Seq != last.Seq+1 {
			a, last = assembler{tenures: reply.Tenures}, protocol.Head{Seq: first.Seq - 1, Hash: first.Parent}
		}
		for _, b := range reply.Batches {
			if err := last.CheckNext(b); err != nil {
				return err // which drops what is not sealed yet
			}
			last = protocol.Head{Seq: b.Seq, Hash: b.Hash, Rules: b.Rules}
			for _, watch := range watchers {
				watch(b)
			}
			a.add(b)
			for checked = max(checked, b.Checked); maySeal(); {
				next := a.next()
				if next == nil {
					break
				}
				select {
				case blocks <- next:
				case <-ctx.Done():
					return ctx.Err()
				}
			}
		}
		if last.Seq >= reply.End {
			wait.For(ctx, tailPause)
		}
	}
}

// A tailer stays with one relay for as long as that has news.
type tailer struct {
	network *peers.Network
	source  *peers.Member
}

// fetch returns at least one batch. It calls quiet whenever it has had none for quietTime.
func (t *tailer) fetch(ctx context.Context, after uint64, quiet func()) (*protocol.TailReply, error) {
	var failure error
	for began := time.Now(); time.Since(began) < longestSilence && ctx.Err() == nil; wait.For(ctx, tailPause) {
		var oldest *protocol.TailReply
		mayHave := false
		for _, source := range t.sources() {
			if time.Since(began) > quietTime {
				quiet()
			}
			call, cancel := context.WithTimeout(ctx, tailTimeout)
			reply, err := protocol.Tail.Call(call, source.Peer, &protocol.TailRequest{After: after, OrOldest: true})
			switch cancel(); {
			case err != nil:
				failure, mayHave = err, mayHave || rpc.CodeOf(err) != rpc.Pruned && time.Since(began) < longestSilence/3
			case len(reply.Batches) == 0:
				failure = fmt.Errorf("%s has no batch after %d", source.Name, after)
			case reply.Batches[0].Seq == after+1:
				t.source = source
				return reply, nil
			case oldest == nil || reply.Batches[0].Seq < oldest.Batches[0].Seq:
				oldest = reply
			}
		}
		if oldest != nil && !mayHave {
			return oldest, nil
		}
	}
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	return nil, &silence{after, failure}
}

// A silence is the failure to get the batch after one. It is over once a relay gives that.
type silence struct {
	after uint64
	why   error
}

func (s *silence) Error() string { return fmt.Sprintf("no relay gives the log: %v", s.why) }

// sources puts the present one first, unless that leads the sequencers: the leader has enough to do.
func (t *tailer) sources() []*peers.Member {
	rank := map[*peers.Member]int{t.source: -1}
	rank[t.network.Leader()] = 1
	return slices.SortedStableFunc(slices.Values(t.network.Relays()), func(a, b *peers.Member) int { return rank[a] - rank[b] })
}
