package filters

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/wait"
)

const (
	leaseTime = protocol.LeaseBlocks * entry.BlockInterval
	// A reply is finished only within trustTime of asking for its lease, which leaves the rest for saying that it was written.
	trustTime = leaseTime * 3 / 5
	// It is also finished only within freshTime of a grant's arrival, so that a gateway which has been cut off since then gives nothing.
	freshTime = 20 * time.Millisecond
	renewTime = leaseTime / 5
	// settleWait is how long the end of a lease holds up its connection. After that it goes on in the background.
	settleWait = time.Second
	// busyBlocks is how long a poll waits for another whose lease lives. That may be waiting in a batch for this very poll.
	busyBlocks = 70
	// longestPause bounds the time between two looks at another poll's lease.
	longestPause = 100 * time.Millisecond
)

var (
	// ErrBusy means that another poll's reply is slow to be written, and what follows it can't be given yet.
	ErrBusy = errors.New("another poll of this filter is under way: try again")
	// ErrLapsed means that another poll may have been given the same events.
	ErrLapsed = errors.New("this gateway lost touch with the sequencers during the poll: try again")

	errOvertaken = errors.New("another poll has taken the lease")
)

// A Lease is one poll's right to give what lies after From, up to the end that it asked for. It is renewed until it is settled.
type Lease struct {
	From uint64

	registry     *Registry
	claim        protocol.CursorChange
	stopRenewing context.CancelFunc

	mu                 sync.Mutex
	askedAt, grantedAt time.Time // of the last grant
}

// Lease waits until no other poll has one on a filter that Find returned. It returns nil
// if other polls have given everything up to the end. Otherwise the caller must settle it.
func (r *Registry) Lease(ctx context.Context, f *protocol.InstalledFilter, to uint64) (*Lease, error) {
	l := &Lease{registry: r, claim: protocol.CursorChange{ID: f.ID, Given: f.Cursor, Lease: rand.Uint64() | 1, LeaseTo: to}}
	for {
		l.askedAt = time.Now()
		cursor, err := r.change(ctx, l.claim)
		switch {
		case err != nil:
			go r.insist(protocol.CursorChange{ID: f.ID, Release: l.claim.Lease}) // it may have been granted
			return nil, err
		case !cursor.Found:
			return nil, ErrNotFound
		case cursor.Given >= to:
			return nil, nil
		case cursor.Lease != l.claim.Lease:
			if err := r.awaitLease(ctx, cursor, &l.claim); err != nil {
				return nil, err
			}
		case time.Since(l.askedAt) < renewTime:
			var renewing context.Context
			renewing, l.stopRenewing = context.WithCancel(context.Background())
			l.From, l.grantedAt = cursor.Given, time.Now()
			go l.keepRenewing(renewing)
			return l, nil
		}
	}
}

// awaitLease waits until another poll's lease has ended or expired. In that case it has the claim break it.
func (r *Registry) awaitLease(ctx context.Context, held *protocol.FilterCursor, claim *protocol.CursorChange) (err error) {
	for now, pause := held, time.Millisecond; now.Lease == held.Lease; pause = min(2*pause, longestPause) {
		if now.Expired() {
			// Its gateway may have written the reply, and reached only the keepers with that news.
			if f := furthest(r.ask(r.keepersOf(claim.ID), &protocol.KeepFilterRequest{ID: claim.ID})); f != nil {
				claim.Given = max(claim.Given, f.Cursor)
			}
			claim.Break = held.Lease
			return nil
		}
		if now.LeasedAt > held.LeasedAt+busyBlocks {
			return ErrBusy
		}
		if !wait.For(ctx, pause) {
			return ctx.Err()
		}
		if now, err = r.read(ctx, claim.ID); err != nil {
			return err
		}
	}
	return nil
}

func (l *Lease) keepRenewing(ctx context.Context) {
	for wait.For(ctx, renewTime) && l.renew(ctx) != errOvertaken {
	}
}

func (l *Lease) renew(ctx context.Context) error {
	askedAt := time.Now()
	cursor, err := l.registry.change(ctx, l.claim)
	if err != nil {
		return err
	}
	// The lease may have been broken and granted again. It is then as good, unless something was given in between.
	if cursor.Lease != l.claim.Lease || cursor.Given != l.From {
		return errOvertaken
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.askedAt, l.grantedAt = askedAt, time.Now()
	return nil
}

// Check returns an error unless the reply may be finished now. It asks the sequencers, unless they have just answered.
func (l *Lease) Check() error {
	if _, granted := l.ages(); granted > freshTime {
		ctx, cancel := context.WithTimeout(context.Background(), trustTime)
		defer cancel()
		if l.renew(ctx) != nil {
			return ErrLapsed
		}
	}
	if asked, _ := l.ages(); asked > trustTime {
		return ErrLapsed
	}
	return nil
}

func (l *Lease) ages() (asked, granted time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return time.Since(l.askedAt), time.Since(l.grantedAt)
}

// Settle ends the lease. The cursor moves only if the reply has been written.
func (l *Lease) Settle(written bool) {
	r, change := l.registry, protocol.CursorChange{ID: l.claim.ID, Release: l.claim.Lease}
	if written {
		change.Given = l.claim.LeaseTo
		r.Pass(change.ID, change.Given)
	}
	l.stopRenewing()
	saved := make(chan struct{})
	go func() {
		defer close(saved)
		r.insist(change)
	}()
	select {
	case <-saved:
	case <-time.After(settleWait):
	}
}

// insist makes a change that nobody waits for, as soon as the sequencers can be reached.
func (r *Registry) insist(change protocol.CursorChange) {
	ctx, cancel := context.WithTimeout(context.Background(), life)
	defer cancel()
	_, _ = r.change(ctx, change) // the lease then expires
}

func (r *Registry) change(ctx context.Context, change protocol.CursorChange) (*protocol.FilterCursor, error) {
	cursor, _, err := peers.AskLeader(ctx, r.network, protocol.ChangeCursor, &change)
	return cursor, err
}

func (r *Registry) read(ctx context.Context, id string) (*protocol.FilterCursor, error) {
	cursor, _, err := peers.AskLeader(ctx, r.network, protocol.ReadCursor, &protocol.CursorRequest{ID: id})
	return cursor, err
}
