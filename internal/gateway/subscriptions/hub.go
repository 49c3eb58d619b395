// Package subscriptions follows the network's events and blocks once for a whole gateway,
// and gives each subscription those that it matches.
//
// While nobody subscribes, a Hub asks nothing of anybody. Otherwise its cost to other nodes
// depends on which groups are watched and have new entries, and not on the number of subscriptions.
// It is up to twice as much while some client has more than a few: see Hub.crowd.
//
// A subscription gets every match that was saved after Logs or Heads returned, once, in the order of
// the log. If it can't go on without a gap, Take returns an error, and never anything more.
// The caller must Close every subscription.
package subscriptions

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"weft.dev/weft/internal/gateway/chain"
	"weft.dev/weft/internal/gateway/share"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/wait"
)

// roundInterval is how often a hub looks for news, unless many groups have some.
const roundInterval = 50 * time.Millisecond

// silentTicks is how many parts Config.Silence has. They are counted, and not
// timed together, so that a pause of the gateway itself costs only one.
const silentTicks = 6

var (
	// ErrNoRoom means that the client's subscriptions have their share of the gateway's memory.
	ErrNoRoom = errors.New("subscription limit exceeded: end one first, or use a simpler filter")
	// ErrBehind ends a subscription for which too much is waiting.
	ErrBehind = errors.New("too many events are waiting to be sent")
	// ErrNoLog ends the subscriptions of a gateway that can't tell whether it is missing events.
	ErrNoLog = errors.New("this gateway is cut off from the log, or the log has stopped")
	// ErrNoHost ends the subscriptions that wait for a group's events, if no host gives or recomputes any.
	ErrNoHost = errors.New("this gateway is cut off from the hosts, or they have stopped")
)

// A Source is the log, as a chain.Chain reads it.
type Source interface {
	Head(context.Context) (chain.Head, error)
	Span(ctx context.Context, head chain.Head, number uint64) (*chain.Span, error)
	Openings(ctx context.Context, head chain.Head, filter protocol.Filter, first, last uint64) ([]protocol.Event, error)
	GroupsOf(filter protocol.Filter, first, last entry.Position) []entry.Group
	LastEntries(ctx context.Context, after, last entry.Position) ([]protocol.LastEntry, error)
	GroupEvents(ctx context.Context, g entry.Group, first, last entry.Position) (*protocol.LogsReply, error)
}

// A Config describes a hub.
type Config struct {
	Source Source
	// Grown signals that the log may have a new entry. It only hastens the next round, and may be nil.
	Grown <-chan struct{}
	// These are called once for each event or header, however many subscriptions get it.
	EncodeEvent  func(*protocol.Event) []byte
	EncodeHeader func(*chain.Span) []byte
	// MemoryBytes is shared among clients, for their filters and for what waits to be sent to them.
	MemoryBytes int
	// BacklogBytes is the most that may wait for one subscription. A connection's sum has no such limit, since one transaction could fill it before anything is read.
	BacklogBytes int
	// FewSubscriptions is how many of a client's subscriptions are served apart from all clients' further ones. If it is 0, all are served together.
	FewSubscriptions int
	// Silence is about how long subscriptions outlast a log or hosts that do not answer. If it is 0, they wait for ever.
	Silence time.Duration
	Metrics promauto.Factory
}

// A Hub is safe for concurrent use.
type Hub struct {
	config  Config
	memory  *share.Pool
	readers *readers

	active   *prometheus.GaugeVec
	followed prometheus.Counter

	// crowd serves each client's subscriptions beyond its first few, and is nil in a crowd. A match takes time under a hub's lock,
	// so a client multiplies that time by its number of subscriptions. The crowd has its own lock and followers, and shares only the memory and the readers.
	crowd   *Hub
	seating sync.Mutex     // is taken last
	few     map[string]int // how many subscriptions each client has here, and not in the crowd

	// changing is taken before mu to add or close a subscription, so that the followers never wait behind more than one of those.
	changing sync.Mutex

	mu    sync.Mutex    // also guards the followers, and the fields of subscriptions that say so
	logs  *logFollower  // nil while there is no subscription to logs
	heads *headFollower // likewise
}

// NewHub returns a hub without subscriptions.
func NewHub(config Config) *Hub {
	h := &Hub{
		few:     map[string]int{},
		config:  config,
		memory:  share.NewPool(config.MemoryBytes),
		readers: &readers{byClient: map[string]map[any]*reader{}},
		active: config.Metrics.NewGaugeVec(prometheus.GaugeOpts{
			Name: "weft_gateway_subscriptions", Help: "Open subscriptions, by kind: logs or newHeads.",
		}, []string{"kind"}),
		followed: config.Metrics.NewCounter(prometheus.CounterOpts{
			Name: "weft_gateway_followed_events_total", Help: "Events fetched to be matched against subscriptions.",
		}),
	}
	if config.FewSubscriptions > 0 {
		config.Grown = nil // a signal has one listener
		h.crowd = &Hub{config: config, memory: h.memory, readers: h.readers, active: h.active, followed: h.followed}
	}
	return h
}

// seat returns the hub that is to serve a client's new subscription. If that is h, it is counted until unseat.
func (h *Hub) seat(client string) *Hub {
	if h.crowd == nil {
		return h
	}
	h.seating.Lock()
	defer h.seating.Unlock()
	if h.few[client] >= h.config.FewSubscriptions {
		return h.crowd
	}
	h.few[client]++
	return h
}

func (h *Hub) unseat(client string) {
	if h.crowd == nil {
		return
	}
	h.seating.Lock()
	defer h.seating.Unlock()
	if h.few[client]--; h.few[client] == 0 {
		delete(h.few, client)
	}
}

// awaitRound waits for the next multiple of the interval on the wall clock. All gateways
// thus ask a host at about the same moment, and it wakes once for them all.
func awaitRound(ctx context.Context, interval time.Duration) bool {
	return wait.For(ctx, untilRound(interval))
}

func untilRound(interval time.Duration) time.Duration {
	return interval - time.Duration(time.Now().UnixNano())%interval
}

// watchdog calls stuck whenever moved has not been called for Config.Silence, until the context ends.
// Every loop that waits for other nodes has one, so that no subscription stays open and silent for good.
func (h *Hub) watchdog(ctx context.Context, stuck func()) (moved func()) {
	var ticks atomic.Int32
	go func() {
		for every := h.config.Silence / silentTicks; every > 0 && wait.For(ctx, every); {
			if ticks.Add(1) > silentTicks {
				stuck()
			}
		}
	}()
	return func() { ticks.Store(0) }
}
