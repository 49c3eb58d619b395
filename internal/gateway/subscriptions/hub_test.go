package subscriptions

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"weft.dev/weft/internal/gateway/chain"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/placement"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/rpc"
)

const (
	groups        = 4
	pagePositions = 5 // of a group's events
)

// A fakeLog is a Source with a transaction in each block, which is sealed at once. The tests run it on a simulated clock.
type fakeLog struct {
	mu        sync.Mutex
	placement *placement.Map
	position  entry.Position
	events    []protocol.Event
	questions int                   // to anybody
	fetches   map[entry.Group]int   // of each group's events
	broken    map[entry.Group]error // what a group answers instead
	random    *rand.Rand            // if set, answers are slow, short and sometimes errors
}

func newFakeLog() *fakeLog {
	return &fakeLog{placement: placement.New(groups), fetches: map[entry.Group]int{}, broken: map[entry.Group]error{}}
}

func (l *fakeLog) newHub(memoryBytes, backlogBytes int) *Hub {
	return NewHub(Config{
		Source: l, MemoryBytes: memoryBytes, BacklogBytes: backlogBytes, Metrics: promauto.With(nil),
		EncodeEvent:  func(e *protocol.Event) []byte { return []byte(name(e)) },
		EncodeHeader: func(block *chain.Span) []byte { return fmt.Append(nil, block.Number) },
	})
}

func name(e *protocol.Event) string { return fmt.Sprintf("%d.%d", e.Record.Position, e.Index) }

// emit saves a transaction.
func (l *fakeLog) emit(logs ...entry.Log) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.position++
	for i, log := range logs {
		log.Group = l.placement.GroupOf(log.Address)
		l.events = append(l.events, protocol.Event{Record: protocol.Record{Position: l.position}, Index: uint32(i), Log: log})
	}
}

func (l *fakeLog) move(address common.Address, to entry.Group) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.position++
	l.placement = l.placement.With(entry.Placement{Range: entry.Range{First: address, Last: address}, Group: to, Since: l.position})
}

func (l *fakeLog) breakGroup(g entry.Group, err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.broken[g] = err
}

func (l *fakeLog) head() chain.Head {
	l.mu.Lock()
	defer l.mu.Unlock()
	return chain.Head{Head: protocol.Head{Position: l.position, Sealed: l.position, Block: uint64(l.position) + 1, Placements: len(l.placement.Placements())}}
}

// travel stands for a question's way over the network.
func (l *fakeLog) travel() (err error) {
	l.mu.Lock()
	l.questions++
	var delay time.Duration
	if l.random != nil {
		delay = time.Duration(l.random.IntN(200)) * time.Millisecond
		if l.random.IntN(10) == 0 {
			err = rpc.Errorf(rpc.Unreachable, "lost")
		}
	}
	l.mu.Unlock()
	time.Sleep(delay)
	return err
}

func (l *fakeLog) Head(context.Context) (chain.Head, error) { return l.head(), l.travel() }

func (l *fakeLog) Span(_ context.Context, _ chain.Head, number uint64) (*chain.Span, error) {
	return &chain.Span{Number: number}, l.travel()
}

func (l *fakeLog) Openings(context.Context, chain.Head, protocol.Filter, uint64, uint64) ([]protocol.Event, error) {
	return nil, nil
}

func (l *fakeLog) GroupsOf(filter protocol.Filter, first, last entry.Position) (hosting []entry.Group) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, address := range filter.Addresses {
		hosting = append(hosting, l.placement.Between(address, first, last)...)
	}
	return hosting
}

func (l *fakeLog) LastEntries(_ context.Context, after, last entry.Position) (entries []protocol.LastEntry, _ error) {
	for g := range entry.Group(groups) {
		if events := l.eventsOf(g, after+1, last); len(events) > 0 {
			entries = append(entries, protocol.LastEntry{Group: g, Position: events[len(events)-1].Record.Position})
		}
	}
	return entries, l.travel()
}

func (l *fakeLog) GroupEvents(_ context.Context, g entry.Group, first, last entry.Position) (*protocol.LogsReply, error) {
	page := &protocol.LogsReply{Events: l.eventsOf(g, first, min(last, first+pagePositions-1))}
	if first+pagePositions <= last {
		page.Next = first + pagePositions
	}
	err := l.travel()
	l.mu.Lock()
	defer l.mu.Unlock()
	l.fetches[g]++
	if l.broken[g] != nil {
		return nil, l.broken[g]
	}
	return page, err
}

