package runner

import (
	"encoding/binary"
	"slices"
	"sort"
	"time"

	"weft.dev/weft/internal/host/compare"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/limits"
	"weft.dev/weft/internal/model/packing"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/step"
)

const (
	// A result waits so long for its settlement. Then the other replicas are left to run the entry.
	settlementOverdue = 1500 * time.Millisecond
	// A replica that is further behind than these runs the entries itself.
	keptFor   = 3 * time.Second
	keptBytes = 32 << 20
	// stretchBytes is where a stretch ends, before compression.
	stretchBytes = 256 << 10
)

// A stretch is a list of items, each of which is a position, one of these, and what that says.
const (
	doubtedItem byte = iota // nothing
	firstItem               // the lineage before the result, and the result
	nextItem                // the result, which directly follows that of the item before
)

// An Outbox holds a replica's recent results, and gives out only those that a settlement has confirmed. So all
// that another replica stores without a run has come from two computations: the finisher's and a host's.
//
// Its driver calls Add or Pass with all that goes to the store, and then Judge with what the comparison of each result finds.
// It calls Forget now and then. An Outbox is not safe for concurrent use.
type Outbox struct {
	lineage protocol.Lineage // of all that was added
	added   entry.Position

	sealed step.FIFO[stretch]
	open   step.FIFO[item] // all that were added after those
	bytes  int             // of both
	plain  []byte          // scratch space
	packed []byte
}

type item struct {
	position entry.Position
	before   protocol.Lineage
	encoded  []byte
	finding  compare.Finding
	addedAt  time.Duration
}

type stretch struct {
	protocol.Stretch
	last       entry.Position
	plainBytes int
	addedAt    time.Duration
}

// NewOutbox returns that of a host whose store has reached a position.
func NewOutbox(stored entry.Position, lineage protocol.Lineage) *Outbox {
	return &Outbox{added: stored, lineage: lineage}
}

// Add takes the group's next outcome, what Share has made of it, and what is known of it so far.
func (o *Outbox) Add(now time.Duration, outcome *entry.Outcome, shared []byte, finding compare.Finding) {
	if outcome.Position <= o.added || shared == nil {
		panic("runner: a result is out of order, or not encoded")
	}
	o.open.Push(item{outcome.Position, o.lineage, shared, finding, now})
	o.added, o.lineage, o.bytes = outcome.Position, o.lineage.With(outcome), o.bytes+len(shared)
	for o.bytes > keptBytes {
		o.dropOldest()
	}
}

// Pass is called in place of Add for a result that has come from another runner.
func (o *Outbox) Pass(outcome *entry.Outcome) {
	if items := o.open.All(); len(items) > 0 && items[len(items)-1].encoded != nil { // so that the next result does not seem to follow that one
		o.open.Push(item{position: outcome.Position, finding: compare.Unconfirmed, addedAt: items[len(items)-1].addedAt})
	}
	o.lineage = o.lineage.With(outcome)
}

// Advance notes that the group has no further result up to a position.
func (o *Outbox) Advance(through entry.Position) { o.added = max(o.added, through) }

// Judge takes the result of comparing a result with its settlement.
func (o *Outbox) Judge(p entry.Position, finding compare.Finding) {
	items := o.open.All()
	if i := sort.Search(len(items), func(i int) bool { return items[i].position >= p }); i < len(items) && items[i].position == p {
		items[i].finding = finding
	}
}

// Page returns the stretches with results after a position, and how far they go. They stop before a result that still waits for its settlement.
func (o *Outbox) Page(now time.Duration, after entry.Position) (page []protocol.Stretch, through entry.Position) {
	for o.canSeal(now) {
		o.seal(now)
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
	if o.open.Len() > 0 {
		return page, o.open.Peek().position - 1
	}
	return page, o.added
}

func (o *Outbox) canSeal(now time.Duration) bool {
	return o.open.Len() > 0 && (o.open.Peek().finding != compare.Awaited || now-o.open.Peek().addedAt >= settlementOverdue)
}

// seal makes a stretch of the first items. That waits until somebody asks, so it costs only a runner anything.
func (o *Outbox) seal(now time.Duration) {
	var s stretch
	plain, follows := o.plain[:0], false
	for len(plain) < stretchBytes && o.canSeal(now) {
		it := o.popOpen()
		s.last, s.addedAt = it.position, it.addedAt
		head := binary.AppendUvarint(plain, uint64(it.position))
		switch {
		case it.finding == compare.Differs:
			plain = append(head, doubtedItem)
		case it.finding != compare.Confirmed:
		case follows:
			plain = packing.AppendBytes(append(head, nextItem), it.encoded)
		default:
			plain = packing.AppendBytes(binary.LittleEndian.AppendUint64(append(head, firstItem), uint64(it.before)), it.encoded)
		}
		follows = it.finding == compare.Confirmed
	}
	if o.plain = plain; len(plain) > 0 {
		o.packed = packing.Compress(o.packed[:0], plain)
		s.Data, s.plainBytes = slices.Clone(o.packed), len(plain)
		o.bytes += len(s.Data)
		o.sealed.Push(s)
	}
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
