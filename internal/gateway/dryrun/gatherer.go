package dryrun

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

const (
	// While more reads than crowd are open, those with up to smallKeys share messages.
	crowd, smallKeys = 64, 16
	// A line has up to mostMessages open, each with up to mostGathered reads.
	mostMessages, mostGathered = 8, 256
	// A message that no host has answered after this long is made anew, of the reads that are still wanted.
	gatheredPatience = time.Second
)

// groups is the part of peers.Network that a gatherer uses.
type groups interface {
	GoRead(context.Context, entry.Group, *protocol.ReadRequest, func(*protocol.ReadReply, error))
	GoReads(context.Context, entry.Group, *protocol.ReadsRequest, func(*protocol.ReadsReply, error))
}

// A gatherer sends the reads of many calls together. A message costs a host far more than a key does, so a slow host must not get more of them.
// A read that fails in company is sent again alone, so it never gets another read's error.
type gatherer struct {
	groups groups
	open   atomic.Int64 // reads that have not been answered

	mu    sync.Mutex
	lines map[lineID]*line
}

// Reads that have been late once have their own line to each group, so that they hold up no others.
type lineID struct {
	group  entry.Group
	isLate bool
}

type line struct {
	waiting  []read // empty unless it has mostMessages
	messages int
}

type read struct {
	ctx     context.Context
	request *protocol.ReadRequest
	done    func(*protocol.ReadReply, error)
}

func newGatherer(groups groups) *gatherer {
	return &gatherer{groups: groups, lines: map[lineID]*line{}}
}

// read calls done once, as peers.Network.GoRead does.
func (g *gatherer) read(ctx context.Context, group entry.Group, request *protocol.ReadRequest, done func(*protocol.ReadReply, error)) {
	r := read{ctx, request, func(reply *protocol.ReadReply, err error) {
		g.open.Add(-1)
		done(reply, err)
	}}
	if g.open.Add(1) <= crowd || len(request.Keys) > smallKeys {
		g.groups.GoRead(ctx, group, request, r.done)
	} else {
		g.advance(lineID{group: group}, 0, r)
	}
}

// advance takes the end of some of a line's messages, and more reads. It sends what the line then has room for.
func (g *gatherer) advance(id lineID, ended int, more ...read) {
	g.mu.Lock()
	l := g.lines[id]
	if l == nil {
		l = &line{}
		g.lines[id] = l
	}
	l.messages, l.waiting = l.messages-ended, append(l.waiting, more...)
	var messages [][]read
	for ; l.messages < mostMessages && len(l.waiting) > 0; l.messages++ {
		n := min(len(l.waiting), mostGathered)
		messages = append(messages, slices.Clone(l.waiting[:n]))
		l.waiting = slices.Delete(l.waiting, 0, n)
	}
	g.mu.Unlock()
	for _, reads := range messages {
		g.send(id, reads)
	}
}

func (g *gatherer) send(id lineID, reads []read) {
	request := &protocol.ReadsRequest{Reads: make([]protocol.ReadRequest, 0, len(reads)), Urge: id.isLate}
	wanted := reads[:0]
	for _, r := range reads {
		if err := r.ctx.Err(); err != nil {
			r.done(nil, err)
		} else {
			wanted, request.Reads = append(wanted, r), append(request.Reads, *r.request)
		}
	}
	if len(wanted) == 0 {
		g.advance(id, 1)
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), gatheredPatience)
	g.groups.GoReads(ctx, id.group, request, func(reply *protocol.ReadsReply, err error) {
		isAnswered, isOverdue := err == nil && len(reply.Replies) == len(wanted), ctx.Err() != nil
		cancel()
		var late []read
		for i, r := range wanted {
			switch {
			case isAnswered && len(reply.Replies[i].Values) > 0:
				r.done(&reply.Replies[i], nil)
			case isAnswered && slices.Contains(reply.Late, uint32(i)), !isAnswered && isOverdue:
				late = append(late, r)
			default:
				g.groups.GoRead(r.ctx, id.group, r.request, r.done)
			}
		}
		g.advance(id, 1)
		g.advance(lineID{id.group, true}, 0, late...)
	})
}
