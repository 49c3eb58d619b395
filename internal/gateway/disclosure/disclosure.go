// Package disclosure finds out whether any gateway had given a transaction's receipt by some time.
//
// A client that has had a receipt, and sends the same bytes again, means a second payment, and must be told "already known".
// Any other send is to get its hash. Most have cheaper proof of that, and only the rest are asked about here.
//
// A gateway calls Note before a receipt, or an answer that stands for one, can leave it. It calls NoteEnd with the log's end
// once it has started, and whenever else it has that. Whatever can't be known counts as given, so a second payment never passes for new.
package disclosure

import (
	"context"
	"math"
	"sync"
	"time"

	"weft.dev/weft/internal/gateway/canvass"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/limits"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/rpc"
)

const (
	// slots take 8 MiB. They cover five seconds of a log that grows by 100,000 in each.
	slots = 1 << 19
	// patience is for the other gateways' answers, which need no loop of theirs.
	patience = time.Second
	// unknown is the age of a receipt that may have been given at any time.
	unknown time.Duration = math.MaxInt64
)

// A Record is when one gateway first gave the receipts of the log's last positions. It is safe for concurrent use.
type Record struct {
	started time.Time
	rounds  canvass.Rounds[question]
	others  canvass.Others[protocol.DisclosuresRequest, protocol.DisclosuresReply]

	mu sync.Mutex
	// given has the highest position that has been noted of those that share each slot. So one that finds a lower there has not been given.
	given []disclosed
	// Up to floor, receipts may have been given by an earlier process, or by a gateway that the list of nodes no longer has.
	// It is the first end of the log that came with the list's latest revision, or Forever until one has come.
	floor  entry.Position
	roster uint64
}

type disclosed struct {
	position entry.Position
	at       time.Duration // since started
}

type question struct {
	position entry.Position
	at       time.Time
	done     func(wasUndisclosed bool)
}

// New returns the record of a gateway that has just started.
func New(n *peers.Network) *Record {
	r := &Record{started: time.Now(), given: make([]disclosed, slots), floor: entry.Forever}
	r.rounds.Run, r.rounds.Most = r.settle, limits.PieceBytes/16
	r.others.Network, r.others.Method, r.others.Patience = n, protocol.Disclosures, patience
	return r
}

// Serve answers the other gateways.
func (r *Record) Serve(s *rpc.Server) {
	protocol.Disclosures.Handle(s, func(_ context.Context, request *protocol.DisclosuresRequest) (*protocol.DisclosuresReply, error) {
		reply := &protocol.DisclosuresReply{Ages: make([]time.Duration, len(request.Positions))}
		for i, p := range request.Positions {
			reply.Ages[i] = r.age(p)
		}
		return reply, nil
	})
}

// Note takes the position of a receipt that a client is about to be given.
func (r *Record) Note(p entry.Position) {
	now := time.Since(r.started)
	r.mu.Lock()
	defer r.mu.Unlock()
	if slot := &r.given[p%slots]; slot.position < p {
		*slot = disclosed{p, now}
	}
}

// NoteEnd takes an answer of peers.Network.Latest.
func (r *Record) NoteEnd(head *protocol.Head) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.floor == entry.Forever || head.Roster > r.roster {
		r.floor, r.roster = head.Position, head.Roster
	}
}

// age is as in protocol.DisclosuresReply.
func (r *Record) age(p entry.Position) time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	switch slot := r.given[p%slots]; {
	case p <= r.floor, slot.position > p:
		return unknown
	case slot.position < p:
		return 0
	default:
		return max(time.Since(r.started)-slot.at, 1)
	}
}

// Ask calls done with true only if no gateway had given a position's receipt by a time that has passed. It does not wait, and done must not block.
func (r *Record) Ask(p entry.Position, at time.Time, done func(wasUndisclosed bool)) {
	if q := (question{p, at, done}); r.isUndisclosedHere(&q) {
		r.rounds.Add(q)
	} else {
		done(false)
	}
}

func (r *Record) isUndisclosedHere(q *question) bool {
	now := time.Now()
	return q.precedes(now, r.age(q.position))
}

// precedes reports whether the question's time is before a disclosure whose age was taken no sooner than askedAt. So no two clocks are compared.
func (q *question) precedes(askedAt time.Time, age time.Duration) bool {
	return age == 0 || age < askedAt.Sub(q.at)
}

func (r *Record) settle(round []question) {
	request := new(protocol.DisclosuresRequest)
	for _, q := range round {
		request.Positions = append(request.Positions, q.position)
	}
	var (
		replies []canvass.Answer[protocol.DisclosuresReply]
		askedAt time.Time
		isAll   bool
	)
	if head, err := r.others.Network.Latest(context.Background()); err == nil { // which brings the list of gateways up to date
		r.NoteEnd(head)
		askedAt = time.Now()
		replies, isAll = r.others.Ask(request)
	}
	for i, q := range round {
		wasUndisclosed := isAll && r.isUndisclosedHere(&q)
		for _, answer := range replies {
			ages := answer.Reply.Ages
			wasUndisclosed = wasUndisclosed && len(ages) == len(round) && q.precedes(askedAt, ages[i])
		}
		q.done(wasUndisclosed)
	}
}
