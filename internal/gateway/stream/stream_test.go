package stream

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/tidwall/gjson"

	"weft.dev/weft/internal/gateway/share"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/rpc"
	"weft.dev/weft/internal/platform/wait"
)

const silence = 30 * time.Second

// A fakeLog has a void at every tenth position. The party of each other is its position's last digit.
type fakeLog struct {
	*Hub
	t       *testing.T
	padding int

	mu            sync.Mutex
	end           entry.Position
	failure       error
	failsEvery    int // of both steps together
	mostMade      int // of one stretch's transactions, unless it is 0
	asked, steps  int
	madePositions int
}

func newFakeLog(t *testing.T, end entry.Position) *fakeLog {
	l := &fakeLog{t: t, end: end}
	l.Hub = NewHub(t.Context(), Config{
		Source: l.stretch, Work: share.NewWork(8), MemoryBytes: 16 << 20, Silence: silence, Gives: func(entry.Position) {}, Metrics: promauto.With(nil),
	})
	t.Cleanup(func() { time.Sleep(time.Second) }) // for pages that nobody waits for
	return l
}

func (l *fakeLog) locked(f func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	f()
}

func (l *fakeLog) step() (err error) {
	time.Sleep(time.Millisecond)
	l.locked(func() {
		if l.steps++; l.failsEvery > 0 && l.steps%l.failsEvery == 0 {
			err = errors.New("a passing failure")
		} else {
			err = l.failure
		}
	})
	return err
}

func (l *fakeLog) stretch(_ context.Context, after entry.Position) (s Stretch, _ error) {
	l.locked(func() { l.asked, s.Last, s.IsFull = l.asked+1, min(l.end, after+100), l.end >= after+100 })
	s.Transactions = func(context.Context) (all []Transaction, _ error) {
		l.locked(func() { l.madePositions += int(s.Last - after) })
		for p := after + 1; p <= s.Last; p++ {
			if p%10 != 0 {
				all = append(all, Transaction{p, fmt.Appendf(nil, `[%d,"%s"]`, p, strings.Repeat("x", l.padding)), []common.Address{{byte(p % 10)}}})
			}
		}
		if l.mostMade > 0 && len(all) > l.mostMade {
			time.Sleep(pageTimeout)
			return all[:l.mostMade], context.DeadlineExceeded
		}
		if err := l.step(); err != nil {
			return nil, err
		}
		return all, nil
	}
	return s, l.step()
}

type reader struct {
	*Stream
	t       *testing.T
	through uint64
	digit   uint64 // that it wants, or 0 for all
}

func (l *fakeLog) follow(client string, after, digit uint64) (*reader, error) {
	query := Query{After: entry.Position(after), Pace: func(context.Context, int) {}}
	if digit != 0 {
		query.Addresses = []common.Address{{byte(digit)}, {byte(digit)}, {99}}
	}
	s, err := l.Open(l.t.Context(), client, query)
	return &reader{s, l.t, after, digit}, err
}

func (l *fakeLog) mustFollow(after, digit uint64) *reader {
	r, err := l.follow("client", after, digit)
	if err != nil {
		l.t.Fatal(err)
	}
	return r
}

// read checks the next message.
func (r *reader) read() (bytes int, _ error) {
	woken := make(chan struct{}, 1)
	messages, err := r.Take(64, func() { wait.Signal(woken) })
	if len(messages) == 0 && err == nil {
		<-woken
		return r.read()
	} else if err != nil {
		return 0, err
	}
	m := gjson.ParseBytes(messages[0])
	after, through := common.HexToHash(m.Get("after").Str).Big().Uint64(), common.HexToHash(m.Get("through").Str).Big().Uint64()
	var want []string
	for p := r.through + 1; p <= through; p++ {
		if p%10 != 0 && (r.digit == 0 || p%10 == r.digit) {
			want = append(want, fmt.Sprint(p))
		}
	}
	if got := m.Get("transactions.#.0").Raw; after != r.through || got != "["+strings.Join(want, ",")+"]" || !gjson.Valid(m.Raw) {
		r.t.Errorf("after %d came %d to %d, with %s", r.through, after, through, got)
	}
	r.through = through
	return len(m.Raw), nil
}

func (r *reader) readThrough(p uint64) (largest int) {
	for r.through < p {
		bytes, err := r.read()
		if largest = max(largest, bytes); err != nil {
			r.t.Error(err)
			break
		}
	}
	return largest
}

