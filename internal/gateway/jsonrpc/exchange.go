package jsonrpc

import (
	"bytes"
	"context"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidwall/gjson"

	"weft.dev/weft/internal/gateway/share"
)

const (
	// readTimeout outlasts a change of leader and a group's short pause.
	readTimeout = 30 * time.Second
	// readsAtOnce is how many of a batch's reads run together.
	readsAtOnce = 32
	// encodersAtOnce bounds the large replies that package json works on. See share.AwaitEncoder.
	encodersAtOnce = 4
	// maxDepth bounds the nesting of a request, which validation follows by recursion.
	maxDepth = 64
	// maxParams is more than any method takes.
	maxParams = 8
	// Up to smallRequestBytes, a request's length adds little to what any request costs.
	smallRequestBytes = 2 << 10
	// manyRequestsBytes is what 256 of the smallest requests hold.
	manyRequestsBytes = 256 * leastRequestBytes
	// largeRequestBytes take a core for about 100 µs.
	largeRequestBytes = 32 << 10
)

// An exchange is one request and its reply.
type exchange struct {
	*Server
	name   string // the client's
	from   *client
	socket *socket      // nil over HTTP
	conn   *watchedConn // nil unless the listener is watched
	// isAbandoned means that the request lay unread for long, and its client hung up meanwhile.
	isAbandoned bool
	unread      time.Duration // see share.WithUnread

	request       []byte // until it is parsed
	endTurn       func() // may be called repeatedly. See awaitTurn
	held          holding
	batchReads    *batchReads // nil unless it is a batch
	madeReplyRoom atomic.Bool // see holdDecoded
	budget        share.Budget
	overflowed    atomic.Bool // its replies have passed ReplyBytes, so no more are built
	effects       effects     // whoever writes the reply settles them
	streams       streams
	answered      chan struct{} // closed once the reply is on its way; nil unless a feed may wait for that
}

func (s *Server) newExchange(name string, from *client, k *socket) *exchange {
	now := time.Now()
	arrived := s.pauses.Earliest(now)
	return &exchange{Server: s, name: name, from: from, socket: k, unread: s.pauses.Unread(now), endTurn: func() {}, effects: effects{pauses: &s.pauses, patience: s.api.Patience, arrived: arrived}, budget: share.Budget{Pool: s.heldReplyBytes, Work: s.api.Work, Encoders: s.encoders, Client: name, Bytes: s.limits.ReplyBytes}}
}

// of gives the exchange a request from hold. The caller must release what is held.
func (e *exchange) of(request []byte) *exchange {
	e.request, e.held = request, holding{pool: e.heldBytes, client: e.name, bytes: e.weightOf(request)}
	return e
}

// awaitTurn has a request wait until it may be taken apart. Go runs goroutines in order of arrival, so a thousand of
// those would hold up each step of every other client's call. The turn must be ended before anything is waited for.
//
// A small one needs no turn if its client has few, or if it came over a WebSocket, where Server.starting bounds them.
func (e *exchange) awaitTurn(ctx context.Context) error {
	if len(e.request) <= smallRequestBytes && (e.socket != nil || e.heldBytes.Held(e.name) <= manyRequestsBytes) {
		return nil
	}
	turns := e.medium // so that one of a few kilobytes waits behind none of megabytes
	if len(e.request) > largeRequestBytes {
		turns = e.large
	}
	ctx, e.endTurn = context.WithCancel(ctx)
	return turns.Take(ctx, e.name)
}

func (e *exchange) parse() parsedRequest {
	request := e.request
	e.request = nil
	parsed := parse(request)
	recycle(request) // that was a copy
	return parsed
}

// A call is one well-formed element of a request.
type call struct {
	raw    string
	id     string // as JSON; empty in a notification, which gets no reply
	method string
	params gjson.Result
}

var replies = sync.Pool{New: func() any { return new([]byte) }}

// A parsedRequest that has an error is good only for finding the ids of its calls.
type parsedRequest struct {
	gjson.Result
	err error
}

func parse(request []byte) parsedRequest {
	switch {
	case tooDeep(request):
		return parsedRequest{gjson.ParseBytes(request), Errorf(ParseError, "parse error: nested more than %d deep", maxDepth)}
	case !gjson.ValidBytes(request):
		return parsedRequest{err: Errorf(ParseError, "parse error")}
	}
	return parsedRequest{Result: gjson.ParseBytes(request)}
}

