package history

import (
	"cmp"
	"context"
	"fmt"
	"runtime"
	"slices"
	"sort"
	"sync"
	"time"

	"weft.dev/weft/internal/history/segment"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/rpc"
	"weft.dev/weft/internal/platform/wait"
)

const (
	// The blocks that wait for a settlement take this much memory, or are this many, at most. Beyond that the log is only searched for it.
	mostWaitingBytes  = 4 * segmentBytes
	mostWaitingBlocks = 60 * int(entry.BlocksPerSecond)
	// Batches are cheaper together.
	tailPause   = 50 * time.Millisecond
	tailTimeout = 3 * time.Second
	// pagesAhead may be decoded before they are needed.
	pagesAhead = 4
	// decodedBytesPerCore of compressed batches take a core about a millisecond.
	decodedBytesPerCore = 256 << 10
	// A fork shows a few records after it began, and then stops the log. So this many of the newest blocks are never sealed.
	// Nor is one that is not Checked yet, since records may be on their way for longer.
	forkBlocks = 4
	// Once no block has come for this long, the writer seals its draft, and saves the batches after that.
	quietTime = 2 * time.Second
	// A writer that has had no batch for this long gives way to one that may reach the relays.
	longestSilence = 15 * time.Second
)

// A block is a whole one, with its entries' settlements.
type block struct {
	segment.Block
	entries   []*entry.Entry
	notes     []*entry.Settlement // for each entry, or nil
	unsettled int                 // how many settlements it waits for
	code      [][]byte
	bytes     int // of its batches, roughly
}

// An assembler turns batches into blocks. It gives a block only with the settlement of each entry, since
// that describes the receipt which the client got. One gateway and any one host are enough to settle an entry.
type assembler struct {
	bytes   int           // the sum of the open blocks'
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
	last.Rules, last.Tenures, last.Teams = b.Rules, a.tenures, entry.MergeTeams(last.Teams, b.Teams...)
	last.Batches = append(last.Batches, b.Hash)
	last.entries, last.code = append(last.entries, b.Entries...), append(last.code, b.Code...)
	last.notes = append(last.notes, make([]*entry.Settlement, len(b.Entries))...)
	size := b.Msgsize()
	last.bytes, a.bytes = last.bytes+size, a.bytes+size
	a.settle(b)
}

// settle gives the open blocks those of a batch's settlements that are theirs, and that they lack.
func (a *assembler) settle(b *entry.Batch) {
	for k := range b.Settled {
		note := &b.Settled[k]
		i := sort.Search(len(a.open), func(i int) bool { return a.open[i].Last >= note.Position })
		if i == len(a.open) || note.Position < a.open[i].First {
			continue
		}
		if own := &a.open[i].notes[note.Position-a.open[i].First]; *own == nil {
			*own = note
			a.open[i].unsettled--
		}
	}
}

// next returns the oldest block if it has ended, and is settled.
func (a *assembler) next() *block {
	if len(a.open) < 2 || a.open[0].unsettled > 0 {
		return nil
	}
	return a.take()
}

// take returns the oldest block as it is.
func (a *assembler) take() (b *block) {
	b, a.open[0] = a.open[0], nil
	a.open, a.bytes = a.open[1:], a.bytes-b.bytes
	return b
}

// isFull reports whether so much waits behind an unsettled block that no more batches may be added.
func (a *assembler) isFull() bool {
	isLarge := a.bytes > mostWaitingBytes || len(a.open) > mostWaitingBlocks
	return isLarge && len(a.open) > 1 && a.open[0].unsettled > 0
}

// isSettled reports whether no open block waits for a settlement.
func (a *assembler) isSettled() bool {
	return !slices.ContainsFunc(a.open, func(b *block) bool { return b.unsettled > 0 })
}

// searchAhead reads the log after a head, and keeps only the open blocks' settlements, until it has them all. It ends early if more gives no batch.
// If it ended with the oldest block's, a log whose settlements all come late would be searched once for each block.
func (a *assembler) searchAhead(head protocol.Head, more func(after protocol.Head) ([]*entry.Batch, error)) error {
	for !a.isSettled() {
		batches, err := more(head)
		if err != nil || len(batches) == 0 {
			return err
		}
		for _, b := range batches {
			if err := head.CheckNext(b); err != nil {
				return err
			}
			head = headAt(b)
			a.settle(b)
		}
	}
	return nil
}

// headAt returns as much of the head of a log that ends with a batch as its readers need.
func headAt(b *entry.Batch) protocol.Head {
	return protocol.Head{Seq: b.Seq, Position: b.Last, Hash: b.Hash, Rules: b.Rules}
}

