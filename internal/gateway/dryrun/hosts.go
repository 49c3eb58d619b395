package dryrun

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/placement"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/rpc"
)

// stragglers is how long keys that a run may not really need are waited for, after the first key.
// Gathered reads take longer, since they wait for settlements.
const stragglers, gatheredStragglers = 25 * time.Millisecond, 100 * time.Millisecond

// hosts is the Source of a running network.
type hosts struct {
	network *peers.Network
	reads   *gatherer
}

// New returns a runner that reads from the network's hosts.
func New(n *peers.Network, chainID uint64) *Runner {
	return On(hosts{n, newGatherer(n)}, chainID)
}

// A part is the piece of a fetch that goes to one group.
type part struct {
	group   entry.Group
	indices []int
	keys    []entry.Key
	reply   *protocol.ReadReply
	err     error
}

// split puts the first key's part first.
func split(m *placement.Map, at entry.Position, keys []entry.Key) []*part {
	var parts []*part
	for i, k := range keys {
		g, _ := m.At(k.Address, at)
		j := slices.IndexFunc(parts, func(s *part) bool { return s.group == g })
		if j < 0 {
			j, parts = len(parts), append(parts, &part{group: g})
		}
		parts[j].indices, parts[j].keys = append(parts[j].indices, i), append(parts[j].keys, k)
	}
	return parts
}

// Read fetches by the placement, and again by a newer one if a host says that there is one.
func (h hosts) Read(ctx context.Context, at entry.Position, keys []entry.Key) ([]Answer, error) {
	for {
		m := h.network.Placement()
		answers, err := h.collect(ctx, at, len(keys), split(m, at, keys))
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

// collect asks for parts, of which only the first is sure to be needed. The others may
// follow from a wrong guess, so a silent group among them must hold nothing up.
func (h hosts) collect(parent context.Context, at entry.Position, keys int, parts []*part) ([]Answer, error) {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	done := make(chan *part, len(parts))
	for _, s := range parts {
		request := &protocol.ReadRequest{At: at, Keys: s.keys}
		h.reads.read(ctx, s.group, request, func(reply *protocol.ReadReply, err error) {
			if s.reply, s.err = reply, err; err == nil && len(reply.Values) != len(s.keys) {
				s.err = errors.New("a host gave the wrong number of values")
			}
			done <- s
		})
	}
	var overdue <-chan time.Time
	answers := make([]Answer, keys)
	for open, late := len(parts), false; !answers[0].Found || open > 0 && !late; {
		select {
		case s := <-done:
			if open--; s == parts[0] && s.err != nil {
				return nil, s.err
			}
			for j := 0; s.err == nil && j < len(s.indices); j++ {
				answers[s.indices[j]] = Answer{s.reply.Values[j], true}
			}
			if s == parts[0] && open > 0 {
				overdue = time.After(h.patience())
			}
		case <-overdue:
			late = true
		case <-parent.Done():
			if !answers[0].Found {
				return nil, rpc.Errorf(rpc.NotReady, "%v: %v", Blocked{parts[0].group}, parent.Err())
			}
			return answers, nil
		}
	}
	return answers, nil
}

func (h hosts) patience() time.Duration {
	if h.reads.open.Load() > crowd {
		return gatheredStragglers
	}
	return stragglers
}

func (h hosts) Code(ctx context.Context, address common.Address, hash common.Hash) ([]byte, error) {
	code, err := h.network.Code(ctx, address, hash)
	if errors.Is(err, peers.ErrNoCode) {
		err = Blocked{h.network.Placement().GroupOf(address)}
	}
	return code, err
}
