package submit

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/platform/workers"
)

const (
	// One transaction in so many passes the lobbies whatever it looks like, so that a likeness which misleads is found.
	spotCheckEvery = 256

	resendPause = 8 * time.Second
	maxHeldBack = 200_000 // the limit on sends in flight leaves room for these; a large one counts once for each KiB
)

// An Invalid is the error for bytes that can never execute.
type Invalid struct{ error }

func (i Invalid) Unwrap() error { return i.error }

// Receive takes a client's bytes to the transaction's final place and outcome; a duplicate gets the original's.
// A *Refusal means that this submission never executes. After any other error but an Invalid, the transaction may yet run.
//
// done is called once, and must not block. Unless the error is an Invalid, it is given at least the transaction's hash.
func (p *Pipeline) Receive(ctx context.Context, raw []byte, done func(*evm.Tx, Result, error)) {
	done = p.charging(ctx, done)
	overloaded := p.lobbies.any.Load()
	spotCheck := overloaded && rand.N(spotCheckEvery) == 0
	if overloaded && !spotCheck && p.keepInLobby(ctx, raw, done) {
		return
	}
	tx, resent, err := p.check(raw)
	if err != nil {
		done(nil, Result{}, err)
		return
	}
	s := p.newSend(ctx, tx, done)
	if s.overQuota(ctx) {
		return
	}
	if s.passed = spotCheck; !resent || !p.holdBack(ctx, len(raw), s.start) {
		s.start()
	}
}

// check is evm.Check, but quick for bytes that have passed it before and were turned away.
func (p *Pipeline) check(raw []byte) (tx *evm.Tx, resent bool, err error) {
	if p.refusals.any.Load() {
		hash := crypto.Keccak256Hash(raw)
		if before := p.refusals.of(hash); before != nil {
			tx, err = decode(hash, before.sender, raw)
			return tx, true, err
		}
	}
	if tx, err = evm.Check(raw, p.env.Cluster.ChainID); err != nil {
		return nil, false, Invalid{err}
	}
	return tx, false, nil
}

// holdBack puts off a resend while there is still no room. The sooner that it was told so, the sooner it would be back.
func (p *Pipeline) holdBack(ctx context.Context, size int, start func()) bool {
	if !p.nearlyHalfFull() {
		return false
	}
	weight := int64(1 + size>>10) // its bytes are kept even once its client has left
	if p.heldBack.Add(weight) > maxHeldBack {
		p.heldBack.Add(-weight)
		return false
	}
	wait := resendPause/2 + rand.N(resendPause/2)
	if deadline, ok := ctx.Deadline(); ok {
		wait = min(wait, time.Until(deadline)*3/4)
	}
	time.AfterFunc(wait, func() {
		p.heldBack.Add(-weight)
		start()
	})
	return true
}

// keepInLobby deals with a transaction if it looks like the excess of an overloaded contract.
func (p *Pipeline) keepInLobby(ctx context.Context, raw []byte, done func(*evm.Tx, Result, error)) bool {
	unchecked, err := evm.Decode(raw, common.Address{})
	if err != nil || len(raw) > evm.MaxTxBytes {
		return false
	}
	l := p.lobbies.of(&unchecked.Message)
	if l == nil {
		return false
	}
	unchecked.Hash = crypto.Keccak256Hash(raw)
	if _, inProgress := p.byHash.Load(unchecked.Hash); inProgress || p.refusals.of(unchecked.Hash) != nil {
		return false
	}
	s := p.newSend(ctx, unchecked, done)
	if p.lobbies.admit(l, visitor{len(raw), s.fromLobby}) {
		return true
	}
	consult(s, &p.logged, unchecked.Hash, func(logged bool) {
		if !logged {
			s.end(Result{}, errOverloaded.refusal())
			return
		}
		workers.Go(func() { // a duplicate gets the original's answer
			if s.checked() {
				s.turnAway(errOverloaded)
			}
		})
	})
	return true
}

// checked completes the send's transaction, or ends the send.
func (s *send) checked() bool {
	tx, _, err := s.check(s.tx.Raw)
	if err != nil {
		s.end(Result{}, err)
		return false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.tx = tx
	return true
}

// fromLobby starts a transaction that has waited there. It does so even if the client has
// given up: one that keeps asking again for less time than the wait would never get in.
func (s *send) fromLobby(leave func()) {
	if !s.checked() {
		leave()
		return
	}
	s.passed = true
	consult(s, &s.freeNonce, s.tx.From, func(free uint64) {
		switch {
		case free < s.tx.Nonce: // it will wait for another, and must not keep out those who can go
			leave()
			s.route(true)
		case free > s.tx.Nonce:
			leave()
			s.turnAway(errOverloaded)
		default:
			s.stayAs(&job{guest: s.homes.of(s.tx.From) != nil, paced: true, leaveLobby: leave})
		}
	})
}

// divert parks a job in a lobby that has opened since it came, or that only this gateway has. It reports whether it dealt with the job.
func (s *sender) divert(j *job) bool {
	if !j.passed && !s.outage && !j.saved.Load() {
		if l := s.lobbies.of(&j.tx.Message); l != nil && !s.queueIn(l, j) {
			s.finish(j, Result{}, errOverloaded)
			return true
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if j.inLobby {
		parked := s.park(j)
		s.hold = func(first *job) bool { return parked.lasts(first, !j.inLobby) }
	}
	return j.inLobby
}

// queueIn reports whether the lobby had room for the job.
func (s *sender) queueIn(l *lobby, j *job) bool {
	v := visitor{enter: func(leave func()) {
		j.enter(leave)
		s.mu.Lock()
		defer s.mu.Unlock()
		j.inLobby = false
		s.wakeLocked()
	}}
	if s.halfFull() { // the rest of the gateway's room is not for those who wait
		v.bytes = len(j.tx.Raw)
	}
	s.mu.Lock()
	j.passed, j.paced, j.inLobby = true, true, true
	s.mu.Unlock()
	return s.lobbies.admit(l, v)
}
