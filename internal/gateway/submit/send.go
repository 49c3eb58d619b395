package submit

import (
	"context"
	"errors"
	"sync"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/model/protocol"
)

// Send is Receive for a transaction that has been checked, and a caller that waits.
func (p *Pipeline) Send(ctx context.Context, tx *evm.Tx) (Result, error) {
	return answerTo(func(done answer) { p.newSend(ctx, tx, done).start() })
}

type answer = func(*evm.Tx, Result, error)

// answerTo waits for the end of a send that begin starts.
func answerTo(begin func(answer)) (result Result, err error) {
	done := make(chan struct{})
	begin(func(_ *evm.Tx, r Result, e error) {
		result, err = r, e
		close(done)
	})
	<-done
	return result, err
}

// A send is one caller's wait for a transaction. It takes no goroutine, since a pause leaves many waiting.
type send struct {
	*Pipeline
	tx *evm.Tx // whoever routes it may replace it, with the lock held

	// Only whoever routes it uses these.
	arrived bool // it was handed over to this gateway, and goes no further
	doubt   bool // another gateway may have it too
	passed  bool // no lobby is to stop it

	mu    sync.Mutex
	done  func(*evm.Tx, Result, error) // nil once called
	stop  func() bool
	job   *job
	saved bool
}

func (p *Pipeline) newSend(ctx context.Context, tx *evm.Tx, done func(*evm.Tx, Result, error)) *send {
	s := &send{Pipeline: p, tx: tx, done: done}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.stop = context.AfterFunc(ctx, func() { s.end(Result{}, ctx.Err()) })
	return s
}

func (s *send) start() { s.route(s.homes.mustGoHome(s.tx.From)) }

// route hands the transaction to its sender's home, if that is asked for and is
// another gateway, and otherwise to the sender's queue here.
func (s *send) route(homeward bool) {
	home := s.homes.of(s.tx.From)
	if s.arrived {
		home = nil
	}
	if home == nil || !homeward {
		s.stay(home != nil)
		return
	}
	call(home, protocol.HandOver, transaction(s.tx), func(reply *protocol.HandOverReply, err error) {
		switch {
		case err != nil:
			s.doubt = true
			s.stay(false)
		case reply.Outcome != nil:
			s.end(Result{reply.Place, reply.Outcome, true}, nil)
		case reply.Refusal != nil:
			if reply.Refusal.Retry && reply.Refusal.Message != errOverloaded.Error() {
				s.refusals.note(s.tx, nil)
			}
			s.end(Result{}, verdictOn(reply.Refusal, s.doubt))
		default:
			s.mu.Lock()
			s.saved, s.doubt = s.saved || reply.Saved, true // asking again may start anew what this call left in doubt
			waiting := s.done != nil
			s.mu.Unlock()
			if waiting {
				s.route(true)
			}
		}
	})
}

func (s *send) stay(guest bool) { s.stayAs(&job{guest: guest}) }

func (s *send) stayAs(j *job) {
	j.tx, j.doubt, j.passed = s.tx, s.doubt, s.passed
	queued, why := s.enqueue(j, nil)
	if queued != j {
		j.stepAside()
	}
	if why != nil {
		s.turnAway(why)
	} else {
		s.join(queued)
	}
}

func (s *send) join(j *job) {
	s.mu.Lock()
	s.job = j
	joined := s.done == nil || j.join(s)
	s.mu.Unlock()
	if !joined {
		s.hear(j)
	}
}

// turnAway refuses the transaction for now.
func (s *send) turnAway(why *noRoom) {
	s.unlessLogged(func(free uint64) {
		if why.behind && free == s.tx.Nonce { // what is before it here has lost its nonce, or has its position
			s.stayAs(&job{next: true})
			return
		}
		if why != errOverloaded { // a lobby knows its own
			s.refusals.note(s.tx, why)
		}
		s.end(Result{}, verdictOn(why.refusal(), s.doubt))
	})
}

// unlessLogged calls refuse with the sender's first free nonce, unless the log has the transaction's: a duplicate
// gets the original's answer. It asks anew, because the reason for a refusal may be older than this send.
func (s *send) unlessLogged(refuse func(free uint64)) {
	consult(s, &s.freeNonce, s.tx.From, func(free uint64) {
		if free <= s.tx.Nonce {
			refuse(free)
			return
		}
		j := &job{tx: s.tx, doubt: s.doubt}
		if queued, why := s.enqueue(j, func(from *sender) { from.findOriginal(j, free) }); why != nil {
			s.end(Result{}, why) // which is no refusal
		} else {
			s.join(queued)
		}
	})
}

// hear takes the end of a job.
func (s *send) hear(j *job) {
	why, turnedAway := errors.AsType[*noRoom](j.err)
	switch refusal, refused := errors.AsType[*Refusal](j.err); {
	case j.err == errGoHome:
		s.route(true)
	case turnedAway:
		s.doubt = s.doubt || j.doubt || j.saved.Load()
		s.turnAway(why)
	case refused && !refusal.Used: // the job may be an earlier submission's, which had no doubt
		s.unlessLogged(func(uint64) { s.end(j.result, verdictOn(refusal, s.doubt)) })
	default:
		s.end(j.result, j.err)
	}
}

func (s *send) end(result Result, err error) {
	s.mu.Lock()
	done, tx, j := s.done, s.tx, s.job
	s.done, result.Saved = nil, result.Saved || s.saved || j != nil && j.saved.Load()
	s.mu.Unlock()
	if done == nil {
		return
	}
	if s.stop(); j != nil {
		j.leave(s)
	}
	done(tx, result, err)
}
