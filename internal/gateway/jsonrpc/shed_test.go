package jsonrpc

import (
	"context"
	"testing"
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
