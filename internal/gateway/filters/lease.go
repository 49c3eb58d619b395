package filters

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/wait"
)

const (
	leaseTime = protocol.LeaseBlocks * entry.BlockInterval
	// checkTime is how long a reply waits for the sequencers to confirm its lease. It outlasts a change of leader.
	checkTime = 3 * time.Second
	// Check takes a grant's word for freshTime.
	freshTime = 20 * time.Millisecond
	// knockTime is how long a silent gateway's port is given to refuse a connection.
	knockTime = 500 * time.Millisecond
	renewTime = leaseTime / 5
	// settleWait is how long the end of a lease holds up its connection. After that it goes on in the background.
	settleWait = time.Second
	// insistTime is how long it goes on.
	insistTime = 5 * time.Minute
	// busyBlocks is how long a poll waits for another whose lease lives. That may be waiting in a batch for this very poll,
	// and must still be in time for its client afterwards.
	busyBlocks = 50
	// longestPause bounds the time between two looks at another poll's lease.
	longestPause = 100 * time.Millisecond
)

var (
	// ErrBusy means that another poll's reply is slow to be written, and what follows it can't be given yet.
	ErrBusy = errors.New("another poll of this filter is under way: try again")
	// ErrLapsed means that another poll may have been given the same events.
	ErrLapsed = errors.New("this gateway lost touch with the sequencers during the poll: try again")

	errSilent    = errors.New("the gateway that was answering another poll of this filter is out of reach: try again")
	errOvertaken = errors.New("another poll has taken the lease")
)

// A Lease is one poll's right to give what lies after From, up to the end that it asked for. It is renewed until it is settled.
type Lease struct {
	From protocol.Watermark

	registry     *Registry
	claim        protocol.CursorChange
	stopRenewing context.CancelFunc

	mu        sync.Mutex
	grantedAt time.Time          // of the last grant
	first     protocol.Watermark // its reply has nothing before this
	settled   bool
	given     protocol.Watermark // if its reply was written
}

// Lease waits until no other poll has one on a filter that Find returned. It returns nil
// if other polls have given everything up to the end. Otherwise the caller must settle it.
func (r *Registry) Lease(ctx context.Context, f *Filter, to protocol.Watermark) (*Lease, error) {
	start, err := r.startNumber(ctx)
	if err != nil {
		return nil, err
	}
	l := &Lease{registry: r, claim: protocol.CursorChange{ID: f.ID, Given: f.Cursor, Lease: rand.Uint64() | 1, LeaseTo: to, Holder: r.self, HolderStart: start}}
	for {
		cursor, err := r.change(ctx, l.claim)
		switch {
		case err != nil:
			go r.insist(protocol.CursorChange{ID: f.ID, Release: l.claim.Lease}) // it may have been granted
			return nil, err
		case !cursor.Found:
			return nil, ErrNotFound
		case cursor.Given.Covers(to):
			return nil, nil
		case cursor.Lease != l.claim.Lease:
			if err := r.awaitLease(ctx, cursor, &l.claim); err != nil {
				return nil, err
			}
		default:
			var renewing context.Context
			renewing, l.stopRenewing = context.WithCancel(context.Background())
			l.From, l.first, l.grantedAt = cursor.Given, to, time.Now()
			r.leases.Store(l.claim.Lease, l)
			go l.keepRenewing(renewing)
			return l, nil
		}
	}
}

