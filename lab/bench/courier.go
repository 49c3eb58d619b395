package bench

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
)

const (
	// Past this many in flight, a transaction whose sender is still waiting for another is never sent.
	maxInFlight = 1 << 21

	firstBackoff, longestBackoff = 10 * time.Millisecond, time.Second
	maxReleased                  = 64 // of one sender's transactions that waited for a gap to close
	maxReasons                   = 20
)

// flight is a signed transaction that has no receipt yet.
type flight struct {
	index, previous int
	at              time.Duration
	attack          bool
	only            bool   // its sender sends nothing else, so a refusal can be left at that
	sender          uint32 // a part of its address
	hash            common.Hash
	params          []byte

	backoff time.Duration
	behind  *flight // the sender's next, which was told of a nonce gap and waits for this one
}

// record is all that is kept of a transaction.
type record struct {
	Answer
	at         time.Duration // when it was due
	waitMicros uint32        // from then until it was confirmed
	previous   int32
	blamed     uint16 // one more than the group that a refusal named, if it said to try again
	part       uint8

	own bool // this generator sent it, or would have

	confirmed, hasReceipt, refused, attack, touching bool
	tried, touchedAtFirst, touchedAtLast, behind     bool // see look
	inherited                                        bool // it counts as touching only because its sender's last did: see spreadTouching
}

func (r *record) failed() bool { return !r.confirmed || r.refused }

func (r *record) confirmedAt() time.Duration {
	if !r.confirmed {
		return never
	}
	return r.at + time.Duration(r.waitMicros)*time.Microsecond
}

// courier gets transactions confirmed, as a patient client would: whatever goes wrong, it sends the same
// bytes again. It does so even after a refusal, which stays a failure, or else the sender's later nonces could never run.
type courier struct {
	*endpoint
	ctx   context.Context
	stop  context.CancelFunc
	start time.Time
	moved chan struct{} // signalled when a flight ends

	audience   *audience // nil if there are no subscribers
	resendRate int       // see Config
	timeouts   timeouts
	lag        sample      // how late each was sent. It is never reallocated, which would stall the sending.
	gaveUp     atomic.Bool // nothing more is to be sent: see Config.GiveUpPast

	mu       sync.Mutex
	records  []record // by index; never reallocated
	sent     int      // by this generator
	flying   map[int]*flight
	byHash   map[common.Hash]*flight // only when watching blocks
	owed     []*flight               // seen in a block; their receipts are fetched after the load
	attacks  int                     // among the flying
	position uint64                  // the highest confirmed
	looks    []look
	resends  int
	reasons  map[string]int // why it had to send again
	recent   []uint32       // waits since progress was last shown

	backoffs     backoffs
	longestSweep time.Duration // about the most by which a resend was late
}

// newCourier returns a courier for at most capacity transactions, whose times count from start
// or, if that is later, from when it is ready: making room for millions of records can take seconds.
func newCourier(ctx context.Context, e *endpoint, capacity int, start time.Time, resendAfter time.Duration) (*courier, error) {
	c := &courier{
		endpoint: e, moved: make(chan struct{}, 1), records: make([]record, 0, capacity),
		flying: map[int]*flight{}, byHash: map[common.Hash]*flight{}, reasons: map[string]int{},
		lag: sample{micros: make([]uint32, 0, capacity)}, timeouts: timeouts{after: resendAfter}, backoffs: backoffs{bySweep: map[int][]*flight{}},
	}
	c.start = time.Now().Add(max(time.Until(start), 0)) // on the monotonic clock
	c.ctx, c.stop = context.WithCancel(ctx)
	go c.resend()
	if e.sync {
		return c, nil
	}
	return c, c.watchBlocks()
}

// put sets a record. Those before it that are missing are another generator's, and count as failed until it delivers them.
func (c *courier) put(index int, r record) {
	for len(c.records) <= index {
		c.records = append(c.records, record{at: r.at, previous: -1})
	}
	c.records[index] = r
}

// send takes flights in the order of their indexes. Taking many at once keeps it punctual while a flood of answers wants the lock.
func (c *courier) send(flights ...*flight) {
	admitted := make([]*flight, 0, len(flights))
	c.mu.Lock()
	for _, f := range flights {
		if c.admit(f) {
			admitted = append(admitted, f)
		}
	}
	c.mu.Unlock()
	for _, f := range admitted {
		if c.timeouts.after > 0 && c.weft {
			// A client that gives up closes its connection. These share theirs, so they tell the gateway when to let go.
			f.params = fmt.Appendf(f.params[:len(f.params)-1], ",%d]", c.timeouts.after.Milliseconds())
		}
		c.try(f)
	}
}

// admit records a flight, and puts it among the flying unless it is never to be sent. The caller holds the lock.
func (c *courier) admit(f *flight) bool {
	c.put(f.index, record{at: f.at, previous: int32(f.previous), attack: f.attack, own: true})
	c.sent++
	if f.previous >= 0 && !c.records[f.previous].confirmed && (len(c.flying) >= maxInFlight || c.flying[f.previous] == nil) {
		return false
	}
	c.flying[f.index] = f
	if f.attack {
		c.attacks++
	}
	if !c.sync {
		c.byHash[f.hash] = f
	}
	return true
}

