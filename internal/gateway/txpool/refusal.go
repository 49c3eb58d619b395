package txpool

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

// A quota's words name its team or IP address, and give its use. Other clients that have sent the same bytes get these.
var overAnothersQuota = &protocol.Refusal{Message: "another client sent this transaction first, and it was not admitted for that one: try again", Retry: true}

// ErrForgotten ends a transaction whose nonce has run, in a block that the operator has dropped. Nobody can tell any more
// whether that was this transaction. It is no refusal, after which a client might sign again, and no resend can learn more.
var ErrForgotten = errors.New("its nonce has been used, so it has run or never will, but this network no longer keeps the block that would tell")

// refuse gives any refusal but those of confirmRefusal, and that of a nonce which another transaction has taken. The job must be neither with the lane nor submitted.
//
// A duplicate must get its original's answer, and a refused submission must never execute. So the log is asked
// about the nonce after the requests have come, and a job that may have reached the log gets an error that promises nothing.
// So does a later job for the same bytes, if its client is to send them again in any case.
func (p *Pool) refuse(j *job, refusal *protocol.Refusal) {
	if refusal.Retry || refusal.Gap {
		p.keepPlace(j.tx.Hash, j.rank)
		p.rememberSigner(j)
	}
	if refusal.Retry {
		p.noteTurnedAway(j.tx.From)
	}
	p.beginCheck(j)
	p.refuseAsked(j, refusal, func(j *job) { p.refuse(j, refusal) })
}

// beginCheck notes the requests that came before what the job is about to find out.
func (p *Pool) beginCheck(j *job) {
	p.setState(j, checking)
	for _, r := range j.requests {
		r.asked = true
	}
}

// refuseAsked follows beginCheck. It leaves the job to forLater if more requests have come since.
func (p *Pool) refuseAsked(j *job, refusal *protocol.Refusal, forLater func(*job)) {
	j.isRefusing = true
	ref := j.ref()
	var conclude func(err error)
	conclude = func(err error) {
		switch {
		case ref.job() == nil:
			return
		case j.signers.IsWrong():
			p.wake(j)
			return
		case err == nil && j.sender.free == 0 && !p.confirmsSigners(j): // the log may have been asked about the wrong account
			j.signers.Await(func() { conclude(nil) })
			return
		case err == nil && (j.exposure == saved || j.sender.free > j.tx.Nonce):
			p.wake(j)
			return
		case err == nil && refusal.Gap && j.sender.next > refusal.Next: // the missing nonce has come meanwhile
			p.wake(j)
			return
		case refusal == j.overQuota:
			p.answerSome(j, func(r *Request) bool { return r.asked && r.Client != j.client.name }, p.errorFor(j, overAnothersQuota, err))
		}
		p.answerSome(j, func(r *Request) bool { return r.asked }, p.errorFor(j, refusal, err))
		if len(j.requests) > 0 {
			forLater(j)
		} else {
			p.end(j, nil)
		}
	}
	p.probes.confirmed.add(j.sender, conclude)
}

// invalidPatience is how long a finding that bytes are invalid waits for another machine's.
const invalidPatience = 2 * time.Second

// refuseInvalid ends a job whose check has failed. That answer is final, even for bytes that have run, so another machine must agree.
func (p *Pool) refuseInvalid(j *job, why error) {
	p.setState(j, checking)
	ref := j.ref()
	conclude := func() {
		switch {
		case ref.job() == nil:
		case j.signers.IsRight():
			p.end(j, Invalid{why})
		case j.signers.IsWrong():
			p.end(j, ErrMisread)
		default:
			p.end(j, fmt.Errorf("no other machine has confirmed what this gateway finds: %v", why))
		}
	}
	p.signers.Ask(&j.signers, j.client.id, &evm.Tx{Raw: j.tx.Raw}) // no hash and no sender stand for that finding
	j.signers.Await(conclude)
	p.clock.After(invalidPatience, conclude)
}

// refuseUnprotected refuses a transaction that has no chain ID, unless it is a duplicate.
func (p *Pool) refuseUnprotected(j *job) {
	if j.sender.free > j.tx.Nonce {
		p.findOriginal(j)
	} else {
		p.refuse(j, &protocol.Refusal{Message: evm.ErrUnprotected.Error()})
	}
}

