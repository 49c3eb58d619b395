package submit

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/lru"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/gateway/dryrun"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/rpc"
)

const (
	leaseFor = 600 * time.Millisecond
	// A lease is judged each time this many senders have been through it. If hardly
	// any needed it, it is in a busy key's way: it ends, and the key gets a rest.
	leaseTrial     = 64
	leaseLeastNeed = 4
	leaseRest      = 150 * time.Millisecond
	maxLapsed      = 1024

	laneBudget     = 10 * time.Millisecond
	leastLaneBatch = 16
	maxLaneBatch   = 1024
	maxLaneQueued  = 1 << 16
)

// A lane serves the keys that this gateway has leased. All transactions that write
// them come here, and are predicted in order, a batch at a time, on the state that
// the batch before left. Nobody else writes in between, so their claims are exact.
type lane struct {
	*Pipeline
	queue  *laneQueue
	placed lru.BasicLRU[common.Hash, entry.Place] // lately; only run uses it

	mu     sync.RWMutex
	leases map[entry.Key]*lease              // this gateway's, and others' that it has heard of
	after  map[entry.Key]entry.Position      // the writes that the next batch must see
	lapsed lru.BasicLRU[entry.Key, struct{}] // its own that ran out for want of users
}

type lease struct {
	holder string
	until  time.Time
	// Of this gateway's own, in the current trial:
	used, needed int
}

type laneRequest struct {
	*protocol.PlaceRequest
	txs         []*evm.Tx
	predictions []*dryrun.Prediction
	reply       func(*protocol.PlaceReply, error)
}

func newLane(p *Pipeline) *lane {
	return &lane{
		Pipeline: p, queue: newLaneQueue(), placed: lru.NewBasicLRU[common.Hash, entry.Place](maxLaneQueued),
		leases: map[entry.Key]*lease{}, after: map[entry.Key]entry.Position{}, lapsed: lru.NewBasicLRU[entry.Key, struct{}](maxLapsed),
	}
}

// acquire asks for a lease on keys, or learns who has one.
func (l *lane) acquire(keys []entry.Key, steal bool) {
	request := &part{leases: []protocol.LeaseRequest{{Keys: keys, ForMs: uint32(leaseFor.Milliseconds()), Steal: steal}}}
	if l.log.send(request) == nil {
		if request.grants[0].Holder == l.env.Self.Name {
			l.metrics.leases.Inc()
		}
		l.granted(keys, request.grants[0])
	}
}

// revive asks again for the lapsed leases on keys that the claims write. A lease runs out while
// all its users wait for a group, and without it their backlog would begin with a storm of voids.
func (l *lane) revive(claims entry.Claims) {
	var keys []entry.Key
	l.mu.RLock()
	for i := range claims {
		if c := &claims[i]; c.Write && l.lapsed.Contains(c.Key) {
			keys = append(keys, c.Key)
		}
	}
	l.mu.RUnlock()
	if keys != nil {
		l.acquire(keys, false)
	}
}

func (l *lane) granted(keys []entry.Key, grant protocol.LeaseReply) {
	l.mu.Lock()
	for i, writer := range grant.Writers {
		l.after[keys[i]] = max(l.after[keys[i]], writer)
	}
	l.mu.Unlock()
	l.note(grant.Holder, keys)
}

// heard notes a lease that stopped a submission, and returns how long that should wait.
func (l *lane) heard(holder string, keys []entry.Key) time.Duration {
	if holder != l.env.Self.Name && l.homes.neighbour(holder) == nil {
		return leaseFor / 20 // the holder seems dead: its lease will run out
	}
	l.note(holder, keys)
	return 0
}

func (l *lane) note(holder string, keys []entry.Key) {
	l.mu.Lock()
	defer l.mu.Unlock()
	until := time.Now().Add(leaseFor)
	if holder != l.env.Self.Name {
		until = time.Now().Add(leaseRest) // hearsay must not outlive the lease by much
	}
	for _, k := range keys {
		l.lapsed.Remove(k)
		switch known := l.leases[k]; {
		case holder == "":
			delete(l.leases, k)
		case known != nil && known.holder == holder:
			known.until = until
		default:
			l.leases[k] = &lease{holder: holder, until: until}
		}
	}
}

// wanted reports whether a request still has a lease here to come for. When one
// ends, those who queued for it are better off going their own ways.
func (l *lane) wanted(r *laneRequest) bool {
	l.mu.RLock()
	defer l.mu.RUnlock()
	known := l.leases[r.Key]
	return known != nil && known.holder == l.env.Self.Name
}

