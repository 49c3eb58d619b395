package runner

import (
	"encoding/binary"
	"slices"
	"time"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/limits"
	"weft.dev/weft/internal/model/packing"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/step"
)

const (
	// A replica that is further behind than these runs the entries itself.
	keptFor   = 3 * time.Second
	keptBytes = 32 << 20
	// stretchBytes is where a stretch ends, before compression. It is a list of positions, each with its result.
	stretchBytes = 256 << 10
)

// An Outbox holds the results that a replica has lately run and stored, for the group's other replicas.
//
// Its driver calls Add and Advance with all that goes to the store, and Forget now and then. An Outbox is not safe for concurrent use.
type Outbox struct {
	added entry.Position

	sealed step.FIFO[stretch]
	open   step.FIFO[item] // all that were added after those
	bytes  int             // of both
	plain  []byte          // scratch space
	packed []byte
}

type item struct {
	position entry.Position
	encoded  []byte
	addedAt  time.Duration
}

type stretch struct {
	protocol.Stretch
	last       entry.Position
	plainBytes int
	addedAt    time.Duration
}

// NewOutbox returns that of a host whose store has reached a position.
func NewOutbox(stored entry.Position) *Outbox { return &Outbox{added: stored} }

// Add takes what Share has made of the next result that the host has run.
func (o *Outbox) Add(now time.Duration, p entry.Position, shared []byte) {
	if p <= o.added || shared == nil {
		panic("runner: a result is out of order, or not encoded")
	}
	o.open.Push(item{p, shared, now})
	o.added, o.bytes = p, o.bytes+len(shared)
	for o.bytes > keptBytes {
		o.dropOldest()
	}
}

// Advance notes that there is no further result to Add up to a position.
func (o *Outbox) Advance(through entry.Position) { o.added = max(o.added, through) }

// Page returns the stretches with results after a position, and how far they go.
func (o *Outbox) Page(after entry.Position) (page []protocol.Stretch, through entry.Position) {
	for o.open.Len() > 0 {
		o.seal()
	}
	size := 0
	for _, s := range o.sealed.All() {
		if s.last <= after {
			continue
		}
		if page, size = append(page, s.Stretch), size+s.plainBytes; size >= limits.PageBytes {
			return page, s.last
		}
	}
	return page, o.added
}

// seal makes a stretch of the first items. That waits until somebody asks, so it costs only a runner anything.
func (o *Outbox) seal() {
	var s stretch
	for o.plain = o.plain[:0]; len(o.plain) < stretchBytes && o.open.Len() > 0; {
		it := o.popOpen()
		s.last, s.addedAt = it.position, it.addedAt
		o.plain = packing.AppendBytes(binary.AppendUvarint(o.plain, uint64(it.position)), it.encoded)
	}
	o.packed = packing.Compress(o.packed[:0], o.plain)
	s.Data, s.plainBytes = slices.Clone(o.packed), len(o.plain)
	o.bytes += len(s.Data)
	o.sealed.Push(s)
}

// Forget drops what is old.
func (o *Outbox) Forget(now time.Duration) {
	for o.sealed.Len() > 0 && now-o.sealed.Peek().addedAt >= keptFor || o.open.Len() > 0 && now-o.open.Peek().addedAt >= keptFor {
		o.dropOldest()
	}
	if o.bytes == 0 { // an idle host gives its memory back
		o.sealed, o.open, o.plain, o.packed = step.FIFO[stretch]{}, step.FIFO[item]{}, nil, nil
	}
}

func (o *Outbox) dropOldest() {
	if o.sealed.Len() > 0 {
		o.bytes -= len(o.sealed.Pop().Data)
	} else {
		o.popOpen()
	}
}

func (o *Outbox) popOpen() item {
	it := o.open.Pop()
	o.bytes -= len(it.encoded)
	return it
}
