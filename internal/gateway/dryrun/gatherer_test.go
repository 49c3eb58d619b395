package dryrun

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

const roundTrip = 5 * time.Millisecond

var errBadRead = errors.New("this read fails")

// scriptedGroups answers with the group and the position. A read at position bad fails, and one at unsettled is late unless it is urged.
// Group 1 may be deaf to gathered reads that are not urged.
type scriptedGroups struct {
	bad, unsettled entry.Position
	isDeaf         bool
	messages       atomic.Int64
}

func scriptedValue(g entry.Group, at entry.Position) common.Hash {
	return common.Hash{byte(g), byte(at), byte(at >> 8)}
}

func (s *scriptedGroups) answer(g entry.Group, r *protocol.ReadRequest) (*protocol.ReadReply, error) {
	if r.At == s.bad {
		return &protocol.ReadReply{}, errBadRead
	}
	return &protocol.ReadReply{Values: []common.Hash{scriptedValue(g, r.At)}}, nil
}

func (s *scriptedGroups) GoRead(_ context.Context, g entry.Group, r *protocol.ReadRequest, done func(*protocol.ReadReply, error)) {
	s.messages.Add(1)
	time.AfterFunc(roundTrip, func() { done(s.answer(g, r)) })
}

func (s *scriptedGroups) GoReads(ctx context.Context, g entry.Group, r *protocol.ReadsRequest, done func(*protocol.ReadsReply, error)) {
	if s.messages.Add(1); s.isDeaf && g == 1 && !r.Urge {
		context.AfterFunc(ctx, func() { done(nil, ctx.Err()) })
		return
	}
	var reply protocol.ReadsReply
	for i := range r.Reads {
		its, _ := s.answer(g, &r.Reads[i])
		if r.Reads[i].At == s.unsettled && !r.Urge {
			its.Values, reply.Late = nil, append(reply.Late, uint32(i))
		}
		reply.Replies = append(reply.Replies, *its)
	}
	time.AfterFunc(roundTrip, func() { done(&reply, nil) })
}

func TestGatheredReadsGetTheirOwnAnswers(t *testing.T) {
	const first = crowd + 2*mostMessages // so many reads of two groups wait for no other
	for name, c := range map[string]struct {
		groups          *scriptedGroups
		reads, messages int
		longest         time.Duration
	}{
		"a few go at once":            {&scriptedGroups{}, first, first, roundTrip},
		"a crowd shares messages":     {&scriptedGroups{}, first + 4*mostGathered, first + 4, 2 * roundTrip},
		"only the bad read fails":     {&scriptedGroups{bad: first + 5}, first + 20, first + 3, 3 * roundTrip},
		"a late read is urged":        {&scriptedGroups{unsettled: first + 5}, first + 20, first + 3, 3 * roundTrip},
		"a lost message is made anew": {&scriptedGroups{isDeaf: true}, crowd + 2, crowd + 3, gatheredPatience + roundTrip},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				g, began := newGatherer(c.groups), time.Now()
				var answered sync.WaitGroup
				for i := range c.reads {
					group, at := entry.Group(i%2), entry.Position(i+1)
					answered.Add(1)
					g.read(t.Context(), group, &protocol.ReadRequest{At: at, Keys: make([]entry.Key, 1)}, func(reply *protocol.ReadReply, err error) {
						defer answered.Done()
						if (err != nil) != (at == c.groups.bad) || err == nil && reply.Values[0] != scriptedValue(group, at) {
							t.Errorf("the read of group %d at %d got %v, %v", group, at, reply, err)
						}
					})
				}
				answered.Wait()
				if messages, took := int(c.groups.messages.Load()), time.Since(began); messages != c.messages || took != c.longest || g.open.Load() != 0 {
					t.Errorf("%d messages in %v left %d reads open; want %d in %v", messages, took, g.open.Load(), c.messages, c.longest)
				}
			})
		})
	}
}
