package share

import (
	"context"

	"weft.dev/weft/internal/model/entry"
)

// An account is one client's way to a pool.
type account struct {
	pool   *Pool
	client string
}

type accountKey struct{}

// WithMemory returns a context whose calls keep what they need while they wait in a client's share of a pool.
func WithMemory(ctx context.Context, pool *Pool, client string) context.Context {
	return context.WithValue(ctx, accountKey{}, account{pool, client})
}

// Hold counts memory that a call can't do without, until release. Whatever keeps more than a few
// kilobytes while it waits calls this, or Reserve, before the wait: gas is free, so a small request can make megabytes.
func Hold(ctx context.Context, bytes int) (release func(), _ error) {
	release, ok := hold(ctx, bytes, (*Pool).Take)
	if !ok {
		return nil, LimitError{}
	}
	return release, nil
}

// HoldUntilDone is Hold until the context ends, as that of a call does when it has its answer.
func HoldUntilDone(ctx context.Context, bytes int) error {
	release, err := Hold(ctx, bytes)
	if err == nil && bytes > smallReplyBytes {
		context.AfterFunc(ctx, release)
	}
	return err
}

// HoldSpare is Hold for memory that only saves time. It leaves the client room for what it can't do without.
func HoldSpare(ctx context.Context, bytes int) (release func(), ok bool) {
	return hold(ctx, bytes, (*Pool).takeSpare)
}

func hold(ctx context.Context, bytes int, take func(*Pool, string, int) bool) (release func(), ok bool) {
	if bytes <= smallReplyBytes { // the limit on calls in flight bounds that
		return func() {}, true
	}
	a, counted := ctx.Value(accountKey{}).(account)
	if !counted {
		return func() {}, true
	}
	if !take(a.pool, a.client, bytes) {
		return nil, false
	}
	return func() { a.pool.Return(a.client, bytes) }, true
}

// takeSpare is Take, if the client then holds at most half as much as is free.
func (p *Pool) takeSpare(client string, n int) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if 2*(p.held[client]+n) > p.free-n {
		return false
	}
	p.add(client, n)
	return true
}

// HasSpare reports whether a client holds at most half as much as is free, or else no more than own.
func (p *Pool) HasSpare(client string, own int) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.held[client] <= max(p.free/2, own)
}

type handOverKey struct{}

// WithHandOver returns the context for a call whose request is counted until HandOver calls done.
func WithHandOver(ctx context.Context, done func()) context.Context {
	return context.WithValue(ctx, handOverKey{}, done)
}

// HandOver says that whatever a call keeps of its request is now counted elsewhere. It does not block.
func HandOver(ctx context.Context) {
	if done, ok := ctx.Value(handOverKey{}).(func()); ok {
		done()
	}
}

type missedKey struct{}

// WithMissed returns the context for a send that has tell called if its outcome comes when no call waits for it, as to charge for that.
func WithMissed(ctx context.Context, tell func(*entry.Outcome)) context.Context {
	return context.WithValue(ctx, missedKey{}, tell)
}

// Missed returns what WithMissed was given, or nil.
func Missed(ctx context.Context) func(*entry.Outcome) {
	tell, _ := ctx.Value(missedKey{}).(func(*entry.Outcome))
	return tell
}
