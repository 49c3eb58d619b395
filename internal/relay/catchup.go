package relay

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/rpc"
	"weft.dev/weft/internal/platform/workers"
	"weft.dev/weft/internal/relay/logstore"
)

// Nodes that are behind read the log from the archive. When a zone returns they are hundreds, and each would take all that it can get.
// So they take turns, which bound the cores, the memory and the bandwidth that they use together. See journal/catching-up.md.

const (
	// turnWait is shorter than the patience of a host that is behind, which would otherwise ask every other relay as well.
	turnWait = 100 * time.Millisecond
	// Catching up may send this many bytes a second, or catchUpFactor times as many as the log grows by before compression.
	leastCatchUpRate = 100 << 20
	catchUpFactor    = 1.5
	// One turn in randomTurnEvery goes to any reader, so that none waits for ever behind those that are further back.
	randomTurnEvery = 4
)

// turns go first to the reader that is furthest behind. So readers bunch up, and the archive decompresses each batch once for all of them.
type turns struct {
	atOnce  int
	stalled atomic.Int32 // turns whose read has lasted for stallTime, and has not ended

	mu      sync.Mutex
	taken   int // equals atOnce while any reader waits
	waiting []*reader
}

type reader struct {
	after entry.Position
	turn  chan struct{}
}

func newTurns() *turns { return &turns{atOnce: max(1, workers.Cores()/4)} }

// take reports whether a turn has come before the context ended. Then end must follow.
func (t *turns) take(ctx context.Context, after entry.Position) bool {
	t.mu.Lock()
	if t.taken < t.atOnce {
		t.taken++
		t.mu.Unlock()
		return true
	}
	r := &reader{after, make(chan struct{})}
	t.waiting = append(t.waiting, r)
	t.mu.Unlock()
	select {
	case <-r.turn:
		return true
	case <-ctx.Done():
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	i := slices.Index(t.waiting, r)
	if i >= 0 {
		t.waiting = slices.Delete(t.waiting, i, i+1)
	}
	return i < 0
}

func (t *turns) end() {
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(t.waiting) == 0 {
		t.taken--
		return
	}
	i := rand.IntN(len(t.waiting))
	if rand.IntN(randomTurnEvery) > 0 {
		i = slices.Index(t.waiting, slices.MinFunc(t.waiting, func(a, b *reader) int { return cmp.Compare(a.after, b.after) }))
	}
	close(t.waiting[i].turn)
	t.waiting = slices.Delete(t.waiting, i, i+1)
}

// watch runs a turn's read.
func (t *turns) watch(readPage func() int) int {
	timer := time.AfterFunc(stallTime, func() { t.stalled.Add(1) })
	bytes := readPage()
	if !timer.Stop() {
		t.stalled.Add(-1)
	}
	return bytes
}

func (t *turns) areAllStalled() bool { return int(t.stalled.Load()) >= t.atOnce }

// inTurn calls a function that reads a page and returns its size, unless the context ends first. The turn lasts as long as sending the page may.
func (r *Relay) inTurn(ctx context.Context, after entry.Position, readPage func() (bytes int)) bool {
	if !r.turns.take(ctx, after) {
		return false
	}
	began, rate := time.Now(), max(leastCatchUpRate, catchUpFactor*r.recent.bytesPerSecond())
	sending := time.Duration(float64(r.turns.watch(readPage)*r.turns.atOnce) / rate * float64(time.Second))
	if rest := sending - time.Since(began); rest > time.Millisecond { // a shorter timer may fire far too late
		time.AfterFunc(rest, r.turns.end)
	} else {
		r.turns.end()
	}
	return true
}

// followOld answers a poll from the archive. If its turn does not come in time, the reply has no entries, and the host asks again.
// But while the disk holds up every turn, the poll fails, so that the host asks another relay.
func (r *Relay) followOld(p *poll) {
	if p.shown.Seq > 0 {
		r.followChecked(p)
		return
	}
	reply, err := read(r, func(v *logstore.View) (*protocol.FollowReply, error) {
		return &protocol.FollowReply{Watermark: p.After}, v.CanFollow(p.Group, p.After)
	})
	if err != nil {
		p.reply(nil, err)
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), turnWait)
	defer cancel()
	hadTurn := r.inTurn(ctx, p.After, func() int {
		part := newPart()
		defer parts.Put(part)
		_, err = read(r, func(v *logstore.View) (_ *protocol.None, err error) {
			reply.Watermark, err = v.Cut(p.FollowRequest, part)
			return nil, err
		})
		r.recent.mu.Lock()
		notes := r.recent.wanted(p.FollowRequest)
		r.recent.mu.Unlock()
		for _, note := range notes {
			part.AddSettlement(note, false)
		}
		reply.Part = part.Compress()
		return len(reply.Part)
	})
	if !hadTurn && r.turns.areAllStalled() {
		err = rpc.Errorf(rpc.NotReady, "the relay's reads of its archive are held up")
	}
	if err != nil {
		p.reply(nil, err)
		return
	}
	r.recent.mu.Lock()
	r.recent.describeEnd(reply, p.FollowRequest)
	r.recent.mu.Unlock()
	p.reply(reply, nil)
}

// tailOld answers from the archive. Whoever wants the whole log goes before hosts: a relay that has caught up takes some of those over.
func (r *Relay) tailOld(ctx context.Context, request *protocol.TailRequest) (reply *protocol.TailReply, err error) {
	err = rpc.Errorf(rpc.NotReady, "the relay is busy")
	r.inTurn(ctx, 0, func() (bytes int) {
		reply, err = read(r, func(v *logstore.View) (*protocol.TailReply, error) {
			after := request.After
			if request.OrOldest {
				after = max(after, v.OldestSeq()-1)
			}
			var tenures entry.Tenures
			if after > request.After {
				tenures = v.Tenures(after)
			}
			page, err := v.Tail(after)
			if len(page) > 0 {
				r.loan.isRead.Store(true)
			}
			bytes = page.Msgsize()
			return &protocol.TailReply{Batches: page, End: r.recent.end().Seq, Tenures: tenures}, err
		})
		return bytes
	})
	return reply, err
}
