package relay

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/logstream"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/rpc"
	"weft.dev/weft/internal/platform/wait"
	"weft.dev/weft/internal/relay/logstore"
)

const (
	// A source that is silent for two blocks and a half is left, unless pages have lately been slow.
	sourcePatience = 250 * time.Millisecond
	// shunTime is how long a source that failed is tried last.
	shunTime     = 10 * time.Second
	retryPause   = 10 * time.Millisecond
	headInterval = 250 * time.Millisecond
	// A relay that has kept up stays ready until it has been behind at so many looks in a row. It takes one to leave a slow source, and one to hear the next.
	mostLooksBehind = 3
)

// A tailer fetches batches from whichever source has failed least lately.
type tailer struct {
	*Relay
	failedAt map[*peers.Member]time.Time
	failures int             // in a row
	pageTime time.Duration   // how long the slowest of the last few pages took
	ahead    []*peers.Member // the sources that have said Pruned in that row
	due      atomic.Uint64   // a Seq that was saved a while ago: any good source has it
	stream   logstream.Reader
}

// tail fetches batches: always if the relay stands alone, and otherwise to fill gaps.
func (r *Relay) tail(ctx context.Context) error {
	t := &tailer{Relay: r, failedAt: map[*peers.Member]time.Time{}}
	if r.standalone {
		ctx, cancel := context.WithCancel(ctx)
		var watcher sync.WaitGroup
		watcher.Go(func() { t.watchHead(ctx) })
		defer watcher.Wait()
		defer cancel()
	}
	for ctx.Err() == nil {
		if r.standalone || r.recent.hasGap() {
			if err := t.fetch(ctx); err != nil {
				return err
			}
			continue
		}
		select {
		case <-r.recent.gap:
		case <-ctx.Done():
		}
	}
	return nil
}

// fetch asks one source once.
func (t *tailer) fetch(ctx context.Context) error {
	sources := t.sources()
	if len(sources) == 0 {
		t.env.Log.Error("the relay lacks batches, and there is no other to ask", "after", t.recent.end().Seq)
		wait.For(ctx, shunTime)
		return nil
	}
	source := slices.MinFunc(sources, func(a, b *peers.Member) int { return t.shunned(a).Compare(t.shunned(b)) })
	// If every source has failed, the fault may lie with a slow link. A page that is given up still crosses that link, in the way of the next.
	rounds := min(t.failures/len(sources), 8)
	limit := context.WithTimeout // a source that only trickles is left for a better one
	if rounds > 0 {
		limit = source.Peer.WhileArriving
	}
	call, cancel := limit(ctx, max(sourcePatience, 2*t.pageTime)+sourcePatience*time.Duration(rounds))
	defer cancel()
	due, began := t.due.Load(), time.Now()
	reply, err := t.nextPage(call, source, due)
	var batches []*logstore.Batch
	arrived := time.Now()
	if err == nil {
		batches, err = logstore.Parse(reply.Batches)
	}
	if len(batches) > 0 {
		t.pageTime = max(arrived.Sub(began), t.pageTime/2)
		t.recent.extend(ctx, batches)
		t.tailing.Add(int64(time.Since(arrived)))
		t.failures, t.ahead = 0, nil
		t.noRoom.Store(nil)
		if reply.End < due {
			t.failedAt[source] = time.Now()
		}
		return nil
	}
	if t.failedAt[source] = time.Now(); rpc.CodeOf(err) == rpc.Pruned {
		t.ahead = append(t.ahead, source)
	}
	if t.failures++; t.failures < len(sources) {
		return nil
	}
	if ahead := t.ahead; len(ahead) > 0 {
		t.env.Log.Warn("the relay is too far behind, and copies an archive", "prunedBy", ahead[0].Name)
		if t.copyArchive(ctx, ahead) {
			return errCopied
		}
		t.failures, t.ahead = 0, nil
		pause := time.Second
		if t.noRoom.Load() != nil { // each try has the others make a snapshot
			pause = longestMendPause
		}
		wait.For(ctx, pause)
	}
	wait.For(ctx, retryPause)
	return nil
}

// nextPage uses a stream for as long as the relay keeps up with its source. A reply without the batch that is due may have waited here, so it is asked for again.
func (t *tailer) nextPage(ctx context.Context, source *peers.Member, due uint64) (*protocol.TailReply, error) {
	after := t.recent.end().Seq
	if reply := t.stream.Next(ctx, source, after); reply != nil && reply.End >= due {
		return reply, nil
	}
	if t.stream.Close(); ctx.Err() != nil {
		return nil, ctx.Err()
	}
	reply, err := protocol.Tail.Call(ctx, source.Peer, &protocol.TailRequest{After: after})
	if err == nil && t.standalone && logstream.IsCaughtUp(after, reply) {
		t.stream.Open(source, after+uint64(len(reply.Batches)))
	}
	return reply, err
}

// shunned returns when the source failed, or zero if that was not lately.
func (t *tailer) shunned(source *peers.Member) time.Time {
	if at := t.failedAt[source]; time.Since(at) < shunTime {
		return at
	}
	return time.Time{}
}

// sources returns the other relays, best first: following sequencers, so that
// the leader's work does not grow with the network, then the leader, then the rest.
func (r *Relay) sources() []*peers.Member {
	leader := r.env.Network.Leader()
	rank := func(m *peers.Member) int {
		switch {
		case m.Role != cluster.Sequencer:
			return 2
		case m == leader:
			return 1
		}
		return 0
	}
	sources := r.env.Network.Others(r.env.Network.Relays())
	slices.SortStableFunc(sources, func(a, b *peers.Member) int { return rank(a) - rank(b) })
	return sources
}

// watchHead learns who leads and how long the log is, and tells the operator whether the relay keeps up.
// Each time that it has caught up, it is ready only once that is durable.
func (t *tailer) watchHead(ctx context.Context) {
	for keepsUp, behind := false, 0; ctx.Err() == nil; {
		head, err := t.env.Network.Latest(ctx)
		next := time.Now().Add(headInterval)
		if err == nil {
			t.timeArrival(ctx, head)
		}
		wait.For(ctx, time.Until(next))
		if err != nil {
			t.env.SetNotReady(err.Error())
			continue
		}
		t.due.Store(head.Seq)
		if seq := t.recent.end().Seq; seq < head.Seq {
			if behind++; keepsUp && behind < mostLooksBehind {
				continue
			}
			keepsUp = false
			t.env.SetNotReady(*cmp.Or(t.noRoom.Load(), new(fmt.Sprintf("catching up: at batch %d of %d", seq, head.Seq))))
		} else {
			if behind = 0; !keepsUp {
				keepsUp = true
				t.Need(seq)
			}
			t.env.SetReady()
		}
	}
}
