// Package stream gives subscribers every transaction in the order of the log, with its outcome, from any position on.
//
// A stream pulls. It has no queue that could overflow, and its whole state is one position, which its reader knows too.
// So a slow reader only falls behind, and any gateway can go on where another has stopped.
//
// All of a gateway's streams share its pages. While there is no stream, a Hub asks nothing of anybody.
// The caller must Close every stream. See journal/a-stream-that-keeps-up.md.
package stream

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"weft.dev/weft/internal/gateway/share"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/platform/wait"
)

const (
	// pollInterval is how often a hub that has caught up asks for more.
	pollInterval = 20 * time.Millisecond
	// pagesAtOnce bounds the pages that are being made. One client may begin half of them.
	pagesAtOnce = 8
	// pageTimeout is for making one. It then ends with the last transaction that it has, and the streams try again from there.
	pageTimeout = 15 * time.Second
	// keptBytes and keptPages bound the finished pages. They let streams that are a few seconds apart share their work.
	keptBytes, keptPages = 128 << 20, 512
	// fetchCost is what a client is charged for each position of a page that it is the first to need.
	fetchCost = 4 * time.Microsecond
)

// A Transaction is one that has run, as streams need it.
type Transaction struct {
	Position entry.Position
	JSON     []byte
	// Parties are the addresses that select it. Some may be repeated.
	Parties []common.Address
}

// A Stretch is some positions of the log, all of which are settled.
type Stretch struct {
	Last entry.Position
	// IsFull means that more may be settled already.
	IsFull bool
	// Transactions returns all of the stretch's, in order. It may take far longer than the rest. With an error, it may return the first few.
	Transactions func(context.Context) ([]Transaction, error)
}

// A Source returns the stretch after a position, which is empty if the next is not settled.
type Source func(ctx context.Context, after entry.Position) (Stretch, error)

// A Config describes a hub.
type Config struct {
	Source Source
	// Work is charged for the time that streams take.
	Work *share.Work
	// MemoryBytes is shared among clients, for their streams' addresses and messages.
	MemoryBytes int
	// Silence is how long a stream outlasts a source that fails.
	Silence time.Duration
	// Gives is called before a transaction can reach a client.
	Gives   func(entry.Position)
	Metrics promauto.Factory
}

// A Hub is safe for concurrent use.
type Hub struct {
	ctx    context.Context
	config Config
	memory *share.Pool
	making *share.Turns

	open      prometheus.Gauge
	sentBytes prometheus.Counter

	mu      sync.Mutex
	streams int
	// pages has those that are being made, and finished ones that have positions. The last was used last. They may overlap.
	pages []*page
	bytes int // of the finished ones
	// The newest stretch that was not full ended at edge, and was asked for at polledAt.
	edge     entry.Position
	polledAt time.Time
}

// A page is a stretch with its transactions. Each field is fixed once the channel before it is closed. A page that fails closes both.
type page struct {
	after entry.Position

	cut    chan struct{}
	last   entry.Position // of the stretch. Until then it is after
	isFull bool
	cutErr error

	done         chan struct{}
	transactions []Transaction
	// through is the last position that the page has, or hopes to have. It is before last only with an error. The hub's lock guards it too.
	through entry.Position
	bytes   int // likewise
	err     error
}

// NewHub returns one that works until the context ends.
func NewHub(ctx context.Context, config Config) *Hub {
	return &Hub{
		ctx: ctx, config: config, memory: share.NewPool(config.MemoryBytes), making: share.NewTurns(pagesAtOnce),
		open: config.Metrics.NewGauge(prometheus.GaugeOpts{Name: "weft_gateway_streams", Help: "Open subscriptions to transactions."}),
		sentBytes: config.Metrics.NewCounter(prometheus.CounterOpts{
			Name: "weft_gateway_streamed_bytes_total", Help: "Bytes of JSON given to subscriptions to transactions.",
		}),
	}
}

