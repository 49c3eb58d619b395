package share

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"
)

// smallReplyBytes is what a request may always get back, however full the gateway is.
const smallReplyBytes = 4 << 10

// ReplyByteCost is about the time that it takes to build, encode and send one byte of a large reply.
const ReplyByteCost = 8 * time.Nanosecond

// A LimitError says that a reply does not fit.
type LimitError struct {
	// Bytes is the limit that it exceeds, or 0 if it might fit another time.
	Bytes int
}

func (e LimitError) Error() string {
	if e.Bytes == 0 {
		return "this gateway has no room for the reply: try again"
	}
	return fmt.Sprintf("response too large: at most %d bytes", e.Bytes)
}

// ErrorCode is that of EIP-1474 for a limit exceeded.
func (LimitError) ErrorCode() int { return -32005 }

// A Budget is the memory for the replies to one request. It is safe for concurrent use.
type Budget struct {
	Pool *Pool
	Work *Work // is charged for what Reserve is asked for; it may be nil
	// Encoders has the turns of AwaitEncoder; it may be nil.
	Encoders *Turns
	Client   string
	Bytes    int // the most for all its replies

	paged, optional atomic.Int64

	mu     sync.Mutex
	used   int
	closed bool
}

// Close gives everything back. Work that goes on for one of its replies finds no more room.
func (b *Budget) Close() {
	b.mu.Lock()
	defer b.mu.Unlock()
	_ = b.grow(-b.used) // shrinking never fails
	b.closed = true
}

// Covers reports whether most of a reply of that size is counted in the budget.
func (b *Budget) Covers(bytes int) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.used-smallReplyBytes >= bytes*7/8
}

func (b *Budget) grow(n int) error {
	switch more := max(b.used+n, smallReplyBytes) - max(b.used, smallReplyBytes); {
	case b.closed:
		return LimitError{}
	case b.used+n > b.Bytes:
		return LimitError{b.Bytes}
	case more > 0 && !b.Pool.Take(b.Client, more):
		return LimitError{}
	case more < 0:
		b.Pool.Return(b.Client, -more)
	}
	b.used += n
	return nil
}

// A Reply is one call's part of a budget. It is reserved by estimate while
// the reply is put together, and then set to the true size.
type Reply struct {
	Budget *Budget
	bytes  int
}

// Resize changes nothing if it fails. It can't fail to shrink.
func (r *Reply) Resize(bytes int) error {
	r.Budget.mu.Lock()
	defer r.Budget.mu.Unlock()
	return r.grow(bytes - r.bytes)
}

func (r *Reply) grow(n int) error {
	err := r.Budget.grow(n)
	if err == nil {
		r.bytes += n
	}
	return err
}

type replyKey struct{}

// WithReply returns the context for the work on a reply.
func WithReply(ctx context.Context, r *Reply) context.Context {
	return context.WithValue(ctx, replyKey{}, r)
}

// Paged returns a count that all the calls of the context's request share. Those that can leave part of their result for later keep to one bound with it.
func Paged(ctx context.Context) *atomic.Int64 {
	if r, ok := ctx.Value(replyKey{}).(*Reply); ok {
		return &r.Budget.paged
	}
	return new(atomic.Int64)
}

// Optional is like Paged, for what a result may leave out if it says so.
func Optional(ctx context.Context) *atomic.Int64 {
	if r, ok := ctx.Value(replyKey{}).(*Reply); ok {
		return &r.Budget.optional
	}
	return new(atomic.Int64)
}

// Reserve makes room for so many more bytes in the context's reply, if it has one: of its JSON, or of the state that it is made from.
// Whatever may be large calls it before it builds that, and stops at its error.
func Reserve(ctx context.Context, bytes int) error {
	r, ok := ctx.Value(replyKey{}).(*Reply)
	if !ok {
		return nil
	}
	if work := r.Budget.Work; work != nil { // even if there is no room, since the parts have usually been fetched
		work.Charge(r.Budget.Client, time.Duration(bytes)*ReplyByteCost)
	}
	r.Budget.mu.Lock()
	defer r.Budget.mu.Unlock()
	return r.grow(bytes)
}

// largeReplyBytes take some milliseconds to encode.
const largeReplyBytes = 1 << 20

// AwaitEncoder takes a turn, until the context ends, if its reply has reserved much. Package json makes three copies of a reply, of which one is counted.
// The caller waits for nothing afterwards.
func AwaitEncoder(ctx context.Context) error {
	r, ok := ctx.Value(replyKey{}).(*Reply)
	if !ok || r.Budget.Encoders == nil {
		return nil
	}
	r.Budget.mu.Lock()
	isLarge := r.bytes > largeReplyBytes
	r.Budget.mu.Unlock()
	if !isLarge {
		return nil
	}
	return r.Budget.Encoders.Take(ctx, r.Budget.Client)
}

// Unreserve gives back all that the context's reply has reserved, for a call that drops what it has built and begins again.
func Unreserve(ctx context.Context) {
	if r, ok := ctx.Value(replyKey{}).(*Reply); ok {
		_ = r.Resize(0) // shrinking never fails
	}
}
