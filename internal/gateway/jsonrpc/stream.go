package jsonrpc

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"net/http"
	"strings"
	"sync"
	"time"

	"weft.dev/weft/internal/gateway/share"
)

// streamTimeout bounds a whole reply that is streamed. Each of its parts has readTimeout.
const streamTimeout = 10 * time.Minute

// streamBytes is about what a stream keeps until its first part, besides its call's arguments.
const streamBytes = 4 << 10

// A Stream makes a result that is too large to hold. Each call appends the next part of its JSON, and says whether more follows.
// A part is charged and bounded like a whole reply, and is written before the next is made.
// All the streams of a batch wait until the reply begins. So before its first part a stream may keep only its arguments, and nothing that was fetched or run.
type Stream func(ctx context.Context, b []byte) (_ []byte, more bool, _ error)

type streamKey struct{}

// MayStream reports whether a call's result can be streamed. That takes HTTP: on a WebSocket, every other reply would have to wait.
func MayStream(ctx context.Context) bool { return ctx.Value(streamKey{}) != nil }

// OrStream gives a call a second way to its result. That is taken if MayStream, and the call fails because its reply is too large.
func OrStream(ctx context.Context, stream Stream) {
	if slot, ok := ctx.Value(streamKey{}).(*Stream); ok {
		*slot = stream
	}
}

// streams are the calls of an exchange whose answers are made while the reply is written.
// Until then the reply has streamMark and a number for each. JSON never has that byte.
type streams struct {
	mu    sync.Mutex
	calls []streamedCall
	held  int // of heldReplyBytes, until the reply is written. The exchange's budget may be full
}

type streamedCall struct {
	call
	next     Stream
	tooLarge error
}

const streamMark = 0

// offerStream returns what stands for a call's answer, or nil unless the call has failed for its size and has a stream, for which there is room.
func (e *exchange) offerStream(c *call, next Stream, failure error) []byte {
	if limit, _ := errors.AsType[share.LimitError](failure); next == nil || limit.Bytes == 0 || c.id == "" {
		return nil
	}
	s, bytes := &e.streams, streamBytes+len(c.raw)
	if !e.heldReplyBytes.Take(e.name, bytes) {
		return nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.held += bytes
	s.calls = append(s.calls, streamedCall{call{id: strings.Clone(c.id), method: strings.Clone(c.method)}, next, failure})
	return binary.BigEndian.AppendUint32([]byte{streamMark}, uint32(len(s.calls)-1))
}

// cut returns a reply's text up to its first streamed call, that call, and the rest. The call is nil if there is none.
func (s *streams) cut(reply []byte) (before []byte, c *streamedCall, after []byte) {
	before, after, found := bytes.Cut(reply, []byte{streamMark})
	if !found {
		return before, nil, nil
	}
	return before, &s.calls[binary.BigEndian.Uint32(after)], after[4:]
}

// declineStreams gives the streamed calls of a reply their errors after all.
func (e *exchange) declineStreams(reply []byte) (whole []byte) {
	s := &e.streams
	if len(s.calls) == 0 {
		return reply
	}
	e.heldReplyBytes.Return(e.name, s.held)
	for len(reply) > 0 {
		before, c, after := s.cut(reply)
		if whole, reply = append(whole, before...), after; c != nil {
			whole = appendFailure(whole, c.id, c.tooLarge)
		}
	}
	return whole
}

// respond writes a reply over HTTP. If a stream fails after its first part, it hangs up, so that the client can't take the reply for whole.
func (e *exchange) respond(w http.ResponseWriter, r *http.Request, reply []byte) {
	isStreamed := len(e.streams.calls) > 0
	compresses := (isStreamed || len(reply) >= leastCompressedBytes) && acceptsGzip(r)
	if !isStreamed && !compresses {
		respond(w, http.StatusOK, reply)
		return
	}
	defer e.heldReplyBytes.Return(e.name, e.streams.held)
	ctx, cancel := context.WithTimeout(r.Context(), streamTimeout)
	defer cancel()
	out := e.newBody(ctx, w, compresses)
	for len(reply) > 0 && out.err == nil {
		before, c, after := e.streams.cut(reply)
		out.write(before)
		for isFirst, more := true, c != nil; more && out.err == nil; isFirst = false {
			more = e.writePart(ctx, c, isFirst, out)
		}
		if reply = after; c != nil {
			c.next = nil // what it has kept since its first part
		}
	}
	if out.close(); out.err != nil {
		panic(http.ErrAbortHandler)
	}
}

// writePart reports whether the call has another part.
func (e *exchange) writePart(ctx context.Context, c *streamedCall, isFirst bool, out *body) bool {
	room := &share.Reply{Budget: &share.Budget{Pool: e.heldReplyBytes, Work: e.api.Work, Client: e.name, Bytes: e.limits.ReplyBytes}}
	defer room.Budget.Close()
	var part []byte
	if isFirst {
		part = appendReply(nil, c.id, "result")
	}
	part, more, err := e.makePart(share.WithReply(ctx, room), c, part)
	if err == nil {
		err = room.Resize(len(part))
	}
	switch {
	case err != nil && isFirst:
		out.write(appendFailure(nil, c.id, coded(err)))
	case err != nil:
		e.log.Warn("a streamed reply is cut off", "method", c.method, "error", err)
		out.err = err
	case more:
		out.write(part)
	default:
		out.write(append(part, '}'))
	}
	return more && err == nil
}

// makePart has a context of its own, so that the turns which it takes end before the client is waited for.
func (e *exchange) makePart(ctx context.Context, c *streamedCall, b []byte) (_ []byte, more bool, err error) {
	defer e.survive(&c.call, func(crashed error) { err = crashed })
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	return c.next(ctx, b)
}