// answer runs a request and calls deliver once, with a reply that it must not keep.
func (e *exchange) answer(ctx context.Context, parsed parsedRequest, deliver func(reply []byte)) {
	defer e.budget.Close()
	if parsed.err != nil {
		deliver(e.refuse(parsed.Result, parsed.err))
		return
	}
	if e.socket != nil {
		e.answered = make(chan struct{})
		defer close(e.answered)
	}
	if parsed.IsArray() {
		deliver(e.batch(ctx, parsed.Result))
		return
	}
	withBuffer(func(b []byte) []byte {
		index := parsed.Index
		answer := e.run(ctx, parsed.Result, b)
		if failure, ok := e.effects.drop()[index]; ok {
			return failure
		}
		return answer
	}, deliver)
}

func withBuffer(fill func([]byte) []byte, deliver func([]byte)) {
	buffer := replies.Get().(*[]byte)
	reply := fill((*buffer)[:0])
	deliver(reply)
	if cap(reply) <= 64<<10 {
		*buffer = reply
		replies.Put(buffer)
	}
}

func (e *exchange) batch(ctx context.Context, batch gjson.Result) []byte {
	elements := first(batch, e.limits.BatchCalls+1)
	if len(elements) > e.limits.BatchCalls {
		e.limited.WithLabelValues("batch size").Inc()
		defer e.endTurn()
		return e.refuse(batch, Errorf(InvalidRequest, "batch too large: at most %d calls; none ran", e.limits.BatchCalls))
	}
	e.endTurn()
	if len(elements) == 0 {
		return appendFailure(nil, nullID, Errorf(InvalidRequest, "empty batch"))
	}
	readCtx, together := newBatchReads(ctx)
	defer together.cancel(nil)
	e.batchReads = together
	answers := make([][]byte, len(elements))
	var running sync.WaitGroup
	// Go runs goroutines in order of arrival, so many of them would put a burst ahead
	// of every other client. So batches take turns to start, and their sends need no goroutines.
	starting, started := context.WithCancel(ctx)
	defer started()
	if e.batches.Take(starting, e.name) != nil {
		return e.refuse(batch, passing(context.Cause(ctx))) // the client has left, the gateway is stopping, or the batch has made way
	}
	var wait *waiting // nil unless it has a send. All that the batch keeps until its last send has ended adds to its weight
	reads, indexes, begun := []int(nil), make([]int, len(elements)), e.held.use(batchBytes)
	for i, element := range elements {
		indexes[i] = element.Index
		c, err := parseCall(element)
		if send := e.api.Sends[c.method]; err == nil && send != nil {
			if wait == nil {
				wait = e.waitingSends.begin(ctx, e.name, batchBytes/waitBytes+len(elements))
				defer e.waitingSends.end(wait)
			}
			running.Add(1)
			e.send(wait.ctx, &c, send, func(answer []byte, backoff time.Duration) {
				e.giveAfter(backoff, e.name, answer, func(answer []byte) {
					answers[i] = bytes.Clone(answer)
					e.waitingSends.add(wait, len(answer)/waitBytes)
					running.Done()
				})
			})
		} else {
			reads = append(reads, i)
			e.held.use(valueBytes + len(c.id))() // for its answer, if that is an error
		}
	}
	// A goroutine takes a hundred times the memory of a short call, so only those that run have one.
	var taken atomic.Int64
	var reading sync.WaitGroup
	for range min(len(reads), readsAtOnce) {
		done := e.held.use(0)
		reading.Go(func() {
			defer done()
			for n := int(taken.Add(1)); n <= len(reads); n = int(taken.Add(1)) {
				i := reads[n-1]
				answers[i] = e.run(readCtx, elements[i], nil)
				together.answerBytes.Add(int64(len(answers[i])))
			}
		})
	}
	started()
	begun()
	reading.Wait()
	close(together.ended)
	if wait != nil {
		e.waitingSends.add(wait, int(together.answerBytes.Load())/waitBytes)
	}
	running.Wait()
	size, failures := 1, e.effects.drop()
	for i := range answers {
		if failure, ok := failures[indexes[i]]; ok {
			answers[i] = failure
		}
		size += len(answers[i]) + 1
	}
	reply := make([]byte, 0, size)
	for _, answer := range answers {
		if len(answer) > 0 {
			reply = append(append(reply, ','), answer...)
		}
	}
	clear(answers) // whoever answered a send may keep its callback for a while
	if len(reply) == 0 {
		return nil
	}
	reply[0] = '['
	return append(reply, ']')
}