func (l *fakeLog) eventsOf(g entry.Group, first, last entry.Position) []protocol.Event {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(l.events), func(e protocol.Event) bool {
		return e.Log.Group != g || e.Record.Position < first || e.Record.Position > last
	})
}

// addressIn returns a contract that the group hosts, unless it has been moved.
func addressIn(g entry.Group) (address common.Address) {
	for placement.ByHash(address, groups) != g {
		address[0]++
	}
	return address
}

func subscribe(t *testing.T, h *Hub, l *fakeLog, client string, filter protocol.Filter) *Subscription {
	s, err := h.Logs(client, l.head(), Query{Filter: filter})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { closeAndRest(s) })
	return s
}

// closeAndRest gives the hub's goroutines the time to end.
func closeAndRest(s *Subscription) {
	s.Close()
	time.Sleep(time.Second)
}

// drain returns all that a subscription gets until nothing has come for a minute, and its error if it ends.
func drain(s *Subscription) (heard []string, _ error) {
	woken := make(chan struct{}, 1)
	for {
		messages, err := s.Take(3, func() { woken <- struct{}{} })
		if err != nil {
			return heard, err
		}
		if len(messages) == 0 {
			select {
			case <-woken:
			case <-time.After(time.Minute):
				return heard, nil
			}
		}
		for _, m := range messages {
			heard = append(heard, string(m))
		}
	}
}

func wantHeard(t *testing.T, s *Subscription, wantErr error, want ...string) {
	t.Helper()
	if heard, err := drain(s); !slices.Equal(heard, want) || !errors.Is(err, wantErr) {
		t.Fatalf("heard %v, %v; want %v, %v", heard, err, want, wantErr)
	}
}

func randomFilter(r *rand.Rand) (filter protocol.Filter) {
	choices := func() int { return []int{0, 0, 1, 1, 3, 200}[r.IntN(6)] }
	for range choices() {
		filter.Addresses = append(filter.Addresses, common.Address{byte(r.IntN(1 + 6*len(filter.Addresses) + 3))})
	}
	filter.Topics = make([][]common.Hash, r.IntN(5))
	for i := range filter.Topics {
		for range choices() {
			filter.Topics[i] = append(filter.Topics[i], common.Hash{byte(r.IntN(1 + 6*len(filter.Topics[i]) + 1))})
		}
	}
	return filter
}

func randomLog(r *rand.Rand) entry.Log {
	log := entry.Log{Address: common.Address{byte(r.IntN(8))}, Topics: make([]common.Hash, r.IntN(5))}
	for i := range log.Topics {
		log.Topics[i][0] = byte(r.IntN(3))
	}
	return log
}

func TestEverySubscriptionGetsItsMatchesOnceAndInOrder(t *testing.T) {
	delivered, inexact := 0, 0
	for seed := range uint64(30) {
		synctest.Test(t, func(t *testing.T) {
			r, l := rand.New(rand.NewPCG(seed, 0)), newFakeLog()
			l.random = rand.New(rand.NewPCG(seed, 1))
			h := l.newHub(1<<30, 1<<20)
			type reader struct {
				*Subscription
				filter protocol.Filter
				after  entry.Position
			}
			var readers []reader
			for range 400 {
				switch step := r.IntN(40); {
				case step < 3:
					filter := randomFilter(r)
					readers = append(readers, reader{subscribe(t, h, l, "a", filter), filter, l.head().Position})
				case step < 5 && len(readers) > 0:
					i := r.IntN(len(readers))
					readers[i].Close()
					readers = slices.Delete(readers, i, i+1)
				case step < 6:
					l.move(randomLog(r).Address, entry.Group(r.IntN(groups)))
				default:
					l.emit(randomLog(r), randomLog(r), randomLog(r))
				}
				time.Sleep(time.Duration(r.IntN(40)) * time.Millisecond)
			}
			for _, reader := range readers {
				var want []string
				for _, e := range l.events {
					if e.Record.Position > reader.after && reader.filter.Matches(&e.Log) {
						want = append(want, name(&e))
					}
				}
				wantHeard(t, reader.Subscription, nil, want...)
				reader.Close()
				if delivered += len(want); !listingOf(&reader.filter).exact {
					inexact += len(want)
				}
			}
			if h.memory.Free() != 1<<30 || h.logs != nil {
				t.Fatalf("seed %d: something is left after the last subscription", seed)
			}
		})
	}
	if delivered < 1000 || inexact == 0 {
		t.Errorf("only %d events were delivered, %d of them to filters that are too large for the index", delivered, inexact)
	}
}