func TestStreamsMissAndRepeatNothingThoughTheSourceFails(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newFakeLog(t, 1000)
		var readers sync.WaitGroup
		for i := range uint64(6) {
			r := l.mustFollow(i*177, i)
			defer r.Close()
			readers.Go(func() { r.readThrough(8400) })
		}
		l.locked(func() { l.failsEvery = 7 })
		for range 200 {
			l.locked(func() { l.end += 37 })
			time.Sleep(7 * time.Millisecond)
		}
		readers.Wait()
	})
}

// Bug 637.
func TestAPageThatRunsOutOfTimeKeepsWhatItHasFinished(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newFakeLog(t, 450)
		l.mostMade = 9
		var readers sync.WaitGroup
		for i := range uint64(3) {
			r := l.mustFollow(i*37, i)
			defer r.Close()
			readers.Go(func() { r.readThrough(450) })
		}
		readers.Wait()
		time.Sleep(pageTimeout) // for the pages that were begun ahead
	})
}

func TestStreamsShareTheirPagesAndNobodyAsksOnceAllAreClosed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newFakeLog(t, 5000)
		first, second := l.mustFollow(0, 0), l.mustFollow(50, 3)
		first.readThrough(5000)
		second.readThrough(5000)
		first.Close()
		second.Close()
		time.Sleep(time.Second)
		l.locked(func() { l.asked = 0 })
		time.Sleep(time.Minute)
		l.mu.Lock()
		defer l.mu.Unlock()
		l.Hub.mu.Lock()
		defer l.Hub.mu.Unlock()
		if l.madePositions != 5000 || l.asked != 0 || len(l.pages) != 0 || l.bytes != 0 || l.memory.Held("client") != 0 {
			t.Errorf("%d positions were made. Afterwards it asked %d times, and kept %d pages and %d bytes", l.madePositions, l.asked, len(l.pages), l.memory.Held("client"))
		}
	})
}

func TestAReaderThatStopsHoldsNothingUpAndLosesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newFakeLog(t, 2000)
		l.padding = 100 << 10 // the log is larger than the pages that are kept
		slow, quick := l.mustFollow(0, 0), l.mustFollow(0, 1)
		defer slow.Close()
		defer quick.Close()
		quick.readThrough(2000)
		time.Sleep(time.Minute)
		l.Hub.mu.Lock()
		kept := l.bytes
		l.Hub.mu.Unlock()
		if largest := slow.readThrough(200); largest > messageBytes+100 || kept > keptBytes {
			t.Errorf("a message had %d bytes, and the hub kept %d", largest, kept)
		}
	})
}

func TestAQuietStreamSaysHowFarItHasGot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newFakeLog(t, 7)
		r, began := l.mustFollow(0, 9), time.Now()
		defer r.Close()
		for range 4 {
			if _, err := r.read(); err != nil {
				t.Fatal(err)
			}
		}
		l.locked(func() {
			if took := time.Since(began); r.through != 7 || took.Truncate(time.Second) != 3*quietInterval || l.asked > int(took/pollInterval)+2 {
				t.Errorf("it got to %d in %v, and asked %d times", r.through, took, l.asked)
			}
		})
	})
}

func TestAStreamEndsIfItCannotGoOn(t *testing.T) {
	for failure, lasts := range map[error]time.Duration{protocol.GoneForGood("an hour"): 0, rpc.Errorf(rpc.Pruned, peers.HistoryAway): silence} {
		synctest.Test(t, func(t *testing.T) {
			l := newFakeLog(t, 10)
			r := l.mustFollow(0, 0)
			r.readThrough(10)
			l.locked(func() { l.failure = failure })
			began := time.Now()
			if _, err := r.read(); err != failure || time.Since(began).Truncate(time.Second) != lasts {
				t.Errorf("after %v it ended with %v", time.Since(began), err)
			}
			if _, err := l.follow("client", 10, 0); err != failure {
				t.Errorf("a new one got %v", err)
			}
		})
	}
}

func TestAClientsStreamsLeaveRoomForOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newFakeLog(t, 10)
		var err error
		for i := 0; i < 16 && err == nil; i++ {
			_, err = l.follow("greedy", 0, 0)
		}
		if _, other := l.follow("other", 0, 0); err != ErrNoRoom || other != nil {
			t.Errorf("the greedy client got %v, and another %v", err, other)
		}
	})
}
