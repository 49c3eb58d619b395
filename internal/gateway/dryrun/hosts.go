package dryrun

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/placement"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/rpc"
)

const (
	// stragglers is how long keys that a run may not really need are waited for.
	stragglers = 25 * time.Millisecond
	probeEvery = 20 * time.Millisecond
)

// Hosts is the Source of a running network. It notices groups that are down, so
// that transactions for them can wait without asking again and again.
type Hosts struct {
	network *peers.Network

	mu       sync.RWMutex
	down     map[entry.Group]chan struct{} // closed on the group's return
	checking map[entry.Group]time.Time     // since when
}

// New returns a runner that reads from the network's hosts.
func New(n *peers.Network, chainID uint64) *Runner {
	return On(&Hosts{network: n, down: map[entry.Group]chan struct{}{}, checking: map[entry.Group]time.Time{}}, chainID)
}

// Down returns nil if the group is thought to be up, or else a channel that closes when it is.
func (h *Hosts) Down(g entry.Group) <-chan struct{} {
	h.mu.RLock()
	defer h.mu.RUnlock()
	return h.down[g]
}

// DownFor returns how long a group has been silent, or 0 if it is thought to be up.
func (h *Hosts) DownFor(g entry.Group) time.Duration {
	h.mu.RLock()
	defer h.mu.RUnlock()
	if h.down[g] == nil {
		return 0
	}
	return time.Since(h.checking[g])
}

// check finds out whether a slow group is down, and if so watches for its return.
func (h *Hosts) check(g entry.Group) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if _, already := h.checking[g]; already {
		return
	}
	h.checking[g] = time.Now()
	go func() {
		back := make(chan struct{})
		for down := h.network.GroupSuspected(g); down; down = !h.answers(g) {
			h.mu.Lock()
			h.down[g] = back
			h.mu.Unlock()
			if len(h.network.Hosts(g)) == 0 {
				break // the network was closed
			}
		}
		time.Sleep(probeEvery / 4)
		h.mu.Lock()
		defer h.mu.Unlock()
		delete(h.down, g)
		delete(h.checking, g)
		close(back)
	}()
}

func (h *Hosts) answers(g entry.Group) bool {
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	_, err := peers.Ask(ctx, h.network.Hosts(g), protocol.Witness, &protocol.WitnessRequest{}, probeEvery/4)
	return err == nil
}

// A part is the piece of a fetch that goes to one group.
type part struct {
	group   entry.Group
	indices []int
	values  []entry.Witness
	err     error
}

func split(m *placement.Map, at entry.Position, n int, key func(int) *entry.Key) []*part {
	var parts []*part
	for i := range n {
		g, _ := m.At(key(i).Address, at)
		j := slices.IndexFunc(parts, func(s *part) bool { return s.group == g })
		if j < 0 {
			j, parts = len(parts), append(parts, &part{group: g})
		}
		parts[j].indices = append(parts[j].indices, i)
	}
	return parts
}

// placed fetches by the placement, and again by a newer one if a host says that there is one.
func (h *Hosts) placed(ctx context.Context, fetch func(*placement.Map) ([]Answer, error)) ([]Answer, error) {
	for {
		m := h.network.Placement()
		answers, err := fetch(m)
		if rpc.CodeOf(err) != rpc.Moved {
			return answers, err
		}
		if _, err := h.network.Latest(ctx); err != nil {
			return nil, err
		}
		if h.network.Placement() == m {
			return nil, err
		}
	}
}

// Witness implements Source.
func (h *Hosts) Witness(ctx context.Context, wants []protocol.Want) ([]Answer, error) {
	return h.placed(ctx, func(m *placement.Map) ([]Answer, error) {
		parts := split(m, entry.Forever, len(wants), func(i int) *entry.Key { return &wants[i].Key })
		if first := parts[0].group; h.Down(first) != nil {
			return nil, Blocked{first}
		}
		return h.witness(ctx, m, wants, parts[:1], parts[1:])
	})
}

// whatever returns the witnesses of the groups that are not down, unless they take very long.
func (h *Hosts) whatever(ctx context.Context, wants []protocol.Want) (answers []Answer, whole bool) {
	m := h.network.Placement()
	ctx, cancel := context.WithTimeout(ctx, snapshotLife/2)
	defer cancel()
	answers, _ = h.witness(ctx, m, wants, nil, split(m, entry.Forever, len(wants), func(i int) *entry.Key { return &wants[i].Key }))
	return answers, ctx.Err() == nil
}