// run answers one call in the empty buffer b.
func (e *exchange) run(ctx context.Context, element gjson.Result, b []byte) []byte {
	c, err := parseCall(element)
	if err != nil {
		return appendFailure(b, c.id, err)
	}
	var reply []byte
	if send := e.api.Sends[c.method]; send != nil {
		done, wait := make(chan struct{}), e.waitingSends.begin(ctx, e.name, 1+len(c.id)/waitBytes)
		defer e.waitingSends.end(wait)
		e.send(wait.ctx, &c, send, func(answer []byte, backoff time.Duration) {
			e.giveAfter(backoff, e.name, answer, func(answer []byte) {
				reply = append(b, answer...)
				close(done)
			})
		})
		e.endTurn()
		<-done
		return reply
	}
	e.endTurn()
	slot := new(effectSlot)
	reply, err = e.dispatch(context.WithValue(ctx, effectKey{}, slot), &c, b)
	reply = c.conclude(b, reply, err)
	e.effects.keep(slot, element.Index, c.id, reply)
	return reply
}

// conclude returns what the client is to get, in the empty buffer b unless it is the reply.
func (c *call) conclude(b, reply []byte, err error) []byte {
	switch {
	case c.id == "":
		return b
	case err != nil:
		return appendFailure(b, c.id, err)
	}
	return reply
}

// send starts a send. deliver is called once, with a reply that it must not keep, and must not block. See giveAfter for the backoff.
func (e *exchange) send(ctx context.Context, c *call, send Send, deliver func(reply []byte, backoff time.Duration)) {
	var over atomic.Bool
	admitted, params := false, first(c.params, maxParams)
	c = &call{id: strings.Clone(c.id), method: strings.Clone(c.method)} // a long wait must not keep the request's text
	ctx, handedOver := e.held.lend(ctx, c)
	done := func(result Result, err error) {
		if over.Swap(true) {
			return
		}
		handedOver()
		if admitted {
			e.sends.Return(e.name, 1)
		}
		withBuffer(func(b []byte) (reply []byte) {
			if err == nil {
				reply, err = e.appendSent(ctx, b, c, result)
			}
			return c.conclude(b, reply, err)
		}, func(reply []byte) { deliver(reply, backoffFor(err)) })
	}
	defer e.survive(c, func(err error) { done(nil, err) })
	if e.isAbandoned {
		done(nil, errAbandoned)
	} else if !e.from.Allow() {
		done(nil, e.exceeded("rate"))
	} else if admitted = e.sends.Take(e.name, 1); !admitted {
		done(nil, e.exceeded("sends in flight"))
	} else {
		e.calls.WithLabelValues("send").Inc()
		send(share.WithUnread(ctx, e.unread), params, done)
	}
}

// survive is deferred: one client's input must not end everyone's calls.
func (e *exchange) survive(c *call, fail func(error)) {
	if crash := recover(); crash != nil {
		e.log.Error("a call crashed", "method", c.method, "panic", crash, "stack", string(debug.Stack()))
		fail(Errorf(Internal, "method handler crashed"))
	}
}

