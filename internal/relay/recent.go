package relay

import (
	"context"
	"slices"
	"sort"
	"sync"
	"time"

	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/limits"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/rpc"
	"weft.dev/weft/internal/relay/logstore"
)

const (
	// windowBytes of written batches stay in memory: a little over a second at full load.
	windowBytes   = 48 << 20
	windowBatches = 2048
	// Appending waits while more than backlogBytes are unwritten.
	backlogBytes = 256 << 20
	hurryBytes   = 8 << 20
	// aheadBytes of batches may wait for a gap before them to be filled.
	aheadBytes = 32 << 20
)

// recent is the end of the log, in memory: all that is unwritten, and a little more.
type recent struct {
	mu         sync.Mutex
	head       protocol.Head
	grewAt     time.Time
	placements []entry.Placement                    // all of the log's
	batches    queue                                // consecutive, up to the head
	before     entry.Position                       // the last position that is not in memory
	groups     map[entry.Group][]*entry.Entry       // the entries of batches
	settled    map[entry.Position]*entry.Settlement // the settlements of batches
	written    uint64                               // the archive's Seq
	backlog    int                                  // unwritten bytes
	ahead      queue                                // consecutive, after a gap
	lost       uint64                               // the log is known to reach this Seq: an earlier archive did, or a snapshot does
	sealed     seal
	closed     bool
	changed    chan struct{} // if not nil, closed when the head or written moves
	polls      polls
	reports    reports

	// These are called with the lock held: one before a head is shown to anybody, the other with a batch that does not continue the log.
	followRules func(compat.Version)
	reject      func(error)
	// reached is called like followRules.
	reached func(protocol.Proof)

	hurry chan struct{} // asks for a write
	gap   chan struct{} // asks for the batches before ahead
	grew  chan struct{} // asks for polls to be answered
}

// A queue is a list of batches that knows its size.
type queue struct {
	list  []*entry.Batch
	bytes int
}

func (q *queue) push(b *entry.Batch) int {
	size := logstore.BatchSize(b)
	q.list, q.bytes = append(q.list, b), q.bytes+size
	return size
}

func (q *queue) pop() *entry.Batch {
	b := q.list[0]
	q.list[0] = nil
	q.list, q.bytes = q.list[1:], q.bytes-logstore.BatchSize(b)
	return b
}

func newRecent() *recent {
	signal := func() chan struct{} { return make(chan struct{}, 1) }
	return &recent{
		hurry: signal(), gap: signal(), grew: signal(), reports: reports{}, polls: polls{idle: map[entry.Group][]*poll{}},
		followRules: func(compat.Version) {}, reached: func(protocol.Proof) {}, reject: func(err error) { panic(err) },
	}
}

// restart goes on from a new archive's head, with those batches in memory that continue it.
func (m *recent) restart(head protocol.Head, placements []entry.Placement) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.followRules(head.Rules)
	earlier := m.batches.list
	m.reached(head.Proof())
	m.lost = max(m.lost, m.head.Seq)
	m.head, m.before, m.written, m.backlog, m.grewAt = head, head.Position, head.Seq, 0, time.Now()
	m.batches, m.groups, m.placements = queue{}, map[entry.Group][]*entry.Entry{}, slices.Clip(placements)
	m.settled = map[entry.Position]*entry.Settlement{}
	m.polls.wakeAll()
	for _, b := range earlier {
		if b.Seq == m.head.Seq+1 {
			m.grow(b)
		}
	}
	m.closeGap()
	m.announce()
	offer(m.grew, struct{}{})
}

// expect has the batches up to a Seq fetched, even if no later one comes.
func (m *recent) expect(seq uint64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.lost = max(m.lost, seq)
	offer(m.gap, struct{}{})
}

func (m *recent) end() protocol.Head {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.head
}

// append waits for room, and then adds the batch.
func (m *recent) append(b *entry.Batch) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.await(context.Background(), m.hasRoom)
	m.add(b)
}

// extend is append for batches that can be fetched again if the context ends.
func (m *recent) extend(ctx context.Context, batches []*entry.Batch) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.await(ctx, m.hasRoom) {
		for _, b := range batches {
			if b.Seq == m.head.Seq+1 {
				m.add(b)
			}
		}
	}
}

func (m *recent) hasRoom() bool { return m.backlog <= backlogBytes || m.closed }

func (m *recent) add(b *entry.Batch) {
	switch {
	case m.closed || b.Seq <= m.head.Seq:
	case b.Seq == m.head.Seq+1:
		m.grow(b)
		m.closeGap()
		m.grewAt = time.Now()
		m.announce()
		offer(m.grew, struct{}{})
	default:
		m.hold(b)
	}
}

func (m *recent) grow(b *entry.Batch) {
	if err := m.head.CheckNext(b); err != nil {
		m.reject(err)
		return
	}
	m.followRules(b.Rules)
	m.reached(protocol.ProofOf(b))
	m.head = logstore.Advance(m.head, b)
	if m.backlog += m.batches.push(b); m.backlog > hurryBytes {
		offer(m.hurry, struct{}{})
	}
	for _, e := range b.Entries {
		for _, g := range e.Groups {
			m.groups[g] = append(m.groups[g], e)
			m.polls.wake(g)
		}
		if p, ok := e.Placement(); ok {
			m.placements = append(m.placements, p)
		}
	}
	for i := range b.Settled {
		m.settled[b.Settled[i].Position] = &b.Settled[i]
	}
}