func (c *courier) try(f *flight) {
	if c.ctx.Err() != nil {
		return
	}
	client := c.Client
	if f.attack {
		client = c.attacker
	}
	method, done := "eth_sendRawTransactionSync", func(result []byte, err error) { c.takeReceipt(f, result, err) }
	if !c.sync {
		method, done = "eth_sendRawTransaction", func(_ []byte, err error) {
			if err != nil && !strings.Contains(err.Error(), "already") {
				c.retry(f, err)
			}
		}
	}
	client.GoFrom(f.sender, method, f.params, c.timeouts.watch(f, done))
}

func (c *courier) takeReceipt(f *flight, result []byte, err error) {
	var answer Answer
	var logs []*types.Log
	if err == nil {
		answer, logs, err = parseReceiptWithLogs(result, f.hash)
	}
	if err != nil {
		c.retry(f, err)
	} else {
		c.confirm(f, answer, true, logs...)
	}
}

var (
	numbers = regexp.MustCompile(`0x[0-9a-fA-F]+|(nonce|tx|state):? \d+| \d{4,}`)
	blame   = regexp.MustCompile(`group (\d+) .*try again`)
)

func (c *courier) retry(f *flight, err error) {
	reason := numbers.ReplaceAllString(err.Error(), "…")
	named := blame.FindStringSubmatch(reason)
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.ctx.Err() != nil || c.flying[f.index] == nil {
		return
	}
	if len(c.reasons) < maxReasons || c.reasons[reason] > 0 {
		c.reasons[reason]++
	}
	code := codeOf(err)
	if code != codeUnknown && code != codeNonceGap {
		c.records[f.index].refused = true
		if named != nil {
			group, _ := strconv.Atoi(named[1]) // it is all digits
			c.records[f.index].blamed = uint16(group + 1)
		}
		if f.only {
			return // it stays among the flying, so that settle finds out if it ran all the same
		}
	}
	c.resends++
	if before := c.flying[f.previous]; before != nil && code != codeUnknown {
		before.behind = f
		return
	}
	longest := longestBackoff
	if c.resendRate > 0 && code != codeUnknown && code != codeNonceGap {
		longest = max(longest, time.Duration(len(c.flying)-c.attacks)*time.Second/time.Duration(c.resendRate))
	}
	f.backoff = min(max(2*f.backoff, firstBackoff), longest)
	c.backoffs.add(f, time.Since(c.start)+f.backoff/2+rand.N(f.backoff/2))
}

func (c *courier) confirm(f *flight, answer Answer, hasReceipt bool, logs ...*types.Log) {
	wait := uint32(min((time.Since(c.start) - f.at).Microseconds(), math.MaxUint32))
	c.mu.Lock()
	if c.ctx.Err() != nil {
		c.mu.Unlock()
		return
	}
	r := &c.records[f.index]
	if !r.confirmed { // a transaction that was sent again may be answered twice
		c.audience.expect(answer.Position, logs)
	}
	r.Answer, r.waitMicros, r.confirmed, r.hasReceipt = answer, wait, true, hasReceipt
	c.position = max(c.position, answer.Position)
	delete(c.flying, f.index)
	if f.attack {
		c.attacks--
	} else {
		c.recent = append(c.recent, wait)
	}
	var released []*flight
	for before := f; before.behind != nil && len(released) < maxReleased; {
		next := before.behind
		before.behind = nil
		released, before = append(released, next), next
	}
	c.mu.Unlock()

	for _, next := range released {
		c.try(next)
	}
	select {
	case c.moved <- struct{}{}:
	default:
	}
}

// deliveredAll reports whether a courier that has stopped has had the whole load confirmed, so that no sender's nonces have a gap.
func (c *courier) deliveredAll() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return !c.gaveUp.Load() && !slices.ContainsFunc(c.records, func(r record) bool { return !r.confirmed })
}

// overdue counts the workload's transactions in flight that have waited longer than a limit.
func (c *courier) overdue(limit time.Duration) (n int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	dueBefore := time.Since(c.start) - limit
	for _, f := range c.flying {
		if f.at < dueBefore && !f.attack {
			n++
		}
	}
	return n
}

// awaitFewer waits until fewer than n of the workload's transactions are in flight. It returns false if
// none was confirmed for as long as patience, or the courier has stopped.
func (c *courier) awaitFewer(n int, patience time.Duration) bool {
	least, deadline := math.MaxInt, time.Time{}
	for {
		c.mu.Lock()
		flying := len(c.flying) - c.attacks
		c.mu.Unlock()
		if flying < n {
			return c.ctx.Err() == nil
		}
		if flying < least {
			least, deadline = flying, time.Now().Add(patience)
		}
		select {
		case <-c.moved:
		case <-c.ctx.Done():
			return false
		case <-time.After(time.Until(deadline)):
			return false
		}
	}
}
