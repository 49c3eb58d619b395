package relay

import (
	"context"
	"slices"
	"sort"
	"time"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/limits"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/rpc"
)

const (
	// longPoll is how long a request waits for news.
	longPoll = time.Second
	// Blocks advance ten times a second, so a log that stands still for this
	// long is cut off, and its hosts are better off with another relay.
	stallTime     = 400 * time.Millisecond
	sweepInterval = 100 * time.Millisecond
	maxGroupPolls = 1024
	// settledWait is how long settlements wait for an entry of their group to travel with.
	settledWait = 12 * time.Millisecond
)

// A poll is a Follow that has not been answered.
type poll struct {
	*protocol.FollowRequest
	since time.Time
	reply func(*protocol.FollowReply, error)
	// shown is the caller's proof, until the log is known to have that batch. No entry may be given before.
	shown protocol.Proof
	// old answers it from the archive.
	old func(*poll)

	answer  *protocol.FollowReply
	failure error
}

// polls are filed so that a batch touches only those that it may concern.
type polls struct {
	idle  map[entry.Group][]*poll // waiting for an entry of their group
	woken []*poll                 // to be looked at when the log has grown; those with a Need or Unsettled stay here
}

func (ps *polls) wake(g entry.Group) {
	if idle := ps.idle[g]; len(idle) > 0 {
		ps.woken, ps.idle[g] = append(ps.woken, idle...), idle[:0]
		clear(idle)
	}
}

func (ps *polls) wakeAll() {
	for g := range ps.idle {
		ps.wake(g)
	}
}

// follow answers the poll now or later. It does not block.
func (m *recent) follow(p *poll) {
	m.mu.Lock()
	if p.Durable != 0 || p.FromGenesis {
		m.reports.note(p.Group, p.Durable, m.head.Block)
	}
	decided := m.decide(p, p.since)
	m.mu.Unlock()
	if decided {
		p.finish()
	}
}

// decide either settles how the poll is to be answered, or files it.
func (m *recent) decide(p *poll, now time.Time) bool {
	list, last, waited := m.groups[p.Group], m.head.Position, now.Sub(p.since)
	list = list[sort.Search(len(list), func(i int) bool { return list[i].Position > p.After }):]
	switch m.checkShown(p); {
	case m.closed:
		p.failure = rpc.Errorf(rpc.NotReady, "the relay has stopped")
	case p.failure != nil:
	case p.shown.Seq > m.head.Seq && (waited >= stallTime || waited >= sweepInterval && now.Sub(m.grewAt) >= stallTime):
		p.failure = rpc.Errorf(rpc.NotReady, "the relay is held up at batch %d, and the caller has seen batch %d", m.head.Seq, p.shown.Seq)
	case p.shown.Seq > m.head.Seq:
		m.polls.woken = append(m.polls.woken, p)
		return false
	case p.shown.Seq > 0, p.After < m.before:
	case len(list) > 0:
		p.answer = &protocol.FollowReply{Entries: firstPage(list, (*entry.Entry).Size), Watermark: last}
		if n := len(p.answer.Entries); n < len(list) {
			p.answer.Watermark = list[n].Position - 1
		}
	case p.Need != 0 && p.Need <= last,
		waited >= settledWait && m.settlesAny(p.Unsettled):
		p.answer = &protocol.FollowReply{Watermark: max(p.After, last)}
	case waited >= sweepInterval && (now.Sub(m.grewAt) >= stallTime || len(m.ahead.list) > 0),
		waited >= stallTime && p.After > last:
		p.failure = rpc.Errorf(rpc.NotReady, "the relay is held up at position %d", last)
	case waited >= longPoll || len(m.polls.idle[p.Group]) >= maxGroupPolls:
		p.answer = &protocol.FollowReply{Watermark: max(p.After, last)}
	case p.Need != 0 || len(p.Unsettled) > 0:
		m.polls.woken = append(m.polls.woken, p)
		return false
	default:
		m.polls.idle[p.Group] = append(m.polls.idle[p.Group], p)
		return false
	}
	if p.answer != nil {
		m.complete(p.answer, p.FollowRequest)
	}
	return true
}

func (m *recent) settlesAny(positions []entry.Position) bool {
	return slices.ContainsFunc(positions, func(p entry.Position) bool { return m.settled[p] != nil })
}

// complete adds what a reply says of the log's end, and the settlements that are in memory. The lock is held.
func (m *recent) complete(reply *protocol.FollowReply, request *protocol.FollowRequest) {
	reply.Sealed = m.sealed.live().position
	reply.Reached = m.head.Proof()
	reply.Last, reply.Placements = m.head.Position, m.placements[min(max(request.Placements, 0), len(m.placements)):]
	size := 0
	for _, p := range slices.Concat(request.Unsettled, request.Uncompared) {
		if note := m.settled[p]; note != nil && size < limits.PageBytes { // the host asks again for the rest
			reply.Settled, size = append(reply.Settled, forHost(note)), size+note.Msgsize()
		}
	}
	for _, e := range reply.Entries {
		if note := m.settled[e.Position]; note != nil {
			reply.Settled = append(reply.Settled, forHost(note))
		} else if e.Groups[0] == request.Group {
			reply.Known = m.appendKnown(reply.Known, e)
		}
	}
}

// appendKnown adds what the log tells of an entry's inputs from other groups. Its lead
// then has to ask only for the very newest, however old its witnesses are.
func (m *recent) appendKnown(known []*entry.Outcome, e *entry.Entry) []*entry.Outcome {
	lead := e.Groups[0]
	if e.Previous != 0 && e.PreviousGroup != lead {
		if note := m.settled[e.Previous]; note != nil {
			known = append(known, &entry.Outcome{Position: note.Position, Verdict: note.Verdict})
		}
	}
	for i := range e.Claims {
		c := &e.Claims[i]
		if c.Writer == 0 || c.Group == lead || c.Lead == lead {
			continue
		}
		if note, writer := m.settled[c.Writer], m.at(c.Writer); note != nil && writer != nil {
			if value, ok := writer.Output(note.Outputs, &c.Key); ok {
				known = append(known, &entry.Outcome{Position: note.Position, Verdict: note.Verdict, Changes: []entry.Change{{Key: c.Key, After: value}}})
			}
		}
	}
	return known
}

func (p *poll) finish() {
	if p.answer == nil && p.failure == nil {
		go p.old(p)
	} else {
		p.reply(p.answer, p.failure)
	}
}

// deliver answers polls as the log grows, so that whoever appends need not.
func (m *recent) deliver(ctx context.Context) {
	sweep := time.NewTicker(sweepInterval)
	defer sweep.Stop()
	var due []*poll
	for closed := false; !closed; {
		all := true
		select {
		case <-m.grew:
			all = false
		case <-sweep.C:
		case <-ctx.Done():
			closed = true
		}
		m.mu.Lock()
		if m.closed = closed; closed {
			m.announce()
		}
		if all {
			m.polls.wakeAll()
		}
		now := time.Now()
		due, m.polls.woken = m.polls.woken, due[:0]
		due = slices.DeleteFunc(due, func(p *poll) bool { return !m.decide(p, now) })
		m.mu.Unlock()
		for _, p := range due {
			p.finish()
		}
		clear(due)
	}
}
