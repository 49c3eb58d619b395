package subscriptions

import (
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/lab/known"
)

const few = 4

func (l *fakeLog) newHubWithCrowd() *Hub {
	config := l.newHub(1<<30, 1<<30).config
	config.FewSubscriptions = few
	return NewHub(config)
}

func (l *fakeLog) subscribeMany(t *testing.T, hub *Hub, client string, n int, query Query) (all []*Subscription) {
	for range n {
		s, err := hub.Logs(client, l.head(), query)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(s.Close)
		all = append(all, s)
	}
	return all
}

// hearsBesideAGreedyClient has a match that does not end stand for the time that thousands take. It reports whether another client's last subscription gets its event meanwhile.
func hearsBesideAGreedyClient(t *testing.T, subscriptions int, patience time.Duration) bool {
	l := newFakeLog()
	hub, matching, matched := l.newHubWithCrowd(), make(chan struct{}), make(chan struct{})
	defer close(matched)
	begun := sync.OnceFunc(func() { close(matching) })
	l.subscribeMany(t, hub, "greedy", few, Query{})
	l.subscribeMany(t, hub, "greedy", 1, Query{Covers: func(*protocol.Record) bool {
		begun()
		<-matched
		return true
	}})
	other := l.subscribeMany(t, hub, "other", subscriptions, Query{})[subscriptions-1]
	heard := make(chan struct{})
	other.Take(1, func() { close(heard) })
	l.emit(entry.Log{})
	<-matching
	select {
	case <-heard:
		return true
	case <-time.After(patience):
		return false
	}
}

func TestOneClientsManySubscriptionsDoNotHoldUpAnothersFew(t *testing.T) {
	if !hearsBesideAGreedyClient(t, few, time.Minute) {
		t.Error("the other's event waits for the greedy client's matches")
	}
}

func TestOneClientsManySubscriptionsDoNotHoldUpAnothersMany(t *testing.T) {
	known.Bug(t, 156).FailsWith("waits for the greedy")
	if !hearsBesideAGreedyClient(t, few+1, 2*time.Second) {
		t.Error("the other's event waits for the greedy client's matches")
	}
}

func TestSubscriptionsInTheCrowdGetTheSameEventsAndFreeTheirPlaces(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newFakeLog()
		hub := l.newHubWithCrowd()
		all := l.subscribeMany(t, hub, "client", 3*few, Query{})
		heads, err := hub.Heads("client", l.head())
		if err != nil {
			t.Fatal(err)
		}
		for g := range entry.Group(groups) {
			l.emit(entry.Log{Address: addressIn(g)})
		}
		time.Sleep(time.Second)
		want := [][]byte{[]byte("1.0"), []byte("2.0"), []byte("3.0"), []byte("4.0")}
		for i, s := range all {
			if events, err := s.Take(100, func() {}); !slices.EqualFunc(events, want, slices.Equal) {
				t.Errorf("subscription %d got %q and %v", i, events, err)
			}
		}
		if headers, err := heads.Take(100, func() {}); len(headers) == 0 {
			t.Errorf("no header came: %v", err)
		}
		all[0].Close()
		all[0].Close()
		next := l.subscribeMany(t, hub, "client", 2, Query{})
		if next[0].hub != hub || next[1].hub != hub.crowd {
			t.Error("a subscription that ends must free one place among the few")
		}
		for _, s := range append(append(all, next...), heads) {
			s.Close()
		}
		if len(hub.few) != 0 || hub.logs != nil || hub.crowd.logs != nil || hub.crowd.heads != nil || hub.memory.Free() != 1<<30 {
			t.Error("something is left")
		}
	})
}