// holder returns a key of the predicted jobs that is leased and who holds it, or nothing.
func (l *lane) holder(run []*job, predictions []*dryrun.Prediction) (string, entry.Key) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	if len(l.leases) == 0 {
		return "", entry.Key{}
	}
	now := time.Now()
	holderOf := func(k entry.Key) string {
		if known := l.leases[k]; known != nil && now.Before(known.until) {
			return known.holder
		}
		return ""
	}
	for i, p := range predictions {
		for _, k := range run[i].leased {
			if holder := holderOf(k); holder != "" {
				return holder, k
			}
		}
		for j := range p.Claims {
			// A run that reverted writes nothing, but what it read may well be out of date.
			if c := &p.Claims[j]; c.Write || p.Result.Err != nil {
				if holder := holderOf(c.Key); holder != "" {
					return holder, c.Key
				}
			}
		}
	}
	return "", entry.Key{}
}

// place sends a run to a holder's lane.
func (l *lane) place(holder string, request *protocol.PlaceRequest) (*protocol.PlaceReply, error) {
	if holder == l.env.Self.Name {
		return rpc.Wait(l.ctx, func(done func(*protocol.PlaceReply, error)) { l.enqueue(l.ctx, request, done) })
	}
	if n := l.homes.neighbour(holder); n != nil {
		return rpc.Wait(l.ctx, func(done func(*protocol.PlaceReply, error)) { call(n, protocol.Place, request, done) })
	}
	return &protocol.PlaceReply{}, nil
}

func (l *lane) enqueue(_ context.Context, request *protocol.PlaceRequest, reply func(*protocol.PlaceReply, error)) {
	r := &laneRequest{PlaceRequest: request, reply: reply}
	for i := range request.Candidates {
		t := &request.Candidates[i].Transaction
		tx, err := decode(t.Hash, t.Sender, t.Raw)
		if err != nil {
			reply(nil, err)
			return
		}
		r.txs = append(r.txs, tx)
	}
	if !l.queue.add(r) {
		reply(&protocol.PlaceReply{}, nil)
	}
}

func (l *lane) run() {
	sweep := time.NewTicker(time.Second)
	defer sweep.Stop()
	var batch []*laneRequest
	limit := maxLaneBatch
	for l.ctx.Err() == nil {
		if len(batch) == 0 {
			select {
			case r := <-l.queue.prompt:
				batch = append(batch, r)
			case r := <-l.queue.late:
				batch = append(batch, r)
			case <-l.ctx.Done():
			case <-sweep.C:
				l.sweep()
			}
		}
		batch = l.queue.fill(batch, limit)
		batch = slices.DeleteFunc(batch, func(r *laneRequest) bool {
			wanted := l.wanted(r)
			if !wanted {
				r.reply(&protocol.PlaceReply{Ended: true}, nil)
			}
			return !wanted || l.answerRepeats(r)
		})
		if n := min(len(batch), limit); n > 0 {
			began := time.Now()
			rest := l.serve(batch[:n])
			l.queue.served(time.Since(began))
			// What is left over was predicted in vain. A backlog must not make that most of the work.
			if done := n - len(rest); done < n || n == limit {
				limit = min(max(2*done, leastLaneBatch), maxLaneBatch)
			}
			batch = append(rest, batch[n:]...)
		}
	}
}

// answerRepeats answers a request that begins with transactions which this lane has placed
// already. Several gateways may be sending the same ones, and each would spoil a batch.
func (l *lane) answerRepeats(r *laneRequest) bool {
	var placings []protocol.Placing
	for i := range r.Candidates {
		place, ok := l.placed.Peek(r.Candidates[i].Transaction.Hash)
		if !ok || place.Position <= r.Candidates[i].Replaces {
			break
		}
		placings = append(placings, protocol.Placing{Admission: protocol.Admission{Status: protocol.Duplicate, Place: place}})
	}
	if placings != nil {
		r.reply(&protocol.PlaceReply{Placings: placings}, nil)
	}
	return placings != nil
}

func (l *lane) sweep() {
	l.mu.Lock()
	defer l.mu.Unlock()
	maps.DeleteFunc(l.leases, func(k entry.Key, known *lease) bool {
		over := time.Now().After(known.until)
		if over && known.holder == l.env.Self.Name {
			l.lapsed.Add(k, struct{}{})
		}
		return over
	})
}

