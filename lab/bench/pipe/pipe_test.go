package pipe

import (
	"sync/atomic"
	"testing"
)

// held is a transport whose calls end only if it answers.
type held struct {
	answers, isDown bool
	calls           int
}

func (h *held) gathering() bool { return false }
func (h *held) isUp() bool      { return !h.isDown }

func (h *held) start(_ string, _ []byte, done Done) bool {
	if h.isDown {
		return false
	}
	if h.calls++; h.answers {
		done(nil, nil)
	}
	return true
}

// One endpoint is down, and one never answers. The busiest sender is at the last, and the other at the one that is down.
func TestEachBalanceSharesCallsItsOwnWay(t *testing.T) {
	for balance, want := range map[Balance][4]int{InTurn: {0, 100, 100, 100}, LeastOutstanding: {0, 1, 150, 149}, BySender: {0, 10, 10, 280}} {
		endpoints := [4]*held{{isDown: true}, {}, {answers: true}, {answers: true}}
		c := &Client{Balance: balance, open: make([]atomic.Int64, len(endpoints))}
		for _, e := range endpoints {
			c.transports = append(c.transports, e)
		}
		for i := range uint32(300) {
			c.GoFrom(3*min(i%10, 1), "method", nil, func([]byte, error) {})
		}
		if got := [4]int{endpoints[0].calls, endpoints[1].calls, endpoints[2].calls, endpoints[3].calls}; got != want {
			t.Errorf("%s, the endpoints got %v calls", balance, got)
		}
	}
}
