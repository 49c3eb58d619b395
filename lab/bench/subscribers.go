package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/gorilla/websocket"
	"golang.org/x/sync/errgroup"

	"weft.dev/weft/internal/ops/verify"
	"weft.dev/weft/internal/platform/wait"
	"weft.dev/weft/lab/bench/pipe"
	"weft.dev/weft/lab/workload"
)

const (
	// watchersEach bounds the subscribers of one contract, so that a load on a few does not become a broadcast.
	watchersEach = 8
	// drawnForFilters bounds the transactions that are looked at to choose the filters.
	drawnForFilters = 200_000
)

// Subscribers describes the readers who listen to the first endpoint's events during a load.
type Subscribers struct {
	Count     int
	Matching  float64 // the share of them who watch one of the load's contracts or senders
	PerSocket int
}

// Heard is what the subscribers got.
type Heard struct {
	Subscriptions int    `json:"subscriptions"`
	Matched       int    `json:"matched"`             // those that were owed an event
	Closed        int    `json:"closed"`              // those whose connection ended; they are checked up to there
	WhyClosed     string `json:"whyClosed,omitempty"` // one of them
	// Delays run from a receipt to each delivery of one of its events. One that came first counts as zero.
	Delays Waits `json:"delays"`
}

// An interest is what a subscriber asks for: a contract's events, or those with an account as one topic.
type interest struct {
	topic   int // 1 or 2; 0 for a contract
	account common.Address
}

func (i interest) filter() string {
	if i.topic == 0 {
		return fmt.Sprintf(`{"address":"%v"}`, i.account)
	}
	return fmt.Sprintf(`{"topics":[%s"%v"]}`, strings.Repeat("null,", i.topic), common.BytesToHash(i.account[:]))
}

// interestsIn returns those that a log meets.
func interestsIn(log *types.Log) []interest {
	met := []interest{{0, log.Address}}
	for topic := 1; topic <= 2 && topic < len(log.Topics); topic++ {
		if account := common.BytesToAddress(log.Topics[topic][:]); common.BytesToHash(account[:]) == log.Topics[topic] {
			met = append(met, interest{topic, account})
		}
	}
	return met
}

// A sighting is an event as a receipt or a subscription showed it.
type sighting struct {
	position uint64
	index    uint32 // its logIndex
	digest   uint64
	at       time.Duration // since the audience began: a time.Time has a pointer, for the garbage collector to scan
}

func sight(position uint64, log *types.Log, at time.Duration) sighting {
	return sighting{position, uint32(log.Index), verify.NewReceipt(true, 0, common.Address{}, []*types.Log{log}).Digest, at}
}

func (s sighting) compare(other sighting) int {
	return cmp.Or(cmp.Compare(s.position, other.position), cmp.Compare(s.index, other.index))
}

// An audience holds subscriptions open during a load, and compares what they hear with the receipts.
type audience struct {
	hangUp context.CancelFunc
	began  time.Time

	mu        sync.Mutex
	listeners []*listener
	owed      map[interest][]sighting // has a key for each interest that somebody has
	strays    int                     // messages that belong to no subscription
}

type listener struct {
	interest interest
	heard    []sighting
	closed   error
}

// subscribe returns once every subscription has been granted.
func (b *bench) subscribe(ctx context.Context, plan *workload.Plan) (*audience, error) {
	if !b.node.weft {
		return nil, errors.New("only a Weft network's events can be checked")
	}
	ctx, hangUp := context.WithCancel(ctx)
	a := &audience{hangUp: hangUp, began: time.Now(), owed: map[interest][]sighting{}}
	for _, i := range b.Subscribers.interests(plan.Stream().Next) {
		a.listeners, a.owed[i] = append(a.listeners, &listener{interest: i}), nil
	}
	url := b.RPC[0]
	if rest, isHTTP := strings.CutPrefix(url, "http"); isHTTP {
		url = "ws" + rest
	}
	var connecting errgroup.Group
	connecting.SetLimit(64)
	for listeners := range slices.Chunk(a.listeners, b.Subscribers.PerSocket) {
		connecting.Go(func() error { return a.connect(ctx, url, listeners) })
	}
	if err := connecting.Wait(); err != nil {
		hangUp()
		return nil, fmt.Errorf("subscribing: %w", err)
	}
	b.sayf("%d subscriptions are open", len(a.listeners))
	return a, nil
}

// interests chooses one for each subscriber. Up to half of the matching ones watch the contracts that
// the load calls, and the rest its senders, as wallets do. The others watch accounts that nobody uses.
func (s Subscribers) interests(next draw) []interest {
	matching := int(s.Matching * float64(s.Count))
	var contracts, senders []common.Address
	seen := map[common.Address]bool{}
	for range drawnForFilters {
		d := next()
		if d == nil {
			break
		}
		if d.To != nil && len(d.Data) > 0 && !seen[*d.To] {
			contracts, seen[*d.To] = append(contracts, *d.To), true
		}
		if len(d.Data) > 0 && !seen[d.From.Address] {
			senders, seen[d.From.Address] = append(senders, d.From.Address), true
		}
	}
	var chosen []interest
	for n := range min(matching/2, watchersEach*len(contracts)) {
		chosen = append(chosen, interest{0, contracts[n%len(contracts)]})
	}
	for n := range min(matching-len(chosen), 2*len(senders)) {
		chosen = append(chosen, interest{1 + n%2, senders[n/2]})
	}
	for n := len(chosen); n < s.Count; n++ {
		chosen = append(chosen, interest{n % 3, common.BytesToAddress(crypto.Keccak256(fmt.Append(nil, "unused", n)))})
	}
	return chosen
}

