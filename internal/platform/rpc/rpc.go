// Package rpc carries typed calls between nodes over mutual TLS.
//
// Any number of calls share one connection, and all that are waiting leave in
// one write, so the cost of a message falls as load rises. Replies come in any
// order. Nothing is retried here: an Unreachable call may or may not have run.
package rpc

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/tinylib/msgp/msgp"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/platform/workers"
)

// A Code tells a caller what to do about an error.
type Code uint8

const (
	Failed       Code = iota + 1 // the node has a fault of its own: ask another
	Unreachable                  // no answer: the call may have run
	NotReady                     // the node lacks the answer for now: ask another, or later
	NotLeader                    // ask another sequencer; the call did not run
	Pruned                       // the answer is older than the node's retention
	Invalid                      // no node will accept this request
	Denied                       // the caller's role may not make this call
	Moved                        // another group has the answer: bring the placement up to date
	OtherLog                     // the two nodes follow different logs, so neither's data means anything to the other
	NotMember                    // the caller is not on the node's list: it was removed, or the node has yet to hear of it
	Incompatible                 // one of the two binaries is too old for the other, or for the log
	Outdated                     // the caller's list of nodes is behind the leader's; the call did not run
	OtherTerms                   // the two nodes' cluster files differ in what the call would mean; it did not run
)

// An Error is the only kind of error that crosses the wire.
type Error struct {
	Code    Code
	Message string
}

func (e *Error) Error() string { return e.Message }

// Errorf returns an Error with the code.
func Errorf(code Code, format string, args ...any) error {
	return &Error{code, fmt.Sprintf(format, args...)}
}

// CodeOf returns err's code: 0 for nil, and Failed if it has none.
func CodeOf(err error) Code {
	if err == nil {
		return 0
	}
	if e, ok := errors.AsType[*Error](err); ok {
		return e.Code
	}
	return Failed
}

// A Message is a pointer to a type whose encoding was generated from its definition.
type Message[T any] interface {
	*T
	msgp.Marshaler
	msgp.Unmarshaler
}

// A Method is one call of the protocol.
type Method[Request, Reply any] struct {
	id             byte
	name           string
	callers        []cluster.Role
	anyCertificate bool
	withoutLease   bool
}

var (
	methodNames = [256]string{pingMethod: "Ping"}
	batched     [256]bool
	calls       [256]atomic.Uint64
)

// Calls yields how often this process has called each method that it has.
func Calls(yield func(method string, count uint64) bool) {
	for id := range calls {
		if count := calls[id].Load(); count > 0 && !yield(methodNames[id], count) {
			return
		}
	}
}

// A Body is any request or reply.
type Body interface {
	msgp.Marshaler
	msgp.Unmarshaler
}

// Bodies has a constructor for the request and the reply of every method
// defined, so that no decoder can be added without being fuzzed.
var Bodies []func() Body

// Decode fills body from bytes that may be hostile. Generated decoders allocate
// whatever a header announces, so it first checks that all of that is there.
func Decode(b []byte, body msgp.Unmarshaler) error {
	rest, err := msgp.Skip(b)
	if err != nil {
		return err
	}
	if len(rest) > 0 {
		return fmt.Errorf("%d bytes follow the message", len(rest))
	}
	_, err = body.UnmarshalMsg(b)
	return err
}

// Define declares a method that only the given roles may call.
func Define[Request, Reply any, Q Message[Request], R Message[Reply]](id byte, name string, callers ...cluster.Role) *Method[Request, Reply] {
	if id == pingMethod || id == logMethod || id == helloTag || methodNames[id] != "" {
		panic(fmt.Sprintf("rpc: method id %d of %s is taken", id, name))
	}
	methodNames[id] = name
	Bodies = append(Bodies, func() Body { return Q(new(Request)) }, func() Body { return R(new(Reply)) })
	return &Method[Request, Reply]{id: id, name: name, callers: callers}
}

// WithReply returns the same method for callers that decode its replies into another type.
func WithReply[Other, Request, Reply any](m *Method[Request, Reply]) *Method[Request, Other] {
	return &Method[Request, Other]{id: m.id, name: m.name}
}

// Batched declares that the method's callers gather their work into few calls, so the connections that carry it write at once.
func (m *Method[Request, Reply]) Batched() *Method[Request, Reply] {
	batched[m.id] = true
	return m
}

