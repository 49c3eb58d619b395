package subscriptions

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/gateway/chain"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

// An openedLog is a fakeLog whose blocks have any number of transactions, and an opening log.
type openedLog struct {
	*fakeLog
	openings []protocol.Event // of block 1 and on
}

func (l *openedLog) beginBlock() {
	l.mu.Lock()
	defer l.mu.Unlock()
	block := uint64(len(l.openings) + 1)
	l.openings = append(l.openings, protocol.Event{Record: protocol.Record{Position: l.position, Block: block}, Log: entry.OpeningLog(block)})
}

func (l *openedLog) emit(log entry.Log) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.position++
	log.Group = l.placement.GroupOf(log.Address)
	l.events = append(l.events, protocol.Event{Record: protocol.Record{Position: l.position, Block: uint64(len(l.openings))}, Log: log})
}

func (l *openedLog) head() chain.Head {
	l.mu.Lock()
	defer l.mu.Unlock()
	open := l.openings[len(l.openings)-1].Record
	return chain.Head{Head: protocol.Head{Position: l.position, Sealed: open.Position, Block: open.Block}}
}

func (l *openedLog) Head(context.Context) (chain.Head, error) { return l.head(), l.travel() }

func (l *openedLog) Openings(_ context.Context, _ chain.Head, _ protocol.Filter, first, last uint64) ([]protocol.Event, error) {
	err := l.travel()
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Clone(l.openings[first-1 : last]), err
}

// Subscribers come and go, so rounds begin with nobody who wants the opening logs, and end with somebody.
func TestOpeningLogsComeOnceAndBeforeTheirBlocksEvents(t *testing.T) {
	filters := []protocol.Filter{{}, {Addresses: []common.Address{entry.Emitter}}, {Addresses: []common.Address{entry.Emitter, {1}}}, {Addresses: []common.Address{{2}}}}
	describe := func(e *protocol.Event) []byte {
		return fmt.Append(nil, e.Record.Block, e.Record.Position, e.IsOpening())
	}
	for seed := range uint64(100) {
		synctest.Test(t, func(t *testing.T) {
			r, l := rand.New(rand.NewPCG(seed, 0)), &openedLog{fakeLog: newFakeLog()}
			l.random = rand.New(rand.NewPCG(seed, 1))
			l.beginBlock()
			h := l.newHub(1<<30, 1<<20)
			h.config.Source, h.config.EncodeEvent = l, describe
			type reader struct {
				*Subscription
				filter protocol.Filter
				head   chain.Head
			}
			var readers []reader
			for step := range 200 {
				switch n := r.IntN(40); {
				case n < 1 || step == 0:
					filter, head := filters[len(filters)-1-r.IntN(min(step+1, len(filters)))], l.head()
					s, err := h.Logs("a", head, Query{Filter: filter})
					if err != nil {
						t.Fatal(err)
					}
					readers = append(readers, reader{s, filter, head})
				case n < 2 && len(readers) > 1:
					readers[1].Close()
					readers = slices.Delete(readers, 1, 2)
				case n < 20:
					l.beginBlock()
				default:
					l.emit(entry.Log{Address: common.Address{byte(r.IntN(8))}})
				}
				time.Sleep(time.Duration(r.IntN(40)) * time.Millisecond)
			}
			all := slices.SortedFunc(slices.Values(slices.Concat(l.events, l.openings[:l.head().Number()])), protocol.CompareEvents)
			for _, reader := range readers {
				var want []string
				for _, e := range all {
					isNew := e.Record.Block > reader.head.Number() || !e.IsOpening() && e.Record.Position > reader.head.Position
					if isNew && reader.filter.Matches(&e.Log) {
						want = append(want, string(describe(&e)))
					}
				}
				wantHeard(t, reader.Subscription, nil, want...)
				closeAndRest(reader.Subscription)
			}
		})
	}
}

// An interruptedLog calls midRound after a round has decided whether to fetch the opening logs, and before its plan.
type interruptedLog struct {
	*openedLog
	midRound func()
}

func (l interruptedLog) LastEntries(ctx context.Context, after, last entry.Position) ([]protocol.LastEntry, error) {
	l.midRound()
	return l.openedLog.LastEntries(ctx, after, last)
}

// The newcomer's head is older than the round's, so it gets that round's events, and must get their block's opening log too.
func TestASubscriberThatJoinsARoundGetsItsOpeningLogs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := &openedLog{fakeLog: newFakeLog()}
		l.beginBlock()
		l.emit(entry.Log{Address: common.Address{1}})
		h, head := l.newHub(1<<30, 1<<20), l.head()
		var newcomer *Subscription
		h.config.EncodeEvent = func(e *protocol.Event) []byte { return fmt.Append(nil, e.Record.Block, e.IsOpening()) }
		h.config.Source = interruptedLog{l, sync.OnceFunc(func() { newcomer, _ = h.Logs("b", head, Query{}) })}
		first, _ := h.Logs("a", head, Query{Filter: protocol.Filter{Addresses: []common.Address{{2}}}})
		l.beginBlock()
		l.emit(entry.Log{Address: common.Address{1}})
		time.Sleep(time.Second)
		synctest.Wait()
		wantHeard(t, newcomer, nil, "2 true", "2 false")
		first.Close()
		closeAndRest(newcomer)
	})
}
