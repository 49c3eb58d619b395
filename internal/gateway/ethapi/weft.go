package ethapi

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"weft.dev/weft/internal/gateway/identity"
	"weft.dev/weft/internal/gateway/share"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/rpc"
)

const (
	// digestWait is how long a host may take to reach a position and sum up its state.
	digestWait = 10 * time.Second
	// digestCost is about what that takes a host that has the position.
	digestCost = 500 * time.Microsecond
)

// GroupOf returns the group that hosts an address.
func (w weft) GroupOf(ctx context.Context, address common.Address) (entry.Group, error) {
	_, err := w.Chain.Head(ctx) // it brings the placement up to date
	return w.Network.Placement().GroupOf(address), err
}

// Position returns the end of the log, for reads that have to agree with one another.
func (w weft) Position(ctx context.Context) (hexutil.Uint64, error) {
	head, err := w.Chain.Head(ctx)
	return hexutil.Uint64(head.Position), err
}

type hostDigest struct {
	Name   string      `json:"name"`
	Group  entry.Group `json:"group"`
	Digest string      `json:"digest,omitempty"`
	Error  string      `json:"error,omitempty"`
}

// Digests asks every host to sum up its state as of a position. A group's hosts must agree.
func (w weft) Digests(ctx context.Context, at Position) ([]hostDigest, error) {
	head, err := w.Chain.Head(ctx)
	if err != nil {
		return nil, err
	}
	request := &protocol.DigestRequest{At: entry.Position(at)}
	if err := head.Has(request.At); err != nil {
		return nil, err
	}
	hosts := w.Network.WithRole(cluster.Host)
	if err := w.Work.Pay(ctx, identity.Of(ctx), w.Chain.HostsCost(time.Duration(len(hosts))*digestCost)); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, digestWait)
	defer cancel()
	digests := make([]hostDigest, len(hosts))
	var asking sync.WaitGroup
	for i, host := range hosts {
		asking.Go(func() {
			digests[i] = hostDigest{Name: host.Name, Group: host.Group}
			reply, err := protocol.Digest.Call(ctx, host.Peer, request)
			if rpc.CodeOf(err) == rpc.NotReady { // it has waited a second for the position
				reply, err = protocol.Digest.Call(ctx, host.Peer, request)
			}
			if err != nil {
				digests[i].Error = err.Error()
			} else {
				digests[i].Digest = fmt.Sprintf("0x%016x", reply.Digest)
			}
		})
	}
	asking.Wait()
	return digests, nil
}

type attempt struct {
	Position    hexutil.Uint64 `json:"position"`
	BlockNumber hexutil.Uint64 `json:"blockNumber"`
	Verdict     string         `json:"verdict"`
	Groups      []entry.Group  `json:"groups"`
	Claims      []claim        `json:"claims"`
}

// claimBytes is about the size of a claim as JSON.
const claimBytes = 200

type claim struct {
	Address common.Address `json:"address"`
	Kind    string         `json:"kind"`
	Slot    *common.Hash   `json:"slot,omitempty"`
	Write   bool           `json:"write"`
	Group   entry.Group    `json:"group"`
	Writer  hexutil.Uint64 `json:"writer,omitempty"` // the entry that it waited for
}

var (
	verdictNames = [...]string{entry.Committed: "committed", entry.Reverted: "reverted", entry.Void: "void"}
	kindNames    = [...]string{entry.Storage: "storage", entry.Balance: "balance", entry.Nonce: "nonce", entry.Code: "code", entry.Logs: "logs"}
)

// Attempts shows what the other methods hide: every try that a transaction took, oldest first.
func (w weft) Attempts(ctx context.Context, hash common.Hash) ([]attempt, error) {
	entries, err := w.Chain.Attempts(ctx, hash)
	if err != nil {
		return nil, err
	}
	for _, e := range entries {
		if err := share.Reserve(ctx, claimBytes*len(e.Claims)+len(e.Raw)); err != nil {
			return nil, err
		}
	}
	attempts := make([]attempt, len(entries))
	for i, e := range entries {
		outcome, err := w.Chain.Outcome(ctx, e)
		if err != nil {
			return nil, err
		}
		attempts[i] = attempt{hexutil.Uint64(e.Position), hexutil.Uint64(e.Block), verdictNames[outcome.Verdict], e.Groups, newClaims(e.Claims)}
	}
	return attempts, nil
}

func newClaims(claimed entry.Claims) []claim {
	claims := make([]claim, len(claimed))
	for i, c := range claimed {
		claims[i] = claim{Address: c.Address, Kind: kindNames[c.Kind], Write: c.Write, Group: c.Group, Writer: hexutil.Uint64(c.Writer)}
		if c.Kind == entry.Storage {
			claims[i].Slot = &c.Slot
		}
	}
	return claims
}
