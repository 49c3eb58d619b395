package relay

import (
	"context"
	"slices"
	"sync"
	"time"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/limits"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/rpc"
	"weft.dev/weft/internal/platform/workers"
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
	// The replies to one batch are divided among goroutines, which each get about this many replies and entries.
	sendersShare = 64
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

	// With the lock held, decide sets these. Without it, finish makes the answer's Part and Known of them.
	answer  *protocol.FollowReply
	entries []member
	notes   []entry.PackedSettlement
	led     []member // the unsettled entries that the group leads, if Known is wanted
	failure error
}

// polls are filed so that a batch touches only those that it may concern.
type polls struct {
	idle  [][]*poll // by group: waiting for an entry of that group, or for its settlement
	woken []*poll   // to be looked at when the log has grown; those that wait for a Need or for settledWait stay here
}

func (ps *polls) idleOf(g entry.Group) []*poll {
	if int(g) >= len(ps.idle) {
		ps.idle = append(ps.idle, make([][]*poll, int(g)+1-len(ps.idle))...)
	}
	return ps.idle[g]
}

func (ps *polls) wake(g entry.Group) {
	if idle := ps.idleOf(g); len(idle) > 0 {
		ps.woken, ps.idle[g] = append(ps.woken, idle...), idle[:0]
		clear(idle)
	}
}

// wakeFor wakes the polls that a settlement may concern.
func (ps *polls) wakeFor(note entry.PackedSettlement) {
	namesGroups := false
	for g := range note.Groups() {
		namesGroups = true
		ps.wake(g)
	}
	if !namesGroups { // as under rules 1
		ps.wakeAll()
	}
}

func (ps *polls) wakeAll() {
	for g := range ps.idle {
		ps.wake(entry.Group(g))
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
		m.finish(p)
	}
}

// decide either settles how the poll is to be answered, or files it.
func (m *recent) decide(p *poll, now time.Time) bool {
	share, last, waited := m.share(p.Group), m.head.Position, now.Sub(p.since)
	list, watermark := pageFor(p.After, share, last)
	hasNotes := len(list) == 0 && m.settlesAny(p.Unsettled)
	switch m.checkShown(p); {
	case m.closed:
		p.failure = rpc.Errorf(rpc.NotReady, "the relay has stopped")
	case p.failure != nil:
	case p.shown.Seq > m.head.Seq && (waited >= stallTime || waited >= sweepInterval && now.Sub(m.grewAt) >= stallTime):
		p.failure = rpc.Errorf(rpc.NotReady, "the relay is held up at batch %d, and the caller has seen batch %d", m.head.Seq, p.shown.Seq)
	case p.shown.Seq > m.head.Seq:
		m.polls.woken = append(m.polls.woken, p)
		return false
	case p.shown.Seq > 0, p.After < max(m.start, share.dropped):
	case len(list) > 0:
		p.answer, p.entries = &protocol.FollowReply{Watermark: watermark}, list
	case p.Need != 0 && p.Need <= last,
		waited >= settledWait && hasNotes:
		p.answer = &protocol.FollowReply{Watermark: watermark}
	case waited >= sweepInterval && (now.Sub(m.grewAt) >= stallTime || len(m.ahead.list) > 0),
		waited >= stallTime && p.After > last:
		p.failure = rpc.Errorf(rpc.NotReady, "the relay is held up at position %d", last)
	case waited >= longPoll || len(m.polls.idleOf(p.Group)) >= maxGroupPolls:
		p.answer = &protocol.FollowReply{Watermark: watermark}
	case p.Need != 0 || hasNotes:
		m.polls.woken = append(m.polls.woken, p)
		return false
	default:
		m.polls.idle[p.Group] = append(m.polls.idle[p.Group], p)
		return false
	}
	if p.answer != nil {
		m.describeEnd(p.answer, p.FollowRequest)
		m.gatherNotes(p)
	}
	return true
}