// errorFor returns the refusal itself only if the log has answered, and no attempt that this gateway has made for these bytes may yet run.
func (p *Pool) errorFor(j *job, refusal *protocol.Refusal, err error) error {
	switch {
	case err == nil && refusal.Retry && p.memory.Unanswered.Contains(j.tx.Hash):
		return fmt.Errorf("an attempt for an earlier submission went unanswered, and now: %s", refusal.Message)
	case err == nil && (j.exposure == unsent || refusal.Expired): // an unanswered attempt is too late as well
		return refusal
	case err == nil:
		return fmt.Errorf("an earlier attempt went unanswered, and now: %s", refusal.Message)
	}
	return err
}

// findOriginal answers a job whose nonce seems to be used: by an earlier copy of it, or by another transaction.
func (p *Pool) findOriginal(j *job) {
	if len(j.requests) == 0 && j.exposure == unsent { // its client has sent it again elsewhere
		p.end(j, nil)
		return
	}
	p.setState(j, checking)
	ref, s := j.ref(), j.sender
	find := func(search func(common.Hash, uint64, func(*entry.Place, error)), otherwise func()) {
		search(j.tx.Hash, max(p.probes.seq, p.log.Head.Seq), func(place *entry.Place, err error) {
			switch {
			case ref.job() == nil:
			case protocol.IsGoneForGood(err) && s.ended > j.tx.Nonce:
				p.end(j, ErrForgotten)
			case err != nil:
				p.end(j, err)
			case place == nil:
				otherwise()
			default:
				p.follow(j, place)
			}
		})
	}
	// The news of the nonce may be wrong, or ahead of all that this gateway has heard from
	// the log. So a refusal needs the leader's word, and a search that reaches as far.
	// Only that one goes on to history: the original may be too new for the first, and must not wait for history then.
	find(p.world.FindRecent, func() {
		p.probes.confirmed.add(s, func(err error) {
			switch {
			case ref.job() == nil:
			case err != nil:
				find(p.world.Find, func() { p.end(j, err) })
			case s.free <= j.tx.Nonce:
				j.nature.insists = true
				p.wake(j)
			default:
				find(p.world.Find, func() { p.end(j, protocol.RefuseUsedNonce(j.tx.From, j.tx.Nonce, s.free)) })
			}
		})
	})
}

// keyRevoked takes the log's word that a job is not saved, and that its key has been revoked.
// A team that changes its key may have sent the same bytes again, and the job then goes on under the other key.
func (p *Pool) keyRevoked(j *job) {
	for _, r := range j.requests {
		r.revoked = r.revoked || r.Key == j.key
	}
	if i := slices.IndexFunc(j.requests, func(r *Request) bool { return r.Client == j.client.name && !r.revoked }); i >= 0 {
		j.key = j.requests[i].Key
		p.tryAgain(j)
		return
	}
	j.overQuota = protocol.RefuseRevoked()
	p.refuse(j, j.overQuota)
}

// isLate reports whether the log has passed a job's deadline, as far as it has been heard.
func (p *Pool) isLate(j *job) bool { return j.runBy.HasPassed(p.log.Head.Block, p.log.Head.Time) }

// expire ends a job that is late. Its refusal asks the log afterwards, so that no attempt with this deadline has a position or will get one.
// If the same bytes have also come with a deadline that has not passed, or with none, the job goes on with that.
func (p *Pool) expire(j *job) {
	isInTime := func(r *Request) bool { return r.asker == "" && !r.RunBy.HasPassed(p.log.Head.Block, p.log.Head.Time) }
	switch i := slices.IndexFunc(j.requests, isInTime); {
	case j.exposure == saved && j.sender.isNext(j):
		p.submitExpired(j)
	case j.exposure == saved:
		p.awaitNonce(j)
	case i >= 0:
		j.runBy = j.requests[i].RunBy
		p.tryAgain(j)
	default:
		p.beginCheck(j)
		p.refuseAsked(j, protocol.RefuseExpired(&p.log.Head), p.tryAgain)
	}
}
