package txpool

import (
	"errors"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/protocol"
)

// A withdrawal is another gateway's word that it is refusing a client its copy of a transaction. The copy here must then not run, unless the client sends it again.
type withdrawal struct {
	at time.Duration // 0 if there was none
	// isForLoad has the copy refused at once. After any other refusal it goes on until it would be sent, since it will as a rule get the same one here.
	isForLoad bool
}

func (w *wish) isWithdrawn() bool { return w.withdrawal.at != 0 && w.madeAt <= w.withdrawal.at }

func (w *wish) hasEnded() bool { return w.isWithdrawn() || w.isRefused() }

func (j *job) isWithdrawn() bool { return j.exposure == unsent && j.wish.isWithdrawn() }

// withdraw acts on a protocol.Withdrawal. It leaves alone what another client has sent too, or anybody could cancel a transaction by having it refused.
func (p *Pool) withdraw(hash common.Hash, asked *protocol.Withdrawal) {
	w, j, s, resends := withdrawal{p.clock.Now(), asked.Retry}, p.find(hash), p.findStored(hash), p.originals.waiting[hash]
	hasOthers := func(requests []*Request) bool {
		return slices.ContainsFunc(requests, func(r *Request) bool { return r.asker == "" && r.Client != asked.Client })
	}
	if hasOthers(resends) {
		return
	}
	if j != nil {
		if j.client.name != asked.Client || hasOthers(j.requests) || !p.mayWithdraw(j, w) {
			return
		}
		if j.wish.withdrawal = w; j.sender != nil && j.state.isIdle() && w.isForLoad {
			p.wake(j)
		}
	}
	if s != nil {
		if s.client.name != asked.Client || hasOthers(s.requests) {
			return
		}
		s.wish.withdrawal = w
	}
	for _, r := range resends {
		r.withdrawal = w
	}
}

// mayWithdraw is false for a job that a lane or the log may have. Another gateway's load does not end one that is about to go there, either,
// nor one that has room here and waits for something else than capacity: a resend must not turn an outage's delay into a refusal (P5).
func (p *Pool) mayWithdraw(j *job, w withdrawal) bool {
	if j.exposure != unsent || j.state >= atLane {
		return false
	} else if !w.isForLoad || j.isRefusing {
		return true
	}
	hasRoom := j.footprint.Staying > 0 || p.room.AdmitsStaying(&j.client.footprint)
	return j.state.isIdle() && (!hasRoom || j.waitsForCapacity())
}

var errSuperseded = errors.New("another gateway has refused a copy, and it has since been sent again with another deadline")

// revive has a transaction whose wish had ended go on as the submission of the request that has renewed it.
// The earlier requests share its answer if they have its deadline. Any other would outlive that: see expire.
func (p *Pool) revive(w *waiters, r *Request) {
	w.runBy = r.RunBy
	for _, earlier := range slices.Clone(w.requests) {
		if earlier.asker == "" && earlier.RunBy != r.RunBy {
			w.abandon(earlier)
			earlier.stored = nil
			p.answer(earlier, Result{Tx: earlier.Tx}, errSuperseded)
		}
	}
}

// mayRun is Shards.MayRun for what this shard has now.
func (p *Pool) mayRun(hash common.Hash, asked *protocol.Withdrawal) bool {
	if j := p.find(hash); j != nil && !j.isWithdrawn() {
		return true
	} else if s := p.findStored(hash); s != nil && !s.wish.isWithdrawn() {
		return true
	}
	// Nothing ends that memory, so it would keep a client from ever hearing of a gap, or of its lack of funds.
	isUnanswered := (!asked.IsSet || asked.Retry) && p.memory.Unanswered.Contains(hash)
	isWanted := func(r *Request) bool { return r.withdrawal.at == 0 }
	return isUnanswered || slices.ContainsFunc(p.originals.waiting[hash], isWanted) || p.memory.Results.Find(hash, p.clock.Now()) != nil
}