// pageFor returns a page of a group's entries after a position, and the position that the page covers.
func pageFor(after entry.Position, s *share, last entry.Position) (page []member, watermark entry.Position) {
	list, size := s.after(after), 0
	for i, e := range list {
		if size >= limits.PageBytes {
			return slices.Clone(list[:i]), e.position - 1
		}
		size += int(e.size)
	}
	return slices.Clone(list), max(after, last)
}

func (m *recent) settlesAny(positions []entry.Position) bool {
	return slices.ContainsFunc(positions, func(p entry.Position) bool { return m.settled.at(p) != nil })
}

// describeEnd adds what a reply says of the log's end. The lock is held.
func (m *recent) describeEnd(reply *protocol.FollowReply, request *protocol.FollowRequest) {
	reply.Sealed = m.sealed.live().position
	reply.Reached, reply.Leader = m.head.Proof(), m.leader
	reply.Last, reply.Placements = m.head.Position, m.placements[min(max(request.Placements, 0), len(m.placements)):]
}

// wanted returns a page of the settlements that a request names, and that are in memory. The host asks again for the rest. The lock is held.
func (m *recent) wanted(request *protocol.FollowRequest) (notes []entry.PackedSettlement) {
	size := 0
	for _, p := range request.Unsettled {
		if note := m.settled.at(p); note != nil && size < limits.PageBytes {
			notes, size = append(notes, note), size+len(note)
		}
	}
	return notes
}

// gatherNotes finds the settlements for an answer. The lock is held.
func (m *recent) gatherNotes(p *poll) {
	p.notes = slices.Grow(m.wanted(p.FollowRequest), len(p.entries))
	for _, e := range p.entries {
		if note := m.settled.at(e.position); note != nil {
			p.notes = append(p.notes, note)
		} else if p.WantKnown && e.packed().Lead() == p.Group {
			p.led = append(p.led, e)
		}
	}
}

var parts = sync.Pool{New: func() any { return new(entry.Part) }}

func newPart() *entry.Part {
	part := parts.Get().(*entry.Part)
	part.Reset()
	return part
}

// finish sends what decide has chosen, or turns to the archive. The lock is not held.
func (m *recent) finish(p *poll) {
	switch {
	case p.failure != nil:
		p.reply(nil, p.failure)
	case p.answer != nil:
		p.answer.Part, p.answer.Known = p.cut(), m.known(p.led)
		p.reply(p.answer, nil)
	default:
		workers.Go(func() { p.old(p) })
	}
}

// cut copies the answer's entries and settlements out of their batches. A settlement's Writes covers its outputs, and a host needs no more.
func (p *poll) cut() entry.CompressedPart {
	part := newPart()
	defer parts.Put(part)
	for _, e := range p.entries {
		part.AddEntry(e.batch, int(e.index))
	}
	for _, note := range p.notes {
		part.AddSettlement(note, false)
	}
	return part.Compress()
}

// finishAll keeps only a small last share of the polls for this goroutine.
func (m *recent) finishAll(polls []*poll) {
	finish := func(polls []*poll) {
		for _, p := range polls {
			m.finish(p)
		}
	}
	first, work := 0, 0
	for i, p := range polls {
		if work += 1 + len(p.entries); work >= sendersShare {
			share := slices.Clone(polls[first : i+1])
			workers.Go(func() { finish(share) })
			first, work = i+1, 0
		}
	}
	finish(polls[first:])
}

// deliver answers polls as the log grows, so that whoever appends need not.
func (m *recent) deliver(ctx context.Context) {
	sweep := time.NewTicker(sweepInterval)
	defer sweep.Stop()
	var due []*poll
	for closed := false; !closed; {
		all, sweepDue := true, time.Time{}
		select {
		case <-m.grew:
			all = false
		case sweepDue = <-sweep.C:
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
		m.finishAll(due)
		clear(due)
		m.delivering.Add(int64(time.Since(now)))
		if !sweepDue.IsZero() {
			m.late.noteSweep(time.Since(sweepDue))
		}
	}
}
