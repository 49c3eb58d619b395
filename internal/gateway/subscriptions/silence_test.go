package subscriptions

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"weft.dev/weft/internal/gateway/chain"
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