// serve predicts and submits a batch, and returns the requests for which there was no time.
func (l *lane) serve(batch []*laneRequest) (rest []*laneRequest) {
	l.mu.Lock()
	after := l.after
	l.after = map[entry.Key]entry.Position{}
	l.mu.Unlock()
	var predictions []*dryrun.Prediction
	for _, r := range batch {
		for _, want := range r.After {
			after[want.Key] = max(after[want.Key], want.After)
		}
		r.predictions = nil
		for i, tx := range r.txs {
			r.predictions = append(r.predictions, &dryrun.Prediction{Message: &tx.Message, Envs: l.log.envs(r.Candidates[i].Voids > 2)})
		}
		predictions = append(predictions, r.predictions...)
	}
	failed := l.runner.Recent(after).Whole().Predict(l.ctx, predictions, laneBudget) != nil

	request := &part{}
	var served []*laneRequest
	for i, r := range batch {
		n := 0
		for ; !failed && n < len(r.txs) && r.predictions[n].Claims != nil; n++ {
			s := submission(r.txs[n], r.predictions[n].Claims, r.Candidates[n].Replaces)
			s.Leased = true
			request.submissions = append(request.submissions, s)
		}
		if n == 0 && i > 0 && !failed && r.predictions[0].Blocked == nil {
			rest = append(rest, r)
		} else {
			r.predictions, served = r.predictions[:n], append(served, r)
		}
	}
	request.leases = l.review(served)
	placings, err := l.submit(request)
	if err != nil {
		return nil // the gateway has stopped
	}
	l.metrics.leased.Add(float64(len(placings)))
	l.remember(after, placings)
	for i, p := range placings {
		switch p.Admission.Status {
		case protocol.Placed:
			l.placed.Add(request.submissions[i].Attempt.Hash, p.Admission.Place)
		case protocol.Leased: // this lane has lost keys, or gained some
			l.note(p.Admission.Holder, p.Admission.Keys)
		}
	}
	for i, grant := range request.grants {
		l.granted(request.leases[i].Keys, grant)
	}
	var again []*laneRequest
	for _, r := range served {
		n := len(r.predictions)
		if n > 0 && placings[0].Admission.Status == protocol.Spoiled && !request.doubt {
			again = append(again, r)
		} else {
			r.reply(&protocol.PlaceReply{Placings: placings[:n], Doubt: request.doubt}, nil)
		}
		placings = placings[n:]
	}
	return append(again, rest...)
}

// remember notes what a batch writes. Of earlier writes it keeps those to leased
// keys: the rest have run by now, or do not steer anything.
func (l *lane) remember(earlier map[entry.Key]entry.Position, placings []protocol.Placing) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for k, p := range earlier {
		if l.leases[k] != nil {
			l.after[k] = max(l.after[k], p)
		}
	}
	for _, p := range placings {
		for i := range p.Claims {
			if c := &p.Claims[i]; c.Write && c.AsOf != entry.Forever && p.Admission.Status == protocol.Placed {
				l.after[c.Key] = max(l.after[c.Key], p.Admission.Place.Position)
			}
		}
	}
}

// review renews the leases that a batch uses, and ends those that do no good: a
// transaction needs the lane if it touches other keys here than it seemed to alone.
func (l *lane) review(served []*laneRequest) (requests []protocol.LeaseRequest) {
	l.mu.Lock()
	defer l.mu.Unlock()
	used := map[entry.Key]*lease{}
	for _, r := range served {
		if len(r.predictions) == 0 {
			continue
		}
		// Only a sender's last transaction counts, so that no one sender can keep a lease alive.
		last := len(r.predictions) - 1
		p, candidate := r.predictions[last], r.Candidates[last]
		for i := range p.Claims {
			if known := l.leases[p.Claims[i].Key]; known != nil && known.holder == l.env.Self.Name {
				used[p.Claims[i].Key] = known
				if known.used++; candidate.Voids > 1 || !within(candidate.Alone, dryrun.ClaimsOf(p.Result)) {
					known.needed++
				}
			}
		}
	}
	for k, known := range used {
		request := protocol.LeaseRequest{Keys: []entry.Key{k}, ForMs: uint32(leaseFor.Milliseconds())}
		switch {
		case known.used >= leaseTrial && known.needed*leaseTrial < leaseLeastNeed*known.used:
			request.ForMs, request.RestMs = 0, uint32(leaseRest.Milliseconds())
			requests = append(requests, request)
		case time.Until(known.until) < leaseFor*2/3:
			requests = append(requests, request)
		}
		if known.used >= leaseTrial {
			known.used, known.needed = 0, 0
		}
	}
	return requests
}
