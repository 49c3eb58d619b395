package peers

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/rpc"
	"weft.dev/weft/internal/platform/wait"
)

const (
	// Once a sequencer has been silent this long, the others are asked whether one of them leads.
	leaderPatience = 100 * time.Millisecond
	seekInterval   = 15 * time.Millisecond
	leaderPause    = 5 * time.Millisecond
	// A request of over largeBytes is sent again only to a sequencer that has just answered as the leader.
	largeBytes = 8 << 10
)

// AskLeader calls sequencers in turn until the leader answers or the context
// ends. The call must be safe to repeat. ambiguous reports that an unanswered copy
// of the request may have run, or may yet.
func AskLeader[Request, Reply any](ctx context.Context, n *Network, method *rpc.Method[Request, Reply], request *Request) (reply *Reply, ambiguous bool, err error) {
	return askLeader(ctx, n, method, request, func() {})
}

// askLeader calls sent each time that a copy of the request has left.
func askLeader[Request, Reply any](ctx context.Context, n *Network, method *rpc.Method[Request, Reply], request *Request, sent func()) (reply *Reply, ambiguous bool, err error) {
	for first := true; ; first = false {
		sequencers, guess := n.WithRole(cluster.Sequencer), n.leader.Load()
		if len(sequencers) == 0 {
			return nil, ambiguous, rpc.Errorf(rpc.NotReady, "there is no sequencer")
		}
		i := max(slices.Index(sequencers, guess), 0)
		if err = nil; !first && isLarge(request) {
			err = probeLeader(ctx, n, sequencers[i])
		}
		if err == nil {
			reply, err = askWhileLeader(ctx, n, sequencers[i], method, request, sent)
		}
		switch rpc.CodeOf(err) {
		case 0:
			n.NoteLeader(sequencers[i].Name)
			fallthrough
		case rpc.Invalid, rpc.Denied, rpc.Outdated:
			n.search.over.Store(true)
			return reply, ambiguous, err
		case rpc.NotLeader:
		default:
			if ambiguous = true; sequencers[i].endsTool(err) {
				return nil, ambiguous, err
			}
			n.seekSequencers()
		}
		if ctx.Err() == nil {
			n.leader.CompareAndSwap(guess, sequencers[(i+1)%len(sequencers)])
		} else { // it may only be slow, and a new guess would have every other open call sent again
			n.seekLeader(sequencers[i])
		}
		if !wait.For(ctx, leaderPause) {
			return nil, ambiguous, fmt.Errorf("no sequencer leads: %w (%v)", ctx.Err(), err)
		}
	}
}

func isLarge(request any) bool {
	sized, ok := request.(interface{ Msgsize() int })
	return ok && sized.Msgsize() > largeBytes
}

// probeLeader fails unless m may take a request. Copies of a large one would fill the very links that the sequencers need to elect a leader.
func probeLeader(ctx context.Context, n *Network, m *Member) error {
	_, err := askWhileLeader(ctx, n, m, protocol.Latest, new(protocol.None), func() {})
	if code := rpc.CodeOf(err); code == rpc.NotLeader || code == rpc.Unreachable || ctx.Err() != nil {
		return err
	}
	return nil
}

// askWhileLeader waits for m's answer until another seems to lead. A time-out
// would send a slow leader the request again, and wait twice for a frozen one.
func askWhileLeader[Request, Reply any](ctx context.Context, n *Network, m *Member, method *rpc.Method[Request, Reply], request *Request, sent func()) (*Reply, error) {
	answers := make(chan func() (*Reply, error), 1)
	method.Go(m.asLeader(), request, func(reply *Reply, err error) { answers <- func() (*Reply, error) { return reply, err } })
	sent()
	timer := time.NewTimer(leaderPatience)
	defer timer.Stop()
	for {
		select {
		case answer := <-answers:
			return answer()
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-timer.C:
		}
		if n.Leader() != m {
			return nil, rpc.Errorf(rpc.Unreachable, "%s is silent", m.Name)
		}
		n.seekLeader(m)
		n.seekSequencers()
		timer.Reset(seekInterval)
	}
}

