package submit

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/entry"
)

// claiming makes a claim of each letter: a capital is written, and a small one read.
func claiming(letters string) (claims entry.Claims) {
	for _, letter := range []byte(letters) {
		claims = append(claims, entry.Claim{Key: entry.Key{Address: common.Address{letter | 0x20}}, Write: letter < 'a'})
	}
	return claims
}

// A gateRig has room for four tickets on a key.
type gateRig struct {
	*gate
	t *testing.T
}

func newGateRig(t *testing.T) gateRig {
	return gateRig{newGate(func() limits { return limits{work: 4 * time.Millisecond, age: time.Hour} }, func() bool { return false }), t}
}

func (r gateRig) arrive(letters string) *ticket {
	t := r.ticket(claiming(letters), time.Millisecond)
	if t.wake = func() {}; r.enter(t, false) == turnedAway {
		r.t.Fatalf("%s was refused", letters)
	}
	return t
}

// congest sends tickets until one has to wait.
func (r gateRig) congest(letters string) (inside []*ticket, waiting *ticket) {
	for range 100 {
		t := r.arrive(letters)
		if !isIn(t) {
			return inside, t
		}
		inside = append(inside, t)
	}
	r.t.Fatalf("%s is never congested", letters)
	return nil, nil
}

func isIn(t *ticket) bool {
	select {
	case <-t.admitted:
		return true
	default:
		return t.admitted == nil
	}
}

func TestACongestedKeyHoldsUpOnlyThoseWhoClaimIt(t *testing.T) {
	r := newGateRig(t)
	r.congest("Pt")
	code := claiming("p")
	code[0].AsOf = entry.Forever
	switch {
	case !isIn(r.arrive("Q")), !isIn(r.arrive("T")):
		t.Error("a key that nobody writes is congested")
	case !r.follow(r.ticket(code, time.Millisecond)):
		t.Error("a claim on what never changes had to wait")
	case isIn(r.arrive("p")), r.follow(r.ticket(claiming("P"), time.Millisecond)):
		t.Error("a claim on the congested key passed")
	}
}

func TestTicketsPassInOrderAndLeaveNothingBehind(t *testing.T) {
	r := newGateRig(t)
	inside, first := r.congest("P")
	second := r.arrive("P")
	for len(inside) > 4 {
		r.leave(inside[0])
		if inside = inside[1:]; isIn(first) {
			t.Fatalf("a ticket passed with %d inside", len(inside))
		}
	}
	if r.leave(inside[0]); !isIn(first) || isIn(second) || r.backlog() != 1 {
		t.Fatal("one place did not go to the first in line")
	}
	for _, ticket := range append(inside[1:], first, second) {
		r.leave(ticket)
	}
	if !isIn(second) || r.backlog()+len(r.lines)+len(r.loads) > 0 {
		t.Errorf("left over: %d waiting, %d lines, %d loads", r.backlog(), len(r.lines), len(r.loads))
	}
}

func TestWhoOnlySharesAKeyDoesNotWaitBehindABacklog(t *testing.T) {
	r := newGateRig(t)
	inside, _ := r.congest("PF") // a pool and a fee account
	for range 50 {
		r.arrive("PF")
	}
	sharer := r.arrive("QF")
	for _, ticket := range inside {
		r.leave(ticket)
	}
	if !isIn(sharer) || r.backlog() < 40 {
		t.Errorf("the sharer is in: %v, and %d wait", isIn(sharer), r.backlog())
	}
}

func TestCheapWorkThatDoesNotFinishCongests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newGateRig(t)
		follows := func() bool { return r.follow(r.ticket(claiming("P"), 0)) }
		for range 2 * quietTickets {
			if !follows() {
				t.Fatal("work that costs nothing had to wait")
			}
		}
		if time.Sleep(2 * time.Hour); follows() {
			t.Error("a chain that stands still got more work")
		}
	})
}

func TestAFullGateRefusesOnlyTheLongLine(t *testing.T) {
	r := newGateRig(t)
	r.congest("P")
	r.congest("Q")
	for r.backlog() < 2*longLine {
		r.arrive("P")
	}
	r.full = func() bool { return true }
	if r.enter(r.ticket(claiming("P"), time.Millisecond), false) != turnedAway {
		t.Error("the long line grew past the bound")
	}
	r.arrive("Q")
}

func TestTheGateIsFullPastTheBoundOnThoseWhoWait(t *testing.T) {
	_, _, pipelines := withGroupDown(t, 1)
	p := pipelines[0]
	for _, want := range []bool{false, true} {
		if p.jobs.Add(p.maxWaiting*2/3 + 1); p.gate.full() != want {
			t.Errorf("with %d jobs and a bound of %d, it is full: %v", p.jobs.Load(), p.maxWaiting, !want)
		}
	}
}
