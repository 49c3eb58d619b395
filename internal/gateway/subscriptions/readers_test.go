package subscriptions

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

// besideSlowReaders has one client read one subscription promptly, and three never. It returns how many of those have been ended.
func besideSlowReaders(t *testing.T, memoryBytes, backlogBytes int, prepare func(slow *Subscription)) (ended int) {
	l := newFakeLog()
	h := l.newHub(memoryBytes, backlogBytes)
	var all []*Subscription
	var logs []entry.Log
	for g := range entry.Group(groups) {
		all = append(all, subscribe(t, h, l, "a", protocol.Filter{Addresses: []common.Address{addressIn(g)}}))
		logs = append(logs, entry.Log{Address: addressIn(g)})
	}
	for range 20 {
		logs = append(logs, logs[0])
	}
	for _, slow := range all[1:] {
		prepare(slow)
	}
	for range 60 {
		l.emit(logs...)
		time.Sleep(4 * roundInterval)
		if heard, err := all[0].Take(100, func() {}); err != nil || len(heard) != 21 {
			t.Fatalf("the prompt reader got %d events, and %v", len(heard), err)
		}
	}
	for _, slow := range all[1:] {
		if _, err := drain(slow); errors.Is(err, ErrBehind) {
			ended++
		}
	}
	return ended
}

func TestAFullShareEndsTheReaderThatIsFurthestBehind(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if besideSlowReaders(t, 20_000, 1<<20, func(*Subscription) {}) == 0 {
			t.Error("no slow reader was ended")
		}
	})
}

// Each has under 300 bytes waiting in the end.
func TestOneConnectionsSubscriptionsShareItsBacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if ended := besideSlowReaders(t, 1<<30, 500, func(*Subscription) {}); ended > 0 {
			t.Errorf("%d were ended, on connections of their own", ended)
		}
		if besideSlowReaders(t, 1<<30, 500, func(slow *Subscription) { slow.ReadOn("one") }) == 0 {
			t.Error("none was ended, on one connection")
		}
	})
}
