package jsonrpc

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/tidwall/gjson"
)

// A resender is one client with an allowance of two, which does not grow. A transaction's number is its key.
type resender struct {
	*testing.T
	server *Server
}

func newResender(t *testing.T) resender {
	r := newResends(100)
	r.burst, r.perSecond = 2, 0
	return resender{t, &Server{resends: r}}
}

func (r resender) unknown(tx byte, isShed bool) {
	r.server.resends.watched(func(_ context.Context, _ []gjson.Result, done func(Result, error)) {
		done(nil, &Error{Code: Unknown, Hash: common.Hash{tx}, Patience: time.Second, Shed: isShed})
	}, "a", uint64(tx))(r.Context(), nil, func(Result, error) {})
}

func (r resender) resend(tx byte, wantServed ...bool) {
	r.Helper()
	for i, want := range wantServed {
		if _, isExcess := r.server.resends.isExcess("a", uint64(tx), r.server.resends.began); isExcess == want {
			r.Fatalf("resend %d of transaction %d: served is %v", i, tx, !want)
		}
	}
}

func TestResendsOfWhatThePoolHasKeepOutNoneThatItShed(t *testing.T) {
	r := newResender(t)
	r.unknown(1, false)
	r.unknown(2, true)
	r.resend(1, true, true, false, false)
	r.resend(2, true, true, false) // these are bounded too
	r.resend(1, false)
}

func TestWhatIsShedBetweenTwoCallsGoesFirstUntilThePoolHasItAgain(t *testing.T) {
	r := newResender(t)
	r.server.Dropped(common.Hash{2}, true) // the news overtakes the answer
	r.unknown(2, false)
	r.unknown(1, false)
	r.resend(1, true, true, false)
	r.resend(2, true)
	r.unknown(2, false)
	r.resend(2, false)
	r.server.Dropped(common.Hash{2}, true)
	r.resend(2, true)
}

func TestWhatIsRefusedBetweenTwoCallsIsServedOnce(t *testing.T) {
	r := newResender(t)
	r.unknown(1, true)
	r.resend(1, true, true, true, true, false)
	r.server.Dropped(common.Hash{1}, false)
	r.resend(1, true)
	r.unknown(1, false)
	r.resend(1, false)
}

func TestACopyThatIsDroppedHidesNoOutcome(t *testing.T) {
	r := newResender(t)
	r.unknown(1, true)
	r.resend(1, true, true, true, true, false)
	r.server.Ended(common.Hash{1})
	r.server.Dropped(common.Hash{1}, true)
	r.resend(1, true)
}

// The pool is idle, and has shed long chains of nonces that came out of order. So hardly any can run until nearly all are back,
// and no receipt adds to the allowance. Their client sends each again every two seconds.
func TestABacklogThatWasShedGetsBackInWithinAMinute(t *testing.T) {
	const backlog = 200_000
	r, left := newResends(2*backlog), map[uint64]bool{}
	now := time.Now()
	r.age(now)
	for key := range uint64(backlog) {
		r.young.sends[key], left[key] = unknownSend{patience: 2 * time.Second, isShed: true}, true
	}
	for range 30 {
		now = now.Add(2 * time.Second)
		for key := range left {
			if _, isExcess := r.isExcess("a", key, now); !isExcess {
				r.forget(key)
				delete(left, key)
			}
		}
	}
	if len(left) > 0 {
		t.Errorf("after a minute, %d of %d have not reached the pool again", len(left), backlog)
	}
}

func TestWhatIsShedAgainAndAgainGetsInNoFaster(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const seconds = 60
		r, served := newResender(t), 0
		r.server.resends.burst, r.server.resends.perSecond = 100, 10
		r.unknown(1, true)
		for range seconds * 100 {
			time.Sleep(time.Second / 100)
			if _, isExcess := r.server.resends.isExcess("a", 1, time.Now()); !isExcess {
				r.unknown(1, true)
				served++
			}
		}
		if served > 2*100+seconds*10 {
			t.Errorf("%d were served", served)
		}
	})
}
