package stream

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/rpc"
	"weft.dev/weft/internal/platform/wait"
)

const (
	// MostAddresses bounds those of one stream.
	MostAddresses = 100_000
	// messageBytes bounds a message's transactions, unless it has only one. Some clients take no frame of over 1 MiB.
	messageBytes = 512 << 10
	// A stream takes streamBytes of its client's memory, for a message that waits and one that is being written, and addressBytes for each address.
	streamBytes, addressBytes = 2 * messageBytes, 64
	// quietInterval is how often a stream without transactions says how far it has got.
	quietInterval = time.Second
	// pagesAhead are made while a stream that is behind waits for the one before.
	pagesAhead = pagesAtOnce/2 - 1
	retryPause = 100 * time.Millisecond

	// A client is charged about the time that each of these takes.
	addressCost = 100 * time.Nanosecond // to list an address
	scanCost    = 200 * time.Nanosecond // to look at a transaction
	messageCost = 20 * time.Microsecond
)

// ErrNoRoom means that the client's streams have their share of the gateway's memory.
var ErrNoRoom = errors.New("subscription limit exceeded: end one first, or name fewer addresses")

// A Query selects transactions.
type Query struct {
	After entry.Position
	// Log is the name that each message gives. A position means nothing without it, since a recovery gives positions again.
	Log uint64
	// Addresses, unless there are none, must have one of a transaction's Parties.
	Addresses []common.Address
	// Pace waits until the client may have a message of so many bytes.
	Pace func(ctx context.Context, bytes int)
}

// A Stream makes messages for one reader. Each covers the positions after those of the one before, and has all their selected transactions.
type Stream struct {
	hub       *Hub
	client    string
	log       uint64
	addresses map[common.Address]struct{}
	pace      func(context.Context, int)
	stop      context.CancelFunc
	taken     chan struct{}

	// These belong to run. No transaction is selected after told, up to scanned.
	told, scanned entry.Position
	toldAt        time.Time

	mu         sync.Mutex
	ready      []byte
	failure    error
	wakeReader func() // set while the reader waits
}

// Open returns a stream, or an error if the network no longer keeps its first position.
func (h *Hub) Open(ctx context.Context, client string, query Query) (*Stream, error) {
	if err := h.config.Work.Pay(ctx, client, messageCost+time.Duration(len(query.Addresses))*addressCost); err != nil {
		return nil, err
	}
	bytes := streamBytes + len(query.Addresses)*addressBytes
	if !h.memory.Take(client, bytes) {
		return nil, ErrNoRoom
	}
	h.count(1)
	leave := func() {
		h.memory.Return(client, bytes)
		h.count(-1)
	}
	if _, err := h.pageAfter(ctx, client, query.After, false); err != nil {
		leave()
		return nil, err
	}
	s := &Stream{hub: h, client: client, log: query.Log, pace: query.Pace, taken: make(chan struct{}, 1), told: query.After, scanned: query.After}
	s.addresses = make(map[common.Address]struct{}, len(query.Addresses))
	for _, address := range query.Addresses {
		s.addresses[address] = struct{}{}
	}
	ctx, s.stop = context.WithCancel(h.ctx)
	go func() {
		defer leave()
		s.give(nil, s.run(ctx))
	}()
	return s, nil
}

// Take implements jsonrpc.Feed.
func (s *Stream) Take(_ int, wake func()) ([][]byte, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if message := s.ready; message != nil {
		s.ready = nil
		wait.Signal(s.taken)
		return [][]byte{message}, nil
	}
	s.wakeReader = wake
	return nil, s.failure
}

// PacesItself marks a jsonrpc.PacedFeed.
func (*Stream) PacesItself() {}

// Close ends the stream. It may be called more than once.
func (s *Stream) Close() { s.stop() }

