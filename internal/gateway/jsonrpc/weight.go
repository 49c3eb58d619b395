package jsonrpc

import (
	"bytes"
	"context"
)

// A request counts against HeldBytes with what it takes once it is decoded, and that is counted before it is.
// Its length says little about that: two bytes of JSON can become a struct of hundreds.
const (
	// valueBytes bounds what any one value becomes, with the spare room of its list. For an element of a batch it includes a short answer.
	valueBytes = 512
	// A read's text is copied so often while it is decoded.
	textCopies = 3
	// batchBytes is what a batch takes while it waits for its turn.
	batchBytes = 8 << 10
	// A read that takes less than smallCallBytes is bounded by the limit on reads alone.
	smallCallBytes = 16 << 10
	// A call may have a value for every leastValueBytes of RequestBytes. An address or a hash is longer than that.
	leastValueBytes = 32
	fewValues       = 4096
)

// batchWeight returns what a request takes besides its own bytes, if it is a batch, once that is taken apart.
func (s *Server) batchWeight(request []byte) int {
	if !bytes.HasPrefix(bytes.TrimLeft(request, " \t\r\n"), []byte("[")) {
		return 0
	}
	return batchBytes + len(request) + valueBytes*min(countValues(request, 1), s.limits.BatchCalls+1)
}

// holdDecoded counts what a read takes while it runs. The caller returns that to heldBytes.
func (e *exchange) holdDecoded(ctx context.Context, c *call, running *runningRead) (int, error) {
	values := countValues(c.raw, maxDepth)
	if most := max(e.limits.RequestBytes/leastValueBytes, fewValues); values > most {
		e.limited.WithLabelValues("request size").Inc()
		return 0, Errorf(LimitExceeded, "%s: a call may have %d values", errTooLarge.Message, most)
	}
	weight := textCopies*len(c.raw) + valueBytes*values
	if weight <= smallCallBytes {
		weight = 0
	}
	// A read may wait for a group that is down, and keeps its request meanwhile. That must leave its client room for sends (P5).
	// Nor may it shut out the client's other large reads, so it makes way for them.
	own := e.held.size()
	large := own+weight > smallCallBytes
	take := func() bool {
		return (!large || e.heldBytes.HasSpare(e.name, own)) && (weight == 0 || e.heldBytes.Take(e.name, weight))
	}
	if !e.makeRoom(ctx, running, take) {
		e.limited.WithLabelValues("memory").Inc()
		return 0, errNoRoom
	}
	// Likewise the answers that a batch has so far. Their room is free only once they have been written, so each request makes some before it is needed.
	if !e.heldReplyBytes.HasSpare(e.name, 0) && !e.madeReplyRoom.Swap(true) {
		e.reads.endForMemory(ctx, running, keepsAnswers)
	}
	running.isLarge.Store(weight > 0 || large && e.batchReads != nil)
	return weight, nil
}

// makeRoom has large reads make way until take succeeds, and reports whether it has.
func (e *exchange) makeRoom(ctx context.Context, running *runningRead, take func() bool) bool {
	if take() {
		return true
	}
	if b := e.batchReads; b != nil {
		select {
		case b.makingRoom <- struct{}{}:
			defer func() { <-b.makingRoom }()
		case <-ctx.Done():
			return false
		}
	}
	for !take() {
		if !e.reads.endForMemory(ctx, running, isLarge) {
			return false
		}
	}
	return true
}

// countValues counts the elements and members of some JSON, down to a depth. An empty list or object counts as if it had one.
func countValues[Text string | []byte](json Text, deepest int) (values int) {
	depth, quoted := 0, false
	for i := 0; i < len(json); i++ {
		switch c := json[i]; {
		case c == '"':
			quoted = !quoted
		case quoted && c == '\\':
			i++
		case quoted:
		case c == ']' || c == '}':
			depth--
		case c == '[' || c == '{':
			depth++
			fallthrough
		case c == ',':
			if depth <= deepest {
				values++
			}
		}
	}
	return values
}
