package relay

import (
	"context"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/limits"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/rpc"
	"weft.dev/weft/internal/platform/step"
	"weft.dev/weft/internal/relay/logstore"
)

const (
	// Written batches stay in memory for windowBlocks, as far as they fit in windowBytes. Only a
	// node that is behind reads the archive: every other comes back within a long poll and a rest.
	windowBlocks = uint64(2 * longPoll / entry.BlockInterval)
	windowBytes  = 384 << 20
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
	placements []entry.Placement      // all of the log's
	batches    queue                  // consecutive, up to the head
	before     entry.Position         // the last position that is not in memory
	start      entry.Position         // the last position that was never in memory
	groups     []share                // the entries of batches, by group
	joined     step.FIFO[entry.Group] // the group of each member, in the order of the log
	settled    notes
	written    uint64 // the archive's Seq
	backlog    int    // unwritten bytes
	ahead      queue  // consecutive, after a gap
	lost       uint64 // the log is known to reach this Seq: an earlier archive did, or a snapshot does
	sealed     seal
	leader     string // as in protocol.FollowReply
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

	delivering atomic.Int64 // for how long deliver has worked
	late       lateness
}

// A share is a group's part of the batches in memory.
type share struct {
	entries []member
	dropped entry.Position // its last entry that has left memory, or 0
}

// after returns the entries after a position.
func (s *share) after(p entry.Position) []member {
	return s.entries[sort.Search(len(s.entries), func(i int) bool { return s.entries[i].position > p }):]
}

// A member is an entry in its batch.
type member struct {
	batch    *entry.PackedBatch
	position entry.Position
	index    int32
	size     int32 // once decoded; set only in a share
}

func (e member) packed() entry.PackedEntry { return e.batch.Entries[e.index] }

func (e member) unpackInto(into *entry.Entry) error { return e.batch.EntryInto(int(e.index), into) }

// A queue is a list of batches that knows its size.
type queue struct {
	list  []*logstore.Batch
	bytes int
}

// memoryFactor allows for a batch's compressed form, and for its members.
const memoryFactor = 1.75

func sizeInMemory(b *logstore.Batch) int {
	return int(memoryFactor * float64(logstore.BatchSize(b.PackedBatch)))
}

func (q *queue) push(b *logstore.Batch) int {
	size := sizeInMemory(b)
	q.list, q.bytes = append(q.list, b), q.bytes+size
	return size
}

func (q *queue) pop() *logstore.Batch {
	b := q.list[0]
	q.list[0] = nil
	q.list, q.bytes = q.list[1:], q.bytes-sizeInMemory(b)
	return b
}

// share returns a group's. The lock is held.
func (m *recent) share(g entry.Group) *share {
	if int(g) >= len(m.groups) {
		m.groups = append(m.groups, make([]share, int(g)+1-len(m.groups))...)
	}
	return &m.groups[g]
}

