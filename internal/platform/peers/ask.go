package peers

import (
	"context"
	"fmt"
	"math/bits"
	"slices"
	"sync"
	"time"

	"weft.dev/weft/internal/platform/detector"
	"weft.dev/weft/internal/platform/rpc"
)

// Patience is the usual wait for one node before the next is asked as well.
const Patience = 15 * time.Millisecond

// maxDelays is how often a member that is alive but slow gets its patience renewed.
const maxDelays = 3

// lost is how long a member has to be silent to be passed over without a hedge.
const lost = 3 * detector.Timeout / 2

// A member that takes longer than slowRefusal to say that it is not ready has been waiting for something, as any other would.
const slowRefusal = 500 * time.Millisecond

// longestPause bounds the wait between rounds when every member fails.
const longestPause = 100 * time.Millisecond

// Ask calls the members until one answers or the context ends. It starts with
// the first healthy one, and turns to the next on an error or after patience.
// The call must be safe to repeat. An Invalid, Denied or Moved answer is final, and so
// is Pruned once every member has been heard or has failed.
//
// If members is the very list that Hosts, Relays or History has returned, it stands for whichever nodes
// those are at each round. So a question that is open while its nodes are replaced is answered by the new ones.
func Ask[Request, Reply any](ctx context.Context, members []*Member, method *rpc.Method[Request, Reply], request *Request, patience time.Duration) (*Reply, error) {
	return rpc.Wait(ctx, func(done func(*Reply, error)) { Go(ctx, members, method, request, patience, done) })
}

// Go is Ask with a callback, which must not block. It notices the end of the
// context only when it would ask again. The request must not change.
func Go[Request, Reply any](ctx context.Context, members []*Member, method *rpc.Method[Request, Reply], request *Request, patience time.Duration, done func(*Reply, error)) {
	(&question[Request, Reply]{ctx: ctx, method: method, request: request, patience: patience, done: done}).start(members)
}

// askUntilPruned is Ask for a caller that has another source: the first Pruned is final.
func askUntilPruned[Request, Reply any](ctx context.Context, members []*Member, method *rpc.Method[Request, Reply], request *Request, patience time.Duration) (*Reply, error) {
	return rpc.Wait(ctx, func(done func(*Reply, error)) {
		(&question[Request, Reply]{ctx: ctx, method: method, request: request, patience: patience, done: done, prunedIsFinal: true}).start(members)
	})
}

func (q *question[Request, Reply]) start(members []*Member) {
	if len(members) == 0 {
		q.done(nil, rpc.Errorf(rpc.NotReady, "there is no node to ask"))
		return
	}
	q.members, q.list = members[:min(len(members), maxAsked)], listOf(members)
	if hedges.earn(); q.isPrompt {
		promptHedges.earn()
		q.began, q.patience = now(), members[0].network.promptPatience()
	}
	q.advance()
}

const maxAsked = 64

// A question is one Go in progress. Its sets of members are bit masks.
type question[Request, Reply any] struct {
	ctx      context.Context
	list     list
	method   *rpc.Method[Request, Reply]
	request  *Request
	patience time.Duration

	prunedIsFinal bool
	isPrompt      bool  // see prompt.go. It then sets its own patience
	began         int64 // if so

	mu      sync.Mutex
	done    func(*Reply, error) // nil once called
	timer   *time.Timer
	members []*Member // an index is used again only when it is neither listed nor open
	gone    uint64    // no longer listed
	open    uint64    // asked, with no answer yet
	failed  uint64    // in this round
	last    int       // who was asked last
	delays  int       // how often its patience has been renewed
	pause   time.Duration
	pruned  error
	failure error
}

// advance asks one more member, or arranges to be called again.
func (q *question[Request, Reply]) advance() {
	q.mu.Lock()
	if q.done == nil {
		q.mu.Unlock()
		return
	}
	if err := q.ctx.Err(); err != nil {
		if q.failure != nil {
			err = fmt.Errorf("%w (%v)", err, q.failure)
		}
		q.finish(nil, err)
		return
	}
	if q.open&(1<<q.last) != 0 && !q.mayOvertake(q.members[q.last]) {
		q.delays++
		q.wakeAfter(q.patience)
		q.mu.Unlock()
		return
	}
	i := q.pick()
	if i < 0 {
		if q.pruned != nil && (q.open == 0 || q.pause >= longestPause) {
			q.finish(nil, q.pruned)
			return
		}
		q.followList()
		q.failed, q.pause = 0, min(2*q.pause+2*time.Millisecond, longestPause)
		q.wakeAfter(q.pause)
		q.mu.Unlock()
		return
	}
	earlier, sent, peer := q.open, now(), q.members[i].Peer
	q.open, q.last, q.delays = q.open|1<<i, i, 0
	q.wakeAfter(q.patience)
	q.mu.Unlock()
	q.method.Go(peer, q.request, func(reply *Reply, err error) { q.answered(i, earlier, sent, reply, err) })
}