// run returns why the stream has ended.
func (s *Stream) run(ctx context.Context) error {
	if err := s.tell(ctx, nil); err != nil { // the reader now has a position to go on from
		return err
	}
	for failingSince := (time.Time{}); ; {
		began := time.Now()
		next, through, err := s.next(ctx, !failingSince.IsZero())
		if err == nil {
			failingSince, s.scanned = time.Time{}, through
			if len(next) == 0 && time.Since(s.toldAt) < quietInterval {
				continue
			}
			if err := s.tell(ctx, next); err != nil {
				return err
			}
			continue
		}
		if failingSince.IsZero() {
			failingSince = began
		}
		isGone := rpc.CodeOf(err) == rpc.Pruned && !peers.IsHistoryAway(err)
		if isGone || time.Since(failingSince) >= s.hub.config.Silence || !wait.For(ctx, retryPause) {
			return err
		}
	}
}

// next returns the selected transactions after scanned, up to a position. They fit in a message.
// It keeps no page for longer, since the reader may take any time over that.
func (s *Stream) next(ctx context.Context, isRetry bool) (selected []Transaction, through entry.Position, _ error) {
	if err := s.hub.config.Work.Pay(ctx, s.client, messageCost); err != nil {
		return nil, 0, err
	}
	p, err := s.hub.pageAfter(ctx, s.client, s.scanned, isRetry)
	if err != nil {
		return nil, 0, err
	}
	for i, ahead := 0, p; i < pagesAhead && err == nil && ahead.isFull; i++ {
		ahead, err = s.hub.pageAfter(ctx, s.client, ahead.last, false) // a failure counts when that page's turn comes
	}
	select {
	case <-p.done:
	case <-ctx.Done():
		return nil, 0, ctx.Err()
	}
	if p.err != nil && p.through <= s.scanned {
		return nil, 0, p.err
	}
	rest := p.transactions[sort.Search(len(p.transactions), func(i int) bool { return p.transactions[i].Position > s.scanned }):]
	through, bytes := p.through, 0
	for i, t := range rest {
		if !s.selects(&t) {
			continue
		}
		if bytes += len(t.JSON) + 1; bytes > messageBytes && len(selected) > 0 {
			rest, through = rest[:i], t.Position-1
			break
		}
		selected = append(selected, t)
	}
	s.hub.config.Work.Charge(s.client, time.Duration(len(rest))*scanCost)
	return selected, through, nil
}

func (s *Stream) selects(t *Transaction) bool {
	return len(s.addresses) == 0 || slices.ContainsFunc(t.Parties, func(party common.Address) bool {
		_, isListed := s.addresses[party]
		return isListed
	})
}

// tell makes the message for the positions up to scanned, and waits until the reader has taken it.
func (s *Stream) tell(ctx context.Context, selected []Transaction) error {
	const frameBytes = 128
	bytes := frameBytes
	for _, t := range selected {
		bytes += len(t.JSON) + 1
	}
	if excess := bytes - frameBytes - messageBytes; excess > 0 {
		if !s.hub.memory.Take(s.client, excess) {
			return ErrNoRoom
		}
		defer s.hub.memory.Return(s.client, excess)
	}
	message := fmt.Appendf(make([]byte, 0, bytes), `{"after":"%#x","through":"%#x","log":"%#x","transactions":[`, uint64(s.told), uint64(s.scanned), s.log)
	for i, t := range selected {
		if s.hub.config.Gives(t.Position); i > 0 {
			message = append(message, ',')
		}
		message = append(message, t.JSON...)
	}
	message = append(message, "]}"...)
	s.pace(ctx, len(message))
	s.hub.sentBytes.Add(float64(len(message)))
	s.give(message, nil)
	select {
	case <-s.taken:
		s.told, s.toldAt = s.scanned, time.Now()
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// give leaves the reader a message, or the stream's end.
func (s *Stream) give(message []byte, failure error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.ready, s.failure = message, failure; s.wakeReader != nil {
		s.wakeReader()
		s.wakeReader = nil
	}
}