// follow yields the blocks after one. If every relay has pruned the next, it goes on from the oldest that one has.
// Watchers see each batch at once, long before its block is yielded.
func follow(ctx context.Context, network *peers.Network, after *segment.Block, blocks chan<- *block, watchers ...func(*entry.Batch)) error {
	a := assembler{tenures: after.Tenures}
	last := protocol.Head{Seq: after.Seq, Hash: after.Hash} // as far as CheckNext needs it
	var checked uint64
	maySeal := func() bool { return len(a.open) > forkBlocks && a.open[0].Seq <= checked }
	t := tailer{network: network}
	yield := func() error {
		for maySeal() && a.open[0].unsettled == 0 {
			select {
			case blocks <- a.take():
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		return nil
	}
	ahead := func(after protocol.Head) ([]*entry.Batch, error) {
		if err := yield(); err != nil { // a settled block does not wait for the search to end
			return nil, err
		}
		reply, err := t.fetch(ctx, after.Seq)
		if err != nil {
			return nil, err
		}
		if first := reply.Batches[0].Seq; first != after.Seq+1 { // another node has sealed those
			return nil, errOvertaken
		}
		return reply.Batches, nil
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for decoded := range fetchAll(ctx, network, last.Seq) {
		reply, err := decoded()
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
			last = headAt(b)
			for _, watch := range watchers {
				watch(b)
			}
			a.add(b)
			checked = max(checked, b.Checked)
			if a.isFull() {
				if err := a.searchAhead(last, ahead); err != nil {
					return err
				}
			}
			if err := yield(); err != nil {
				return err
			}
		}
	}
	return ctx.Err()
}

// fetchAll yields the log after a batch, until a fetch fails or the context ends. It fetches each page while earlier ones are decoded and used.
func fetchAll(ctx context.Context, network *peers.Network, after uint64) <-chan func() (*page, error) {
	pages, t := make(chan func() (*page, error), pagesAhead), tailer{network: network}
	go func() {
		defer close(pages)
		for {
			p, err := t.fetchCompressed(ctx, after)
			if err != nil {
				_ = hand(ctx, pages, func() (*page, error) { return nil, err }) // or else nobody waits for it
				return
			}
			decoded := sync.OnceValues(p.decode)
			go decoded()
			if after = p.first + uint64(len(p.Batches)) - 1; hand(ctx, pages, decoded) != nil {
				return
			} else if after >= p.End {
				wait.For(ctx, tailPause)
			}
		}
	}()
	return pages
}

// A tailer stays with one relay for as long as that has news, and the node's best relay is the same.
type tailer struct {
	network *peers.Network
	source  *peers.Member
	best    *peers.Member // when it last looked
}

// A page is a protocol.TailReply, decoded.
type page struct {
	Batches []*entry.Batch
	End     uint64
	Tenures entry.Tenures
}

// A compressedPage is a protocol.TailReply with the Seq of its first batch.
type compressedPage struct {
	*protocol.TailReply
	first uint64
}

func fetchFrom(ctx context.Context, source *peers.Member, after uint64) (*compressedPage, error) {
	reply, err := protocol.Tail.Call(ctx, source.Peer, &protocol.TailRequest{After: after, OrOldest: true})
	if err != nil {
		return nil, err
	} else if len(reply.Batches) == 0 {
		return &compressedPage{TailReply: reply}, nil
	}
	first, err := reply.Batches[0].Parse()
	if err != nil {
		return nil, err
	}
	return &compressedPage{reply, first.Header.Seq}, nil
}

func (p *compressedPage) decode() (*page, error) {
	batches := make([]*entry.Batch, len(p.Batches))
	err := inParallel(min(1+p.Batches.Msgsize()/decodedBytesPerCore, runtime.GOMAXPROCS(0)), len(batches), func(i int) (err error) {
		batches[i], err = p.Batches[i].Unpack()
		return err
	})
	return &page{batches, p.End, p.Tenures}, err
}

// fetch returns at least one batch.
func (t *tailer) fetch(ctx context.Context, after uint64) (*page, error) {
	p, err := t.fetchCompressed(ctx, after)
	if err != nil {
		return nil, err
	}
	return p.decode()
}

func (t *tailer) fetchCompressed(ctx context.Context, after uint64) (*compressedPage, error) {
	var failure error
	for began := time.Now(); time.Since(began) < longestSilence && ctx.Err() == nil; wait.For(ctx, tailPause) {
		var oldest *compressedPage
		mayHave := false
		for _, source := range t.sources() {
			call, cancel := source.Peer.WhileArriving(ctx, tailTimeout)
			reply, err := fetchFrom(call, source, after)
			if err != nil {
				err = cmp.Or(context.Cause(call), err)
			}
			switch cancel(); {
			case err != nil:
				failure, mayHave = err, mayHave || rpc.CodeOf(err) != rpc.Pruned && time.Since(began) < longestSilence/3
			case len(reply.Batches) == 0:
				failure = fmt.Errorf("%s has no batch after %d", source.Name, after)
			case reply.first == after+1:
				t.source = source
				return reply, nil
			case oldest == nil || reply.first < oldest.first:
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
	relays := t.network.Relays()
	if best := peers.FirstHealthy(relays); best != t.best {
		t.best, t.source = best, best
	}
	rank := map[*peers.Member]int{t.source: -1}
	rank[t.network.Leader()] = 1
	return slices.SortedStableFunc(slices.Values(relays), func(a, b *peers.Member) int { return rank[a] - rank[b] })
}