// followList takes over the changes to the list of nodes since the last round.
func (q *question[Request, Reply]) followList() {
	listed, changed := q.list.update()
	if !changed {
		return
	}
	q.members, q.gone = slices.Clone(q.members), 0
	for i, m := range q.members {
		if !slices.Contains(listed, m) {
			q.gone |= 1 << i
		}
	}
	for _, m := range listed {
		switch free := bits.TrailingZeros64(q.gone &^ q.open); {
		case slices.Contains(q.members, m):
		case free < maxAsked:
			q.members[free], q.gone = m, q.gone&^(1<<free)
		case len(q.members) < maxAsked:
			q.members = append(q.members, m)
		}
	}
}

// mayOvertake reports whether to ask another member as well as one that has used up its patience.
func (q *question[Request, Reply]) mayOvertake(m *Member) bool {
	var state detector.State
	var silence, lostAfter time.Duration
	m.network.health.step(func(t *detector.Table, now time.Duration) {
		state, silence, lostAfter = t.State(now, &m.row), t.Silence(now, &m.row), t.Stretch(now, lost)
	})
	isWorse := state == detector.Down
	if state == detector.Lagging { // if all lag, to ask them all would only add to their load
		next := q.pick()
		isWorse = next < 0 || q.members[next].State() == detector.Healthy
	}
	switch waited := time.Duration(q.delays+1) * q.patience; {
	case q.isPrompt && promptHedges.spend():
		return true
	case silence < q.patience: // it is probably waiting, as the next would, for the same entry
		return q.delays >= maxDelays && (isWorse || hedges.spend())
	case isWorse || min(silence, waited) >= lostAfter:
		return true
	}
	return hedges.spend()
}

// pick returns the first of the healthiest members that have yet to be asked in this round, or -1.
func (q *question[Request, Reply]) pick() int {
	if q.isPrompt {
		if i := fastest(q.members, q.open|q.failed|q.gone); i >= 0 {
			return i
		}
	}
	best, bestState := -1, detector.Down
	for i, m := range q.members {
		if (q.open|q.failed|q.gone)&(1<<i) != 0 {
			continue
		}
		if state := m.State(); state == detector.Healthy {
			return i
		} else if best < 0 || state < bestState {
			best, bestState = i, state
		}
	}
	return best
}

func (q *question[Request, Reply]) answered(i int, earlier uint64, sent int64, reply *Reply, err error) {
	q.mu.Lock()
	if q.open &^= 1 << i; q.isPrompt && err == nil {
		q.members[i].timed(sent)
	}
	if q.done == nil {
		q.mu.Unlock()
		return
	}
	if q.members[i].endsTool(err) {
		q.finish(nil, err)
		return
	}
	code := rpc.CodeOf(err)
	if code == rpc.Pruned && q.prunedIsFinal {
		code = 0 // it is as good an answer
	}
	switch code {
	case 0:
		q.members[i].served()
		for j := range q.members {
			if earlier&q.open&(1<<j) != 0 {
				q.overtaken(j)
			}
		}
		fallthrough
	case rpc.Invalid, rpc.Denied, rpc.Moved:
		q.finish(reply, err)
		return
	case rpc.Pruned:
		q.pruned = err
	default:
		m, waitedInVain := q.members[i], code == rpc.NotReady && time.Duration(now()-sent) >= slowRefusal
		m.network.health.step(func(t *detector.Table, now time.Duration) {
			if waitedInVain {
				t.Served(&m.row)
				t.Overtaken(now, &m.row)
			} else {
				t.Failed(now, &m.row)
			}
		})
	}
	q.failed, q.failure = q.failed|1<<i, err
	q.mu.Unlock()
	q.advance()
}

func (q *question[Request, Reply]) wakeAfter(d time.Duration) {
	if q.timer == nil {
		q.timer = time.AfterFunc(d, q.advance)
	} else {
		q.timer.Reset(d)
	}
}

// finish is called with the lock held, and releases it.
func (q *question[Request, Reply]) finish(reply *Reply, err error) {
	done := q.done
	q.done = nil
	if q.timer != nil {
		q.timer.Stop()
	}
	q.mu.Unlock()
	done(reply, err)
}