// pageAfter returns a page that has been cut, and has the position after the given one unless that is not settled.
// An unfinished page that begins earlier may run out of time before it gets there, so a retry takes none.
func (h *Hub) pageAfter(ctx context.Context, client string, after entry.Position, isRetry bool) (*page, error) {
	p, _ := h.find(after, isRetry, false)
	if p == nil {
		// The turn comes first, so that no page which others may need waits for one client's turn.
		turn, endTurn := context.WithCancel(h.ctx)
		keepTurn := context.AfterFunc(ctx, endTurn)
		if err := h.making.Take(turn, client); err != nil {
			keepTurn()
			endTurn()
			return nil, err
		}
		keepTurn()
		var isNew bool
		if p, isNew = h.find(after, isRetry, true); isNew {
			go h.make(p, client, endTurn)
		} else {
			endTurn()
		}
	}
	select {
	case <-p.cut:
		return p, p.cutErr
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// find returns a page that has the position after the given one, or will if that is settled.
func (h *Hub) find(after entry.Position, isRetry, mayAdd bool) (_ *page, isNew bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for i, p := range slices.Backward(h.pages) {
		if isInside := p.after < after && after < p.through; p.after == after || isInside && (p.bytes > 0 || !isRetry) {
			h.pages = append(slices.Delete(h.pages, i, i+1), p)
			return p, false
		}
	}
	if !mayAdd {
		return nil, false
	}
	p := &page{after: after, last: after, through: after, cut: make(chan struct{}), done: make(chan struct{})}
	h.pages = append(h.pages, p)
	return p, true
}

func (h *Hub) make(p *page, client string, endTurn func()) {
	defer endTurn()
	defer close(p.done)
	ctx, cancel := context.WithTimeout(h.ctx, pageTimeout)
	defer cancel()
	h.awaitPoll(ctx, p.after)
	askedAt := time.Now()
	stretch, err := h.config.Source(ctx, p.after)
	h.noteCut(p, stretch, askedAt, err)
	if close(p.cut); p.last == p.after {
		return
	}
	h.config.Work.Charge(client, time.Duration(p.last-p.after)*fetchCost)
	p.transactions, p.err = stretch.Transactions(ctx)
	h.noteDone(p)
}

// awaitPoll lets the log grow, unless it may be settled beyond a position already.
func (h *Hub) awaitPoll(ctx context.Context, after entry.Position) {
	h.mu.Lock()
	isAtEdge, due := after >= h.edge, h.polledAt.Add(pollInterval)
	h.mu.Unlock()
	if isAtEdge {
		wait.For(ctx, time.Until(due))
	}
}

func (h *Hub) noteCut(p *page, stretch Stretch, askedAt time.Time, err error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if p.cutErr = err; err == nil {
		p.last, p.through, p.isFull = stretch.Last, stretch.Last, stretch.IsFull
	}
	if err == nil && !p.isFull && p.last >= h.edge {
		h.edge, h.polledAt = p.last, askedAt
	}
	if p.last == p.after {
		h.drop(p)
	}
}

func (h *Hub) noteDone(p *page) {
	const transactionBytes = 64
	bytes := 1 // which marks it as finished
	for _, t := range p.transactions {
		bytes += transactionBytes + cap(t.JSON) + cap(t.Parties)*common.AddressLength
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	p.bytes, h.bytes = bytes, h.bytes+bytes
	if n := len(p.transactions); p.err != nil && n > 0 {
		p.through = p.transactions[n-1].Position
	} else if p.err != nil {
		p.through = p.after
		h.drop(p)
	}
	h.trim()
}

// trim drops the finished pages for which there is no room, or no stream. The lock is held.
func (h *Hub) trim() {
	for h.bytes > keptBytes || h.bytes > 0 && (len(h.pages) > keptPages || h.streams == 0) {
		h.drop(h.pages[slices.IndexFunc(h.pages, func(p *page) bool { return p.bytes > 0 })])
	}
}

// drop needs the lock. Streams that have the page keep it.
func (h *Hub) drop(p *page) {
	h.pages, h.bytes = slices.DeleteFunc(h.pages, func(other *page) bool { return other == p }), h.bytes-p.bytes
}

func (h *Hub) count(streams int) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.streams += streams
	h.open.Set(float64(h.streams))
	h.trim()
}