// seekLeader asks each sequencer but the silent one, and makes the one that answers the guess.
func (n *Network) seekLeader(silent *Member) {
	for _, m := range n.WithRole(cluster.Sequencer) {
		if m != silent && !m.sought.Swap(true) {
			protocol.Latest.Go(m.asLeader(), &protocol.None{}, func(_ *protocol.Head, err error) {
				if err == nil {
					n.leader.Store(m)
				}
				m.sought.Store(false)
			})
		}
	}
}

// Leader returns the sequencer that AskLeader would try first, or nil. It is only a guess.
func (n *Network) Leader() *Member {
	sequencers := n.WithRole(cluster.Sequencer)
	if len(sequencers) == 0 {
		return nil
	}
	return sequencers[max(slices.Index(sequencers, n.leader.Load()), 0)]
}

// heads lets all who wait for the head share one call. Nobody joins a call that
// has already left, because its answer could be older than their question.
type heads struct {
	mu      sync.Mutex
	waiting []func(*protocol.Head, error)
	asking  bool
	open    chan struct{}   // has an element for each unanswered call
	known   []protocol.Head // the last heard of in each recent block
}

const (
	knownBlocks = 16
	// The next call leaves once the last has been answered, or after headGap. Up to headCalls may be open.
	headGap   = 800 * time.Microsecond
	headCalls = 32
)

// newestBlock returns 0 if no head is known.
func (h *heads) newestBlock() uint64 {
	h.mu.Lock()
	defer h.mu.Unlock()
	if len(h.known) == 0 {
		return 0
	}
	return h.known[len(h.known)-1].Block
}

func (h *heads) remember(head protocol.Head) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if n := len(h.known); n > 0 {
		switch last := &h.known[n-1]; {
		case head.Seq <= last.Seq:
			return
		case head.Block == last.Block:
			h.known = h.known[:n-1]
		case head.Block == last.Block+1:
			last.Seq, last.Position = head.Seq, head.Sealed
		}
	}
	h.known = append(h.known[max(len(h.known)-knownBlocks, 0):], head)
}

// HeadAround returns, without asking anyone, a head whose open block holds a recent
// position, if this node has heard of one. Its Seq may be that of a later batch.
func (n *Network) HeadAround(p entry.Position) (protocol.Head, bool) {
	n.heads.mu.Lock()
	defer n.heads.mu.Unlock()
	for _, head := range slices.Backward(n.heads.known) {
		if head.Sealed < p && p <= head.Position {
			return head, true
		}
	}
	return protocol.Head{}, false
}

// Latest returns the end of the log: it covers everything saved before the call.
// The placement, and a node's list of nodes, are then at least as new as that.
func (n *Network) Latest(ctx context.Context) (*protocol.Head, error) {
	return rpc.Wait(ctx, n.GoLatest)
}

// GoLatest is Latest for a caller that does not wait. done must not block.
func (n *Network) GoLatest(done func(*protocol.Head, error)) {
	n.heads.mu.Lock()
	defer n.heads.mu.Unlock()
	n.heads.waiting = append(n.heads.waiting, done)
	if !n.heads.asking {
		if n.heads.asking = true; n.heads.open == nil {
			n.heads.open = make(chan struct{}, headCalls)
		}
		go n.askHeads()
	}
}

func (n *Network) askHeads() {
	h, gap := &n.heads, time.NewTimer(headGap)
	defer gap.Stop()
	for {
		h.open <- struct{}{}
		h.mu.Lock()
		waiting := h.waiting
		h.waiting, h.asking = nil, len(waiting) > 0
		h.mu.Unlock()
		if len(waiting) == 0 {
			<-h.open
			return
		}
		answered := make(chan struct{})
		go func() {
			head, err := n.askHead()
			<-h.open
			close(answered)
			for _, done := range waiting {
				done(head, err)
			}
		}()
		gap.Reset(headGap)
		select {
		case <-answered:
		case <-gap.C:
		}
	}
}

func (n *Network) askHead() (*protocol.Head, error) {
	ctx, cancel := context.WithTimeout(context.Background(), 5*time.Second)
	defer cancel()
	head, _, err := AskLeader(ctx, n, protocol.Latest, &protocol.None{})
	if err == nil && n.lacksPlacements(head) {
		_, err = n.Moves(ctx)
	}
	if err == nil && n.roster.isBehind(head.Roster) {
		err = n.UpdateRoster(ctx)
	}
	if err == nil {
		n.reachHead(head)
		n.heads.remember(*head)
		n.noteCovered(head.Position)
	}
	return head, err
}
