package subscriptions

import (
	"bytes"
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/gateway/chain"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/rpc"
	"weft.dev/weft/internal/platform/wait"
)

// A distantLog does not name its end while it is cut off.
type distantLog struct {
	*fakeLog
	cut atomic.Bool
}

func (l *distantLog) Head(ctx context.Context) (chain.Head, error) {
	for l.cut.Load() {
		if !wait.For(ctx, 10*time.Millisecond) {
			return chain.Head{}, ctx.Err()
		}
	}
	return l.fakeLog.Head(ctx)
}

func TestOnlyALongSilenceOfTheLogEndsSubscriptions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log := &distantLog{fakeLog: newFakeLog()}
		config := log.newHub(1<<20, 1<<20).config
		config.Source, config.Silence, config.FewSubscriptions = log, 30*time.Second, 2
		hub := NewHub(config)
		var all []*Subscription
		for range 2 { // the second two are in the crowd
			logs, err1 := hub.Logs("client", log.head(), Query{})
			heads, err2 := hub.Heads("client", log.head())
			if err := errors.Join(err1, err2); err != nil {
				t.Fatal(err)
			}
			defer logs.Close()
			defer heads.Close()
			all = append(all, logs, heads)
		}
		for _, step := range []struct {
			cut  time.Duration
			want error
		}{{0, nil}, {29 * time.Second, nil}, {29 * time.Second, nil}, {36 * time.Second, ErrNoLog}} {
			log.cut.Store(true)
			time.Sleep(step.cut)
			log.cut.Store(false)
			time.Sleep(time.Minute)
			for i, s := range all {
				if _, err := s.Take(1, func() {}); !errors.Is(err, step.want) {
					t.Errorf("after a cut of %v, subscription %d gives %v", step.cut, i, err)
				}
			}
		}
	})
}

// A partialLog always names its end, but may not answer other questions.
type partialLog struct {
	*fakeLog
	noHosts, noRelays atomic.Bool // only group 0 is struck by the first
	failsAtOnce       bool
}

func (l *partialLog) reach(ctx context.Context, cut *atomic.Bool) error {
	for cut.Load() {
		if l.failsAtOnce || !wait.For(ctx, 10*time.Millisecond) {
			return rpc.Errorf(rpc.Unreachable, "lost")
		}
	}
	return nil
}

func (l *partialLog) GroupEvents(ctx context.Context, g entry.Group, first, last entry.Position) (*protocol.LogsReply, error) {
	if g == 0 {
		if err := l.reach(ctx, &l.noHosts); err != nil {
			return nil, err
		}
	}
	return l.fakeLog.GroupEvents(ctx, g, first, last)
}

func (l *partialLog) LastEntries(ctx context.Context, after, last entry.Position) ([]protocol.LastEntry, error) {
	if err := l.reach(ctx, &l.noRelays); err != nil {
		return nil, err
	}
	return l.fakeLog.LastEntries(ctx, after, last)
}

func (l *partialLog) Span(ctx context.Context, head chain.Head, number uint64) (*chain.Span, error) {
	if err := l.reach(ctx, &l.noRelays); err != nil {
		return nil, err
	}
	return l.fakeLog.Span(ctx, head, number)
}

func withPartialLog(t *testing.T, test func(*testing.T, *partialLog, *Hub)) {
	for name, failsAtOnce := range map[string]bool{"silence": false, "errors": true} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				log := &partialLog{fakeLog: newFakeLog(), failsAtOnce: failsAtOnce}
				config := log.newHub(1<<20, 1<<20).config
				config.Source, config.Silence = log, 30*time.Second
				test(t, log, NewHub(config))
			})
		})
	}
}

func expectTake(t *testing.T, who string, s *Subscription, want string, wantErr error) {
	t.Helper()
	if got, err := s.Take(100, func() {}); string(bytes.Join(got, []byte(" "))) != want || !errors.Is(err, wantErr) {
		t.Errorf("%s got %q and %v, want %q and %v", who, got, err, want, wantErr)
	}
}

func TestEventsThatNoHostGivesEndOnlyTheSubscriptionsThatWaitForThem(t *testing.T) {
	withPartialLog(t, func(t *testing.T, log *partialLog, hub *Hub) {
		to := func(g entry.Group) *Subscription {
			return log.subscribeMany(t, hub, "client", 1, Query{Filter: protocol.Filter{Addresses: []common.Address{addressIn(g)}}})[0]
		}
		cutFor := func(d time.Duration) {
			log.noHosts.Store(true)
			log.emit(entry.Log{Address: addressIn(0)}, entry.Log{Address: addressIn(1)})
			time.Sleep(d)
		}
		waiting, other, all := to(0), to(1), log.subscribeMany(t, hub, "client", 1, Query{})[0]
		for range 2 {
			cutFor(29 * time.Second)
			log.noHosts.Store(false)
			time.Sleep(time.Second)
		}
		expectTake(t, "after two short cuts, the watcher", waiting, "1.0 2.0", nil)

		cutFor(20 * time.Second)
		later := to(0)
		time.Sleep(16 * time.Second)
		expectTake(t, "the watcher", waiting, "", ErrNoHost)
		expectTake(t, "the watcher of all groups", all, "", ErrNoHost)
		expectTake(t, "the watcher of another group", other, "1.1 2.1 3.1", nil)

		time.Sleep(time.Minute)
		log.noHosts.Store(false)
		log.emit(entry.Log{Address: addressIn(0)})
		time.Sleep(time.Second)
		expectTake(t, "one that began after the missing event", later, "4.0", nil)
	})
}

func TestSubscriptionsEndIfTheLogNamesItsEndAndNothingElse(t *testing.T) {
	withPartialLog(t, func(t *testing.T, log *partialLog, hub *Hub) {
		logs := log.subscribeMany(t, hub, "client", 1, Query{})[0]
		heads, err := hub.Heads("client", log.head())
		if err != nil {
			t.Fatal(err)
		}
		defer heads.Close()
		log.noRelays.Store(true)
		log.emit(entry.Log{})
		time.Sleep(36 * time.Second)
		expectTake(t, "logs", logs, "", ErrNoLog)
		expectTake(t, "heads", heads, "", ErrNoLog)
	})
}
