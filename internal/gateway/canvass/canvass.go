// Package canvass puts a gateway's questions to all the other gateways.
//
// Questions that come during one round share the next, so their number does not decide that of the messages. A gateway that
// has yet to answer is not asked again, so a silent one holds up only one round. What its silence means is for the caller to say.
package canvass

import (
	"sync"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/rpc"
	"weft.dev/weft/internal/platform/workers"
)

// Rounds gathers questions. It is safe for concurrent use. Its callers must bound how many are open.
type Rounds[Question any] struct {
	// Run settles up to Most questions. It is called for one round at a time, in the order of the questions.
	Run  func([]Question)
	Most int

	mu        sync.Mutex
	waiting   []Question // empty unless isRunning
	isRunning bool
}

// Add has a question settled in a round that begins after the call. It does not wait.
func (r *Rounds[Question]) Add(q Question) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.waiting = append(r.waiting, q); r.isRunning {
		return
	}
	r.isRunning = true
	workers.Go(func() {
		for round := r.next(); len(round) > 0; round = r.next() {
			r.Run(round)
		}
	})
}

func (r *Rounds[Question]) next() (round []Question) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.waiting) > r.Most {
		round, r.waiting = r.waiting[:r.Most], r.waiting[r.Most:]
	} else {
		round, r.waiting = r.waiting, nil
	}
	r.isRunning = len(round) > 0
	return round
}

// Others calls one method at the other gateways.
type Others[Request, Reply any] struct {
	Network  *peers.Network
	Method   *rpc.Method[Request, Reply]
	Patience time.Duration

	owing sync.Map // the names of those that have yet to answer a request
}

// An Answer is one gateway's reply, and when it came.
type Answer[Reply any] struct {
	Reply *Reply
	At    time.Time
}

// Ask returns the replies that have come within the Patience, and whether every other gateway's is among them.
func (o *Others[Request, Reply]) Ask(request *Request) (replies []Answer[Reply], isAll bool) {
	others := o.Network.Others(o.Network.WithRole(cluster.Gateway))
	answers, asked := make(chan *Reply, len(others)), 0
	for _, other := range others {
		if _, owes := o.owing.LoadOrStore(other.Name, true); owes {
			continue
		}
		asked++
		o.Method.Go(other.Peer, request, func(reply *Reply, err error) {
			if o.owing.Delete(other.Name); err != nil {
				reply = nil
			}
			answers <- reply
		})
	}
	timeout := time.After(o.Patience)
	for range asked {
		select {
		case reply := <-answers:
			if reply != nil {
				replies = append(replies, Answer[Reply]{reply, time.Now()})
			}
		case <-timeout:
			return replies, false
		}
	}
	return replies, len(replies) == len(others)
}