// connect subscribes some listeners on a socket of their own, and goes on reading it in the background.
func (a *audience) connect(ctx context.Context, url string, listeners []*listener) error {
	dialer := websocket.Dialer{ReadBufferSize: 2 << 10, WriteBufferSize: 512, HandshakeTimeout: time.Minute}
	conn, _, err := dialer.DialContext(ctx, url, nil)
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { conn.Close() })
	byID := map[string]*listener{}
	for _, l := range listeners {
		request := fmt.Appendf(nil, `{"jsonrpc":"2.0","id":1,"method":"eth_subscribe","params":["logs",%s]}`, l.interest.filter())
		if err := conn.WriteMessage(websocket.TextMessage, request); err != nil {
			return err
		}
		id, err := a.readUntilReply(conn, byID)
		if err != nil {
			return err
		}
		byID[id] = l
	}
	go func() {
		_, err := a.readUntilReply(conn, byID)
		a.mu.Lock()
		defer a.mu.Unlock()
		for _, l := range listeners {
			l.closed = cmp.Or(err, errors.New("a reply came to no request"))
		}
	}()
	return nil
}

// readUntilReply notes events until something else comes. It returns that reply's result, as JSON.
func (a *audience) readUntilReply(conn *websocket.Conn, byID map[string]*listener) (string, error) {
	for {
		_, message, err := conn.ReadMessage()
		if err != nil {
			return "", err
		}
		for name, value := range pipe.Fields(message) {
			switch string(name) {
			case "params":
				a.hear(value, byID)
			case "result":
				return string(value), nil
			case "error":
				return "", errors.New(string(value))
			}
		}
	}
}

func (a *audience) hear(params []byte, byID map[string]*listener) {
	var (
		d        hexDecoder
		l        *listener
		event    []byte
		position uint64
	)
	for name, value := range pipe.Fields(params) {
		switch string(name) {
		case "subscription":
			l = byID[string(value)]
		case "result":
			event = value
		}
	}
	for name, value := range pipe.Fields(event) {
		if string(name) == "position" {
			position = d.number(value)
		}
	}
	heard := sight(position, d.log(event), time.Since(a.began))
	a.mu.Lock()
	defer a.mu.Unlock()
	if l == nil || d.err != nil || position == 0 {
		a.strays++
		return
	}
	l.heard = append(l.heard, heard)
}

// expect takes the logs of a receipt that has just come. The audience may be nil.
func (a *audience) expect(position uint64, logs []*types.Log) {
	if a == nil {
		return
	}
	now := time.Since(a.began)
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, log := range logs {
		for _, i := range interestsIn(log) {
			if owed, wanted := a.owed[i]; wanted {
				a.owed[i] = append(owed, sight(position, log, now))
			}
		}
	}
}

// check waits for the last events, and compares. The courier must have stopped. Only the events of
// its own receipts are known, so of any others just the order is checked.
func (a *audience) check(ctx context.Context, c *courier, patience time.Duration, found *verify.Mismatches) *Heard {
	known := map[uint64]bool{}
	c.mu.Lock()
	for i := range c.records {
		known[c.records[i].Position] = c.records[i].own && c.records[i].hasReceipt
	}
	c.mu.Unlock()
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, owed := range a.owed {
		slices.SortFunc(owed, sighting.compare)
	}
	for deadline := time.Now().Add(patience); slices.ContainsFunc(a.listeners, a.waiting) && time.Now().Before(deadline) && ctx.Err() == nil; {
		a.mu.Unlock()
		wait.For(ctx, 20*time.Millisecond)
		a.mu.Lock()
	}
	if a.strays > 0 {
		found.Addf("%d events were malformed, or belonged to no subscription", a.strays)
	}
	report := &Heard{Subscriptions: len(a.listeners)}
	var delays sample
	for _, l := range a.listeners {
		owed := a.owed[l.interest]
		report.Matched += min(len(owed), 1)
		if l.closed != nil {
			report.Closed++
			report.WhyClosed = l.closed.Error()
		}
		if err := l.compare(owed, known, &delays); err != nil {
			found.Addf("the subscription to %s %v", l.interest.filter(), err)
		}
	}
	report.Delays = delays.summary()
	return report
}

// waiting reports whether a listener may yet get an event that it is owed.
func (a *audience) waiting(l *listener) bool {
	owed := a.owed[l.interest]
	if len(owed) == 0 || l.closed != nil {
		return false
	}
	return len(l.heard) == 0 || l.heard[len(l.heard)-1].compare(owed[len(owed)-1]) < 0
}

// compare adds a delay for each event that is owed, or describes the first thing that is wrong.
func (l *listener) compare(owed []sighting, known map[uint64]bool, delays *sample) error {
	for i, heard := range l.heard {
		switch {
		case i > 0 && heard.compare(l.heard[i-1]) <= 0:
			return fmt.Errorf("got event %d of position %d twice, or out of order", heard.index, heard.position)
		case !known[heard.position]:
			continue
		case len(owed) > 0 && heard.compare(owed[0]) > 0:
			return fmt.Errorf("missed event %d of position %d", owed[0].index, owed[0].position)
		case len(owed) == 0 || heard.compare(owed[0]) < 0 || heard.digest != owed[0].digest:
			return fmt.Errorf("got an event %d of position %d that the receipt does not have", heard.index, heard.position)
		}
		delays.add(uint32(max(heard.at-owed[0].at, 0).Microseconds()), false)
		owed = owed[1:]
	}
	if len(owed) > 0 && l.closed == nil {
		return fmt.Errorf("never got event %d of position %d", owed[0].index, owed[0].position)
	}
	delays.failed += len(owed)
	return nil
}
