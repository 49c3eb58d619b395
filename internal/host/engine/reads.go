package engine

import (
	"context"
	"slices"
	"time"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/rpc"
	"weft.dev/weft/internal/platform/wait"
)

const (
	// sharedPatience is how long the reads of one message, which are of different clients, may hold each other up.
	sharedPatience = 50 * time.Millisecond
	// Each gateway has only a few such messages open, so they can afford to poll for settlements.
	settlementPoll = time.Millisecond
)

// Reads answers a busy gateway's gathered reads.
func (e *Engine) Reads(ctx context.Context, request *protocol.ReadsRequest) (*protocol.ReadsReply, error) {
	oldest, newest := entry.Forever, entry.Position(0)
	for i := range request.Reads {
		oldest, newest = min(oldest, request.Reads[i].At), max(newest, request.Reads[i].At)
	}
	if _, err := e.Read(ctx, &protocol.ReadRequest{At: min(oldest, newest)}); err != nil { // another replica may have the log
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, sharedPatience)
	defer cancel()
	_, _ = e.Read(ctx, &protocol.ReadRequest{At: newest}) // each read that this leaves waiting is late

	reply := &protocol.ReadsReply{Replies: make([]protocol.ReadReply, len(request.Reads))}
	for i := range request.Reads {
		read := &request.Reads[i]
		if !request.Urge && !e.awaitSettlements(ctx, read) {
			reply.Late = append(reply.Late, uint32(i))
		} else if its, err := e.Read(ctx, read); err == nil {
			reply.Replies[i] = *its
		} else if rpc.CodeOf(err) == rpc.NotReady {
			reply.Late = append(reply.Late, uint32(i))
		}
	}
	if request.Urge && len(reply.Late) == len(request.Reads) { // another replica may be quicker
		return nil, e.lacks(newest)
	}
	return reply, nil
}

// awaitSettlements reports whether the host has come to have the inputs of all a read's writers before the context ended.
func (e *Engine) awaitSettlements(ctx context.Context, read *protocol.ReadRequest) bool {
	for e.lacksSettlements(read) {
		if !wait.For(ctx, settlementPoll) {
			return false
		}
	}
	return true
}

func (e *Engine) lacksSettlements(read *protocol.ReadRequest) bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	return read.At > e.graph.Watermark() || slices.ContainsFunc(read.Keys, func(k entry.Key) bool {
		_, unfinished := e.graph.At(k, read.At)
		return unfinished != 0 && e.graph.LacksSettlement(unfinished)
	})
}
