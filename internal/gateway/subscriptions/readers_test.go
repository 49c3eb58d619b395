package subscriptions

import (
	"errors"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

// besideSlowReaders has one client read one subscription promptly, and three never. It returns how many of those have been ended.
func besideSlowReaders(t *testing.T, memoryBytes, backlogBytes int) (ended int) {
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
		if besideSlowReaders(t, 20_000, 1<<20) == 0 {
			t.Error("no slow reader was ended")
		}
	})
}

func TestSeparateConnectionsDoNotShareABacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if ended := besideSlowReaders(t, 1<<30, 500); ended != 0 {
			t.Errorf("%d were ended, each within its own backlog", ended)
		}
	})
}

// The last subscription has nothing waiting, and goes with its connection.
func TestAFullShareEndsAWholeConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newFakeLog()
		h := l.newHub(20_000, 1<<20)
		var last *Subscription
		for g := range entry.Group(2) {
			last = subscribe(t, h, l, "a", protocol.Filter{Addresses: []common.Address{addressIn(g)}})
			last.ReadOn("one")
		}
		l.emit(slices.Repeat([]entry.Log{{Address: addressIn(0)}}, 1000)...)
		if _, err := drain(last); !errors.Is(err, ErrBehind) {
			t.Errorf("it ended with %v", err)
		}
	})
}

// Each subscription gets under 200 bytes, and the five together over 500.
func TestABurstForManySubscriptionsDoesNotEndAPromptConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newFakeLog()
		all := fiveOnOneConnection(t, l)
		l.emit(slices.Repeat([]entry.Log{{Address: addressIn(0)}}, 50)...)
		var readers sync.WaitGroup
		for _, s := range all {
			readers.Go(func() {
				if heard, err := drain(s); err != nil || len(heard) != 50 {
					t.Errorf("a subscription got %d events, and %v", len(heard), err)
				}
			})
		}
		readers.Wait()
	})
}

// Each subscription has under 300 bytes waiting in the end, and the five together have had over 500 for six seconds.
func TestASlowConnectionIsEndedAtOneBacklogForAllItsSubscriptions(t *testing.T) {
	ended := false
	synctest.Test(t, func(t *testing.T) {
		l := newFakeLog()
		all := fiveOnOneConnection(t, l)
		for range 60 {
			l.emit(entry.Log{Address: addressIn(0)})
			time.Sleep(4 * roundInterval)
		}
		for _, s := range all {
			_, err := drain(s)
			ended = ended || errors.Is(err, ErrBehind)
		}
	})
	if !ended {
		t.Error("none was ended")
	}
}

func fiveOnOneConnection(t *testing.T, l *fakeLog) []*Subscription {
	h := l.newHub(1<<30, 500)
	var all []*Subscription
	for range 5 {
		s := subscribe(t, h, l, "a", protocol.Filter{Addresses: []common.Address{addressIn(0)}})
		s.ReadOn("one")
		all = append(all, s)
	}
	return all
}