// ForAnyCertificate declares that nodes which are not on the server's list may call the method too.
func (m *Method[Request, Reply]) ForAnyCertificate() *Method[Request, Reply] {
	m.anyCertificate, m.withoutLease = true, true
	return m
}

// WithoutLease declares that the method is answered although the server's lease on its list has run out.
func (m *Method[Request, Reply]) WithoutLease() *Method[Request, Reply] {
	m.withoutLease = true
	return m
}

// Go starts a call, having encoded the request by the time it returns. It calls
// done exactly once, perhaps before returning; done must not block.
func (m *Method[Request, Reply]) Go(p *Peer, request *Request, done func(*Reply, error)) {
	p.call(m.id, any(request).(msgp.Marshaler), func(body []byte, err error) {
		if err != nil {
			done(nil, err)
			return
		}
		reply := new(Reply)
		if err := Decode(body, any(reply).(msgp.Unmarshaler)); err != nil {
			done(nil, Errorf(Failed, "%s: malformed reply from %s: %v", m.name, p.Name, err))
			return
		}
		done(reply, nil)
	})
}

// Send starts a call that gets no reply, and so gives no sign of a dead connection.
// It keeps its order among the peer's other calls.
func (m *Method[Request, Reply]) Send(p *Peer, request *Request) error {
	return p.send(m.id, any(request).(msgp.Marshaler), nil)
}

// Notify is Send, but asks for a reply now and then, so that a dead connection is noticed.
func (m *Method[Request, Reply]) Notify(p *Peer, request *Request) {
	if now := uptime(); now >= time.Duration(p.nextAsking.Load()) {
		p.nextAsking.Store(int64(now + askingInterval))
		m.Go(p, request, func(*Reply, error) {})
	} else {
		_ = m.Send(p, request) // nobody waits for it
	}
}

// Call makes a call and waits for its reply.
func (m *Method[Request, Reply]) Call(ctx context.Context, p *Peer, request *Request) (*Reply, error) {
	return Wait(ctx, func(done func(*Reply, error)) { m.Go(p, request, done) })
}

// Wait turns an operation that ends in a callback into one that blocks.
func Wait[T any](ctx context.Context, start func(done func(*T, error))) (*T, error) {
	type result struct {
		value *T
		err   error
	}
	results := make(chan result, 1)
	start(func(value *T, err error) { results <- result{value, err} })
	select {
	case r := <-results:
		return r.value, r.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// Handle serves the method, each call in a goroutine of its own. The context
// ends with the connection; a handler that waits must also bound its wait.
func (m *Method[Request, Reply]) Handle(s *Server, handle func(context.Context, *Request) (*Reply, error)) {
	m.HandleInline(s, func(ctx context.Context, request *Request, reply func(*Reply, error)) {
		if s.working.Add(1) > maxWorking {
			s.working.Add(-1)
			reply(nil, errOverloaded)
			return
		}
		workers.Go(func() {
			defer s.working.Add(-1)
			reply(handle(ctx, request))
		})
	})
}

// HandleInline serves the method on the connection's reader, in the order sent.
// The handler must not block, and must call reply once, from any goroutine.
func (m *Method[Request, Reply]) HandleInline(s *Server, handle func(ctx context.Context, request *Request, reply func(*Reply, error))) {
	var h handler = func(c *caller, id uint64, body []byte) {
		if !slices.Contains(m.callers, c.role) {
			c.reply(id, nil, Errorf(Denied, "a %s may not call %s", c.role, m.name))
			return
		}
		err := s.admit(c, m.anyCertificate)
		if err == nil && !m.withoutLease {
			err = s.checkLease(c)
		}
		if err != nil {
			c.reply(id, nil, err)
			return
		}
		request := new(Request)
		if err := Decode(body, any(request).(msgp.Unmarshaler)); err != nil {
			c.reply(id, nil, Errorf(Invalid, "%s: malformed request: %v", m.name, err))
			return
		}
		handle(c.ctx, request, func(reply *Reply, err error) {
			if err == nil {
				err = s.admit(c, m.anyCertificate) // the server may have learned more since
			}
			if id != noReply {
				c.reply(id, any(reply).(msgp.Marshaler), err)
			}
		})
	}
	s.handlers[m.id].Store(&h)
}

// notServed ends the answer to an unknown method, in every release.
const notServed = "is not served here yet"

// IsUnserved reports whether a node lacks the method, as one of an earlier release may.
func IsUnserved(err error) bool {
	return err != nil && CodeOf(err) == NotReady && strings.Contains(err.Error(), notServed)
}