func newRecent() *recent {
	signal := func() chan struct{} { return make(chan struct{}, 1) }
	return &recent{
		hurry: signal(), gap: signal(), grew: signal(), reports: reports{},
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
	m.start, m.batches, m.groups, m.placements = head.Position, queue{}, nil, slices.Clip(placements)
	m.joined, m.settled = step.FIFO[entry.Group]{}, notes{}
	m.polls.wakeAll()
	for _, b := range earlier {
		if b.Header.Seq == m.head.Seq+1 {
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
func (m *recent) append(b *logstore.Batch) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.await(context.Background(), m.hasRoom)
	m.add(b)
}

// extend is append for batches that can be fetched again if the context ends.
func (m *recent) extend(ctx context.Context, batches []*logstore.Batch) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.await(ctx, m.hasRoom) {
		for _, b := range batches {
			if b.Header.Seq == m.head.Seq+1 {
				m.add(b)
			}
		}
	}
}

func (m *recent) hasRoom() bool { return m.backlog <= backlogBytes || m.closed }

func (m *recent) add(b *logstore.Batch) {
	switch {
	case m.closed || b.Header.Seq <= m.head.Seq:
	case b.Header.Seq == m.head.Seq+1:
		m.grow(b)
		m.closeGap()
		m.grewAt = time.Now()
		m.announce()
		offer(m.grew, struct{}{})
	default:
		m.hold(b)
	}
}

func (m *recent) grow(b *logstore.Batch) {
	if err := m.head.CheckNext(&b.Header); err != nil {
		m.reject(err)
		return
	}
	m.followRules(b.Header.Rules)
	m.reached(protocol.ProofOf(&b.Header))
	m.head = logstore.Advance(m.head, b.PackedBatch)
	if m.backlog += m.batches.push(b); m.backlog > hurryBytes {
		offer(m.hurry, struct{}{})
	}
	first := b.Header.Last + 1 - entry.Position(len(b.Entries))
	for i, packed := range b.Entries {
		e := member{b.PackedBatch, first + entry.Position(i), int32(i), int32(packed.Size())}
		for g := range packed.Groups() {
			s := m.share(g)
			s.entries = append(s.entries, e)
			m.joined.Push(g)
			m.polls.wake(g)
		}
	}
	m.placements = slices.AppendSeq(m.placements, logstore.PlacementsOf(b.PackedBatch))
	for _, note := range b.Settled {
		m.settled.add(note)
		m.polls.wakeFor(note)
	}
}

// hold keeps the newest of the batches that cannot be added yet.
func (m *recent) hold(b *logstore.Batch) {
	if n := len(m.ahead.list); n > 0 && b.Header.Seq != m.ahead.list[n-1].Header.Seq+1 {
		if b.Header.Seq <= m.ahead.list[n-1].Header.Seq {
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
	for len(m.ahead.list) > 0 && m.ahead.list[0].Header.Seq <= m.head.Seq+1 {
		if b := m.ahead.pop(); b.Header.Seq > m.head.Seq {
			m.grow(b)
		}
	}
}

func (m *recent) hasGap() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return len(m.ahead.list) > 0 || m.head.Seq < m.lost
}

func (m *recent) unwritten() []*logstore.Batch {
	m.mu.Lock()
	defer m.mu.Unlock()
	return slices.Clone(m.batches.list[len(m.batches.list)-int(m.head.Seq-m.written):])
}

// wrote notes that the archive has the batches up to a Seq, and lets go of older ones.
func (m *recent) wrote(seq uint64) {
	m.mu.Lock()
	for list := m.batches.list; m.written < seq; m.written++ {
		m.backlog -= sizeInMemory(list[len(list)-int(m.head.Seq-m.written)])
	}
	m.announce()
	m.mu.Unlock()
	for m.dropOldest() {
	}
}

// dropOldest lets go of one batch, if one is outside the window. So the lock is never held for long.
func (m *recent) dropOldest() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	if len(m.batches.list) == 0 {
		return false
	}
	oldest := &m.batches.list[0].Header
	isOutside := oldest.Block+windowBlocks < m.head.Block || m.batches.bytes-m.backlog > windowBytes
	if !isOutside || oldest.Seq > m.written {
		return false
	}
	b := m.batches.pop()
	m.before = b.Header.Last
	m.settled.dropOldest(len(b.Settled))
	for m.joined.Len() > 0 && m.groups[m.joined.Peek()].entries[0].position <= m.before { // the batch's bytes have long left the cache
		s := &m.groups[m.joined.Pop()]
		s.dropped, s.entries[0] = s.entries[0].position, member{}
		s.entries = s.entries[1:]
	}
	return true
}

// bytesPerSecond is how fast the log has lately grown, before compression.
func (m *recent) bytesPerSecond() float64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	if len(m.batches.list) == 0 {
		return 0
	}
	blocks := m.head.Block + 1 - m.batches.list[0].Header.Block
	return float64(m.batches.bytes) / memoryFactor * float64(entry.BlocksPerSecond) / float64(blocks)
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
func (m *recent) after(seq uint64) (page []*logstore.Batch, ok bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if seq >= m.head.Seq {
		return nil, true
	}
	if m.head.Seq-seq > uint64(len(m.batches.list)) {
		return nil, false
	}
	return firstPage(m.batches.list[len(m.batches.list)-int(m.head.Seq-seq):], func(b *logstore.Batch) int { return len(b.Bytes()) }), true
}

// lookUp returns what is in memory of a position: its entry, which has no batch if it is not, and its settlement.
func (m *recent) lookUp(p entry.Position) (member, entry.PackedSettlement) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if p <= m.before || p > m.head.Position {
		return member{}, m.settled.at(p)
	}
	list := m.batches.list
	b := list[sort.Search(len(list), func(i int) bool { return list[i].Header.Last >= p })].PackedBatch
	i, _ := logstore.IndexOf(b, p)
	return member{batch: b, position: p, index: int32(i)}, m.settled.at(p)
}

// has reports whether the entry at a position is in memory.
func (m *recent) has(p entry.Position) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.before < p && p <= m.head.Position
}

// lastEntries answers protocol.LastEntries.
func (m *recent) lastEntries(after, last entry.Position) *protocol.LastEntriesReply {
	m.mu.Lock()
	defer m.mu.Unlock()
	if after < m.before || last > m.head.Position { // the latter only just after a restart
		return &protocol.LastEntriesReply{TooOld: true}
	}
	reply := new(protocol.LastEntriesReply)
	for g, s := range m.groups {
		if n := len(s.entries) - len(s.after(last)); n > 0 && s.entries[n-1].position > after {
			reply.Entries = append(reply.Entries, protocol.LastEntry{Group: entry.Group(g), Position: s.entries[n-1].position})
		}
	}
	return reply
}

// firstPage copies the start of a list.
func firstPage[T any](list []T, sizeOf func(T) int) []T {
	n := 0
	for size := 0; n < len(list) && size < limits.PageBytes; n++ {
		size += sizeOf(list[n])
	}
	return slices.Clone(list[:n])
}