// awaitLease waits until another poll's lease has ended, or may be ended. In that case it has the claim end it.
func (r *Registry) awaitLease(ctx context.Context, held *protocol.FilterCursor, claim *protocol.CursorChange) (err error) {
	for now, pause := held, time.Millisecond; now.Lease == held.Lease; pause = min(2*pause, longestPause) {
		switch {
		case !now.Finishing && now.Expired():
			claim.Break = held.Lease
			return nil
		case now.Finishing && (pause == longestPause || now.Expired()):
			if over, err := r.inquire(ctx, now, claim); over || err != nil {
				return err
			}
		}
		if now.Now > held.Now+busyBlocks {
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

// inquire reports whether the poll of a finishing lease is known to be over, and if so has the claim end that lease.
// A holder that is only silent may have written its reply, and will say so when it is back.
func (r *Registry) inquire(ctx context.Context, held *protocol.FilterCursor, claim *protocol.CursorChange) (over bool, _ error) {
	if _, err := r.network.Latest(ctx); err != nil { // so that a new gateway is not taken for one that was removed
		return false, err
	}
	// The log often hears the holder before a slow gateway's answer comes. The inquiry then decides nothing.
	ended := false
	hasEnded := func() bool {
		now, err := r.read(ctx, claim.ID)
		ended = err == nil && now.Found && now.Lease != held.Lease
		return ended
	}
	word := new(protocol.FilterNewsReply) // nil if it is not known whether the reply was written
	if holder := r.network.Member(held.Holder); holder != nil && !r.hasRestarted(ctx, held) {
		word = r.ask([]*peers.Member{holder}, &protocol.FilterNewsRequest{ID: claim.ID, Lease: held.Lease}, hasEnded)[0]
		if word == nil && !ended && isDead(ctx, holder) {
			word = new(protocol.FilterNewsReply)
		}
	}
	if ended || word != nil && word.IsUnderWay {
		return false, nil
	}
	if word != nil {
		claim.Given = claim.Given.Join(word.Given)
	}
	if !claim.Given.Covers(held.LeaseTo) {
		// The holder may have reached only one gateway with the news of its write. So a lease is taken for unwritten only if each has answered, or is dead.
		gateways := r.network.WithRole(cluster.Gateway)
		replies := r.ask(gateways, &protocol.FilterNewsRequest{ID: claim.ID}, hasEnded)
		if ended {
			return false, nil
		}
		for i, gateway := range gateways {
			if replies[i] != nil {
				claim.Given = claim.Given.Join(replies[i].Given)
			} else if word != nil && gateway.Name != held.Holder && !isDead(ctx, gateway) {
				word = nil
			}
		}
	}
	if word != nil {
		claim.Release = held.Lease
	}
	if over = word != nil || claim.Given.Covers(held.LeaseTo); !over && held.Expired() && !hasEnded() {
		return false, errSilent
	}
	return over, nil
}

func isDead(ctx context.Context, gateway *peers.Member) bool {
	knock, cancel := context.WithTimeout(ctx, knockTime)
	defer cancel()
	return gateway.Peer.Refuses(knock)
}

// BeginAt names the reply's first item, and must be called before Check. Polls that find nothing may pass what lies before that, and the lease still holds.
func (l *Lease) BeginAt(first protocol.Watermark) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.first = first
}

func (l *Lease) keepRenewing(ctx context.Context) {
	for wait.For(ctx, renewTime) && l.renew(ctx, false) != errOvertaken {
	}
}

func (l *Lease) renew(ctx context.Context, finish bool) error {
	claim := l.claim
	claim.Finish = finish
	cursor, err := l.registry.change(ctx, claim)
	if err != nil {
		return err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	// The lease may have been broken and granted again. It is then as good, unless some of its reply was given in between.
	if cursor.Lease != l.claim.Lease || cursor.Given.Covers(l.first) {
		return errOvertaken
	}
	l.grantedAt = time.Now()
	return nil
}

// Check returns an error unless the reply may be begun. It asks the sequencers, unless they have just answered.
func (l *Lease) Check() error {
	l.mu.Lock()
	isFresh := time.Since(l.grantedAt) <= freshTime
	l.mu.Unlock()
	if isFresh {
		return nil
	}
	return l.confirm(false)
}

// Finish returns an error unless the reply's last bytes may be written. If they may, that holds for any time.
func (l *Lease) Finish() error { return l.confirm(true) }

func (l *Lease) confirm(finish bool) error {
	ctx, cancel := context.WithTimeout(context.Background(), checkTime)
	defer cancel()
	if l.renew(ctx, finish) != nil {
		return ErrLapsed
	}
	return nil
}

func (l *Lease) state() *protocol.FilterNewsReply {
	l.mu.Lock()
	defer l.mu.Unlock()
	return &protocol.FilterNewsReply{IsUnderWay: !l.settled, Given: l.given}
}

// Settle ends the lease. The cursor moves only if the reply has been written.
func (l *Lease) Settle(written bool) {
	r, change := l.registry, protocol.CursorChange{ID: l.claim.ID, Release: l.claim.Lease}
	if written {
		change.Given = l.claim.LeaseTo
		r.tellAll(change.ID, change.Given)
	}
	l.mu.Lock()
	l.settled, l.given = true, change.Given
	l.mu.Unlock()
	l.stopRenewing()
	saved := make(chan struct{})
	go func() {
		defer close(saved)
		if r.insist(change) {
			r.leases.Delete(l.claim.Lease)
		}
	}()
	select {
	case <-saved:
	case <-time.After(settleWait):
	}
}

// insist makes a change that nobody waits for, as soon as the sequencers can be reached.
func (r *Registry) insist(change protocol.CursorChange) (saved bool) {
	ctx, cancel := context.WithTimeout(context.Background(), insistTime)
	defer cancel()
	_, err := r.change(ctx, change)
	return err == nil // if not, the next poll ends the lease
}

func (r *Registry) change(ctx context.Context, change protocol.CursorChange) (*protocol.FilterCursor, error) {
	cursor, _, err := peers.AskLeader(ctx, r.network, protocol.ChangeCursor, &change)
	return cursor, err
}

func (r *Registry) read(ctx context.Context, id string) (*protocol.FilterCursor, error) {
	cursor, _, err := peers.AskLeader(ctx, r.network, protocol.ReadCursor, &protocol.CursorRequest{ID: id})
	return cursor, err
}