func (e *exchange) dispatch(ctx context.Context, c *call, b []byte) (reply []byte, err error) {
	defer e.survive(c, func(crashed error) { err = crashed })
	if !e.from.Allow() {
		return nil, e.exceeded("rate")
	}
	if err := context.Cause(ctx); err != nil { // the client has left, the gateway is stopping, or its batch has made way
		return nil, passing(err)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	isSubscription, makeWay := c.method == "eth_subscribe" || c.method == "eth_unsubscribe", cancel
	if isSubscription { // its effect would outlast the error
		makeWay = nil
	}
	running := e.reads.begin(e.name, e.batchReads, makeWay)
	if running == nil {
		return nil, e.exceeded("reads in flight")
	}
	cancellable := ctx
	defer func() {
		if e.reads.end(running) || hasMadeWay(cancellable) && (!isSubscription || err != nil) {
			e.limited.WithLabelValues("reads in flight").Inc()
			reply, err = nil, errMadeWay
		}
	}()
	decoded, err := e.holdDecoded(ctx, c, running)
	if err != nil {
		return nil, err
	}
	if decoded > 0 {
		defer e.heldBytes.Return(e.name, decoded)
	}
	e.calls.WithLabelValues("read").Inc()
	ctx, stop := context.WithTimeout(ctx, readTimeout) // not sooner: the stopped timers of reads that were turned away would pile up
	defer stop()
	if isSubscription {
		reply, err = e.subscription(ctx, c, appendReply(b, c.id, "result"))
		return append(reply, '}'), err
	}
	return e.read(ctx, c, b)
}

// read answers a call of one of the API's Reads.
func (e *exchange) read(ctx context.Context, c *call, b []byte) ([]byte, error) {
	if e.overflowed.Load() {
		return nil, share.LimitError{Bytes: e.limits.ReplyBytes}
	}
	room := &share.Reply{Budget: &e.budget}
	var stream Stream
	if e.socket == nil && slices.Contains(e.api.Streamed, c.method) {
		ctx = context.WithValue(ctx, streamKey{}, &stream)
	}
	reply, err := e.api.Reads.call(share.WithReply(ctx, room), c, appendReply(b, c.id, "result"))
	if stream != nil && err == nil {
		err = room.Resize(len(reply))
	}
	if mark := e.offerStream(c, stream, err); mark != nil {
		_ = room.Resize(0) // shrinking never fails
		return mark, nil
	}
	if err != nil {
		if why := whyCutShort(ctx, err); why != nil {
			_ = room.Resize(0) // shrinking never fails
			return nil, why
		}
		reply = appendFailure(b, c.id, err) // a revert's may be large
	}
	return reply, e.keep(room, len(reply))
}

// keep makes room for a finished reply until the exchange ends.
func (e *exchange) keep(room *share.Reply, bytes int) error {
	err := room.Resize(bytes)
	if err == (share.LimitError{}) {
		e.limited.WithLabelValues("memory").Inc()
	} else if err != nil {
		e.limited.WithLabelValues("reply size").Inc()
		e.overflowed.Store(true)
	}
	return err
}

// appendSent appends the reply to a send that has run. A receipt may have megabytes of logs.
func (e *exchange) appendSent(ctx context.Context, b []byte, c *call, result Result) ([]byte, error) {
	var err error
	if !hasMadeWay(ctx) {
		err = ctx.Err() // the client has left
	}
	if e.overflowed.Load() {
		err = share.LimitError{Bytes: e.limits.ReplyBytes}
	}
	if err == nil {
		// A socket counts a lone reply itself.
		if b = append(result(appendReply(b, c.id, "result")), '}'); e.socket == nil || e.batchReads != nil {
			err = e.keep(&share.Reply{Budget: &e.budget}, len(b))
		}
	}
	if err != nil {
		return nil, Errorf(Unknown, "the transaction is saved, but its reply was dropped (%v): ask for its receipt", err)
	}
	return b, nil
}

// parseCall returns an id for the reply even if it fails.
func parseCall(element gjson.Result) (call, error) {
	c := call{raw: element.Raw}
	var version string
	if element.IsObject() {
		element.ForEach(func(name, value gjson.Result) bool {
			switch name.Str {
			case "jsonrpc":
				version = value.Str
			case "id":
				c.id = value.Raw
			case "method":
				c.method = value.Str
			case "params":
				c.params = value
			}
			return true
		})
	}
	structured := strings.HasPrefix(c.id, "{") || strings.HasPrefix(c.id, "[")
	if version != "2.0" || c.method == "" || structured {
		if c.id == "" || structured {
			c.id = nullID
		}
		return c, Errorf(InvalidRequest, "invalid request")
	}
	return c, nil
}

// first returns up to n of an array's elements, and nothing for any other value.
func first(array gjson.Result, n int) (elements []gjson.Result) {
	if element, ok := loneString(array); ok {
		return []gjson.Result{element}
	}
	if array.IsArray() {
		array.ForEach(func(_, element gjson.Result) bool {
			elements = append(elements, element)
			return len(elements) < n
		})
	}
	return elements
}

// loneString returns the element of an array that has only a string without escapes, as a send's parameters do.
// gjson would mispredict a branch at every few hexadecimal digits.
func loneString(array gjson.Result) (gjson.Result, bool) {
	rest, begins := strings.CutPrefix(array.Raw, `["`)
	text, ends := strings.CutSuffix(rest, `"]`)
	if !begins || !ends || strings.Contains(text, `"`) || strings.Contains(text, `\`) {
		return gjson.Result{}, false
	}
	return gjson.Result{Type: gjson.String, Raw: array.Raw[1 : len(array.Raw)-1], Str: text, Index: array.Index + 1}, true
}

func tooDeep(request []byte) bool {
	if bytes.Count(request, []byte("["))+bytes.Count(request, []byte("{")) <= maxDepth {
		return false
	}
	depth, quoted := 0, false
	for i := 0; i < len(request) && depth <= maxDepth; i++ {
		switch c := request[i]; {
		case c == '"':
			quoted = !quoted
		case quoted && c == '\\':
			i++
		case quoted:
		case c == '[' || c == '{':
			depth++
		case c == ']' || c == '}':
			depth--
		}
	}
	return depth > maxDepth
}