// hold keeps the newest of the batches that cannot be added yet.
func (m *recent) hold(b *entry.Batch) {
	if n := len(m.ahead.list); n > 0 && b.Seq != m.ahead.list[n-1].Seq+1 {
		if b.Seq <= m.ahead.list[n-1].Seq {
			return
		}
		m.ahead = queue{}
	}
	for m.ahead.bytes > aheadBytes {
		m.ahead.pop()
	}
	m.ahead.push(b)
	offer(m.gap, struct{}{})
}

func (m *recent) closeGap() {
	for len(m.ahead.list) > 0 && m.ahead.list[0].Seq <= m.head.Seq+1 {
		if b := m.ahead.pop(); b.Seq > m.head.Seq {
			m.grow(b)
		}
	}
}

func (m *recent) hasGap() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return len(m.ahead.list) > 0 || m.head.Seq < m.lost
}

func (m *recent) unwritten() []*entry.Batch {
	m.mu.Lock()
	defer m.mu.Unlock()
	return slices.Clone(m.batches.list[len(m.batches.list)-int(m.head.Seq-m.written):])
}

// wrote notes that the archive has the batches, and lets go of older ones.
func (m *recent) wrote(batches []*entry.Batch) {
	size := 0
	for _, b := range batches {
		size += logstore.BatchSize(b)
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.written, m.backlog = batches[len(batches)-1].Seq, m.backlog-size
	for (m.batches.bytes-m.backlog > windowBytes || len(m.batches.list) > windowBatches) && m.batches.list[0].Seq <= m.written {
		b := m.batches.pop()
		m.before = b.Last
		for i := range b.Settled {
			delete(m.settled, b.Settled[i].Position)
		}
		for _, e := range b.Entries {
			for _, g := range e.Groups {
				list := m.groups[g]
				list[0], m.groups[g] = nil, list[1:]
			}
		}
	}
	m.announce()
}

func (m *recent) announce() {
	if m.changed != nil {
		close(m.changed)
		m.changed = nil
	}
}

// await is called with the lock held, and lets go of it until the condition holds or the context ends.
func (m *recent) await(ctx context.Context, holds func() bool) bool {
	for !holds() {
		if ctx.Err() != nil {
			return false
		}
		if m.changed == nil {
			m.changed = make(chan struct{})
		}
		changed := m.changed
		m.mu.Unlock()
		select {
		case <-changed:
		case <-ctx.Done():
		}
		m.mu.Lock()
	}
	return true
}

// reach waits until the log is long enough and, if onDisk, until the archive has all of it.
func (m *recent) reach(ctx context.Context, enough func(*protocol.Head) bool, onDisk bool) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if !m.await(ctx, func() bool { return enough(&m.head) }) {
		return rpc.Errorf(rpc.NotReady, "the relay's log ends at batch %d, position %d, in block %d", m.head.Seq, m.head.Position, m.head.Block)
	}
	if seq := m.head.Seq; onDisk && m.written < seq {
		offer(m.hurry, struct{}{})
		if !m.await(ctx, func() bool { return m.written >= seq }) {
			return rpc.Errorf(rpc.NotReady, "the relay's disk is behind")
		}
	}
	return nil
}

// after returns a page of the batches after a Seq; ok is false if they have left memory.
func (m *recent) after(seq uint64) (page []*entry.Batch, ok bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if seq >= m.head.Seq {
		return nil, true
	}
	if m.head.Seq-seq > uint64(len(m.batches.list)) {
		return nil, false
	}
	return firstPage(m.batches.list[len(m.batches.list)-int(m.head.Seq-seq):], logstore.BatchSize), true
}

// entry returns nil unless the position is in memory.
func (m *recent) entry(p entry.Position) *entry.Entry {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.at(p)
}

func (m *recent) at(p entry.Position) *entry.Entry {
	if p <= m.before || p > m.head.Position {
		return nil
	}
	list := m.batches.list
	b := list[sort.Search(len(list), func(i int) bool { return list[i].Last >= p })]
	return b.Entries[len(b.Entries)-1-int(b.Last-p)]
}

// lastEntries answers protocol.LastEntries.
func (m *recent) lastEntries(after, last entry.Position) *protocol.LastEntriesReply {
	m.mu.Lock()
	defer m.mu.Unlock()
	if after < m.before || last > m.head.Position { // the latter only just after a restart
		return &protocol.LastEntriesReply{TooOld: true}
	}
	reply := new(protocol.LastEntriesReply)
	for g, entries := range m.groups {
		n := sort.Search(len(entries), func(i int) bool { return entries[i].Position > last })
		if n > 0 && entries[n-1].Position > after {
			reply.Entries = append(reply.Entries, protocol.LastEntry{Group: g, Position: entries[n-1].Position})
		}
	}
	return reply
}

// settlement returns nil unless it is in memory.
func (m *recent) settlement(p entry.Position) *entry.Settlement {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.settled[p]
}

// firstPage copies the start of a list.
func firstPage[T any](list []T, sizeOf func(T) int) []T {
	n := 0
	for size := 0; n < len(list) && size < limits.PageBytes; n++ {
		size += sizeOf(list[n])
	}
	return slices.Clone(list[:n])
}