func TestTheCostDependsOnWatchedGroupsAndNotOnSubscriptions(t *testing.T) {
	questionsWith := func(subscriptions int) (questions int) {
		synctest.Test(t, func(t *testing.T) {
			l := newFakeLog()
			h := l.newHub(1<<30, 1<<20)
			var open []*Subscription
			for n := range subscriptions {
				filter := protocol.Filter{Addresses: []common.Address{addressIn(0), addressIn(1)}, Topics: [][]common.Hash{{{byte(n), byte(n >> 8)}}}}
				open = append(open, subscribe(t, h, l, "a", filter))
			}
			time.Sleep(time.Millisecond) // between two rounds
			for range 20 {
				l.emit(entry.Log{Address: addressIn(0)}, entry.Log{Address: addressIn(2)})
				time.Sleep(roundInterval)
			}
			time.Sleep(runTime) // the last round asks its groups
			for _, s := range open {
				s.Close()
			}
			time.Sleep(time.Hour)
			l.mu.Lock()
			defer l.mu.Unlock()
			if questions = l.questions; l.fetches[1] > 0 || l.fetches[2] > 0 {
				t.Errorf("a quiet group or one that nobody watches was asked: %v", l.fetches)
			}
		})
		return questions
	}
	// Each round asks the leader, a relay and group 0.
	if none, one, many := questionsWith(0), questionsWith(1), questionsWith(2000); none != 0 || one != 3*20 || many != one {
		t.Errorf("%d questions without subscriptions, %d with one, and %d with many", none, one, many)
	}
}

func TestASlowGroupDelaysOnlyItsWatchers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newFakeLog()
		h := l.newHub(1<<30, 1<<20)
		healthy := subscribe(t, h, l, "a", protocol.Filter{Addresses: []common.Address{addressIn(0)}})
		all := subscribe(t, h, l, "a", protocol.Filter{})
		l.breakGroup(1, rpc.Errorf(rpc.NotReady, "behind"))
		l.emit(entry.Log{Address: addressIn(1)})
		l.emit(entry.Log{Address: addressIn(0)})
		wantHeard(t, healthy, nil, "2.0")
		wantHeard(t, all, nil)
		l.breakGroup(1, nil)
		wantHeard(t, all, nil, "1.0", "2.0")

		pruned := rpc.Errorf(rpc.Pruned, "pruned")
		l.breakGroup(1, pruned)
		l.emit(entry.Log{Address: addressIn(1)}, entry.Log{Address: addressIn(0)})
		wantHeard(t, all, pruned)
		wantHeard(t, healthy, nil, "3.1")
	})
}

func TestAReaderThatFallsBehindIsEndedAndOthersGoOn(t *testing.T) {
	for limit, bytes := range map[string][2]int{"its own backlog": {1 << 30, 100}, "its client's share": {4000, 1 << 20}} {
		synctest.Test(t, func(t *testing.T) {
			l := newFakeLog()
			h := l.newHub(bytes[0], bytes[1])
			slow, quick := subscribe(t, h, l, "slow", protocol.Filter{}), subscribe(t, h, l, "quick", protocol.Filter{})
			for n := range 50 {
				l.emit(entry.Log{})
				wantHeard(t, quick, nil, fmt.Sprintf("%d.0", n+1))
			}
			if heard, err := drain(slow); len(heard) > 0 || !errors.Is(err, ErrBehind) {
				t.Errorf("beyond %s, a reader got %v, %v", limit, heard, err)
			}
		})
	}
}

func TestAClientHasFewFiltersThatTheIndexCannotMatch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newFakeLog()
		h := l.newHub(10*inexactBytes, 1<<20)
		query := Query{Covers: func(*protocol.Record) bool { return false }}
		for n := range 6 {
			s, err := h.Logs("a", l.head(), query)
			if err == nil {
				defer closeAndRest(s)
			}
			if errors.Is(err, ErrNoRoom) != (n == 5) {
				t.Fatalf("subscription %d: %v", n, err)
			}
		}
		subscribe(t, h, l, "b", protocol.Filter{})
	})
}

func TestHeadersComeOnceAndInOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newFakeLog()
		l.random = rand.New(rand.NewPCG(1, 1))
		h := l.newHub(1<<30, 1<<20)
		var readers []*Subscription
		var numbers []string
		for n := range 30 {
			s, _ := h.Heads("a", l.head())
			readers, numbers = append(readers, s), append(numbers, fmt.Sprint(n+1))
			l.emit()
			time.Sleep(entry.BlockInterval)
		}
		for n, s := range readers {
			wantHeard(t, s, nil, numbers[n:]...)
			closeAndRest(s)
		}
	})
}
