package forerunner

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"weft.dev/weft/internal/forerunner/ahead"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/logstream"
	"weft.dev/weft/internal/platform/loop"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/wait"
	"weft.dev/weft/internal/platform/workers"
)

const (
	// Another relay is asked too once the first has taken several times as long as it last did. Even an idle log has a batch for each block.
	patienceFactor  = 4
	longestPatience = 3 * entry.BlockInterval
	// One core decodes about pieceBytes of a page, which takes it 400 µs. The loop may have piecesAhead to take before more are decoded.
	pieceBytes  = 32 << 10
	piecesAhead = 16
	retryPause  = 100 * time.Millisecond
	// Only so many forerunners read the leader, so that its work does not grow with the network. A finisher asks no more than that.
	leaderReaders = protocol.AskedForerunners
	// A stream of the leader is left only after leaderPatience. A shorter silence is a quiet log, or a stall of either machine, and no other relay would help.
	leaderPatience = 3 * entry.BlockInterval / 2
	// A forerunner asks who leads once in askLeaderEvery. Until then the old leader gives it the log, as a follower.
	askLeaderEvery = 250 * time.Millisecond
)

// follow gives the log to the core, from its newest batch on, until the context ends or the log has rules that this binary does not know.
func (f *forerunner) follow(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	var watcher sync.WaitGroup
	defer watcher.Wait()
	defer cancel()
	if f.env.Self.Role == cluster.Forerunner {
		watcher.Go(func() { f.watchLeader(ctx) })
	}
	for cursor := (*ahead.Cursor)(nil); ctx.Err() == nil; wait.For(ctx, retryPause) {
		head, err := f.env.Network.Latest(ctx)
		if err != nil {
			continue
		}
		if cursor == nil || cursor.After > head.Seq {
			cursor = ahead.CursorAt(head.Seq)
		}
		if err = f.tail(ctx, cursor); errors.Is(err, compat.ErrUnknown) {
			return err
		} else if err != nil && ctx.Err() == nil {
			cursor = nil
			f.env.Log.Warn("the forerunner goes on from the end of the log", "why", err)
		}
	}
	return nil
}

// watchLeader keeps the network's guess of the leader fresh.
func (f *forerunner) watchLeader(ctx context.Context) {
	for range wait.Every(ctx, askLeaderEvery) {
		_, _ = f.env.Network.Latest(ctx) // it fails only when the context ends, or the node must stop
	}
}

// sources returns the relays, the best first.
//
// For a forerunner that a relay carries, that is its own, which takes no trip and no link. For a forerunner node it is the leader's:
// a finisher hears of a position no sooner than the leader has it, so no other machine's slowness then delays a second run.
func (f *forerunner) sources() []*peers.Member {
	relays := f.env.Network.Relays()
	best := slices.IndexFunc(relays, func(m *peers.Member) bool { return m.Name == f.env.Self.Name })
	if f.readsLeader() {
		best = slices.Index(relays, f.env.Network.Leader())
	}
	if best < 0 {
		return relays
	}
	return slices.Concat(relays[best:best+1], relays[:best], relays[best+1:])
}

func (f *forerunner) readsLeader() bool {
	earlier := 0
	for _, m := range f.env.Network.Forerunners() {
		if m.Name < f.env.Self.Name {
			earlier++
		}
	}
	return f.env.Self.Role == cluster.Forerunner && earlier < leaderReaders
}

// tail returns nil once no relay has news, since the log may then have gone back.
func (f *forerunner) tail(ctx context.Context, cursor *ahead.Cursor) error {
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	d := newDecoder(f, fail)
	defer d.wait()
	var stream logstream.Reader
	for patience := longestPatience; ; {
		asked := loop.Now()
		page, err := f.nextPage(ctx, &stream, cursor.After, patience)
		if ctx.Err() != nil {
			return context.Cause(ctx)
		} else if err != nil || len(page.Batches) == 0 {
			return err
		}
		cursor.Advance(loop.Now(), len(page.Batches), page.End)
		patience = min(max(patienceFactor*(loop.Now()-asked), peers.Patience), longestPatience)
		d.take(page.Batches)
	}
}

// nextPage uses a stream of the best relay for as long as that is prompt. Otherwise it asks them in turn, which also shows which of them is at fault.
func (f *forerunner) nextPage(ctx context.Context, stream *logstream.Reader, after uint64, patience time.Duration) (*protocol.TailReply, error) {
	sources := f.sources()
	source, streamPatience := peers.FirstHealthy(sources), patience
	if source == f.env.Network.Leader() {
		streamPatience = max(patience, leaderPatience)
	}
	prompt, cancel := context.WithTimeout(ctx, streamPatience)
	defer cancel()
	if page := stream.Next(prompt, source, after); page != nil {
		return page, nil
	}
	if prompt.Err() != nil { // the best has had most of its time
		patience /= 3
	}
	page, err := peers.Ask(ctx, sources, protocol.Tail, &protocol.TailRequest{After: after}, patience)
	if best := peers.FirstHealthy(sources); err == nil && best != nil && logstream.IsCaughtUp(after, page) {
		stream.Open(best, after+uint64(len(page.Batches)))
	}
	return page, err
}

// A decoder decodes batches on several cores, since one is too few for a busy log, and gives them to the loop in order.
type decoder struct {
	*forerunner
	fail    func(error)
	untaken chan struct{} // has an element for each piece that the loop has yet to take
	posted  chan struct{} // closes when the last piece has gone to the loop
}

func newDecoder(f *forerunner, fail func(error)) *decoder {
	d := &decoder{forerunner: f, fail: fail, untaken: make(chan struct{}, piecesAhead), posted: make(chan struct{})}
	close(d.posted)
	return d
}

func (d *decoder) wait() { <-d.posted }

// take waits while the loop is behind. It decodes the last piece itself, so a quiet log wakes no other core.
func (d *decoder) take(batches entry.CompressedBatches) {
	for len(batches) > 0 {
		count := 0
		for size := 0; count < len(batches) && size < pieceBytes; count++ {
			size += len(batches[count])
		}
		piece, turn, posted := batches[:count], d.posted, make(chan struct{})
		batches, d.posted = batches[count:], posted
		if d.untaken <- struct{}{}; len(batches) > 0 {
			workers.Go(func() { d.decode(piece, turn, posted) })
		} else {
			d.decode(piece, turn, posted)
		}
	}
}

func (d *decoder) decode(piece entry.CompressedBatches, turn <-chan struct{}, posted chan<- struct{}) {
	defer close(posted)
	batches := make([]*ahead.Batch, len(piece))
	for i, compressed := range piece {
		packed, err := compressed.Parse()
		if err == nil {
			batches[i], err = ahead.Decode(packed, d.codes)
		}
		if err != nil {
			d.fail(err)
			batches = batches[:i]
			break
		}
	}
	<-turn
	d.Post(func() {
		for _, b := range batches {
			d.core.Take(b)
		}
		<-d.untaken
	})
}