func (h *Hosts) witness(ctx context.Context, m *placement.Map, wants []protocol.Want, needed, others []*part) ([]Answer, error) {
	others = slices.DeleteFunc(others, func(s *part) bool { return h.Down(s.group) != nil })
	return h.gather(ctx, len(wants), needed, others, true, func(ctx context.Context, s *part, done chan<- *part) {
		request := &protocol.WitnessRequest{Wants: make([]protocol.Want, len(s.indices))}
		for j, i := range s.indices {
			request.Wants[j] = wants[i]
			if len(m.Placements()) > 0 { // a host that has not yet heard of the move is to wait for it
				_, since := m.At(wants[i].Key.Address, entry.Forever)
				request.Wants[j].After = max(wants[i].After, since)
			}
		}
		peers.Go(ctx, h.network.Hosts(s.group), protocol.Witness, request, peers.Patience, func(reply *protocol.WitnessReply, err error) {
			if s.err = err; err == nil {
				s.values = reply.Witnesses
			}
			done <- s
		})
	})
}

// Read implements Source.
func (h *Hosts) Read(ctx context.Context, at entry.Position, keys []entry.Key) ([]Answer, error) {
	return h.placed(ctx, func(m *placement.Map) ([]Answer, error) { return h.read(ctx, m, at, keys) })
}

func (h *Hosts) read(ctx context.Context, m *placement.Map, at entry.Position, keys []entry.Key) ([]Answer, error) {
	parts := split(m, at, len(keys), func(i int) *entry.Key { return &keys[i] })
	return h.gather(ctx, len(keys), parts[:1], parts[1:], false, func(ctx context.Context, s *part, done chan<- *part) {
		request := &protocol.ReadRequest{At: at, Keys: make([]entry.Key, len(s.indices))}
		for j, i := range s.indices {
			request.Keys[j] = keys[i]
		}
		peers.Go(ctx, h.network.Hosts(s.group), protocol.Read, request, peers.Patience, func(reply *protocol.ReadReply, err error) {
			if s.err = err; err == nil {
				for _, value := range reply.Values {
					s.values = append(s.values, entry.Witness{Value: value, AsOf: at})
				}
			}
			done <- s
		})
	})
}

// gather asks for parts, of which at most one is sure to be needed. The others may
// follow from a wrong guess, so a silent group among them must hold nothing up.
func (h *Hosts) gather(parent context.Context, keys int, needed, others []*part, giveUp bool, ask func(context.Context, *part, chan<- *part)) ([]Answer, error) {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	open := slices.Concat(needed, others)
	done := make(chan *part, len(open))
	for _, s := range open {
		ask(ctx, s, done)
	}
	timer := time.NewTimer(stragglers)
	defer timer.Stop()
	answers := make([]Answer, keys)
	thorough := len(needed) == 0
	for late := false; len(needed) > 0 || len(open) > 0 && !late; {
		select {
		case s := <-done:
			open = slices.DeleteFunc(open, func(o *part) bool { return o == s })
			if s.err == nil && len(s.values) != len(s.indices) {
				s.err = errors.New("a host gave the wrong number of values")
			}
			if slices.Contains(needed, s) {
				if needed = nil; s.err != nil {
					return nil, s.err
				}
			}
			for j := 0; s.err == nil && j < len(s.indices); j++ {
				answers[s.indices[j]] = Answer{s.values[j], true}
			}
		case <-timer.C:
			late = !thorough || !slices.ContainsFunc(open, func(s *part) bool { return h.Down(s.group) == nil })
			timer.Reset(stragglers)
			if giveUp && len(needed) > 0 && h.Down(needed[0].group) != nil {
				return nil, Blocked{needed[0].group}
			}
			for i := 0; giveUp && i < len(open); i++ {
				h.check(open[i].group)
			}
		case <-parent.Done():
			if len(needed) > 0 {
				return nil, rpc.Errorf(rpc.NotReady, "%v: %v", Blocked{needed[0].group}, parent.Err())
			}
			return answers, nil
		}
	}
	return answers, nil
}

// Code implements Source. Relays have all code that was ever called, so this
// rarely depends on the address's own group.
func (h *Hosts) Code(ctx context.Context, address common.Address, hash common.Hash) ([]byte, error) {
	g := h.network.Placement().GroupOf(address)
	for {
		try, cancel := context.WithTimeout(ctx, 4*stragglers)
		relays := h.network.Relays() // none once the network is closed
		members := slices.Concat(h.network.Hosts(g), relays[:min(len(relays), 1)])
		reply, err := peers.Ask(try, members, protocol.Code, &protocol.CodeRequest{Hash: hash}, probeEvery/4)
		cancel()
		switch {
		case err == nil:
			return reply.Code, nil
		case ctx.Err() != nil:
			return nil, err
		case h.Down(g) != nil:
			return nil, Blocked{g}
		}
		h.check(g)
	}
}
