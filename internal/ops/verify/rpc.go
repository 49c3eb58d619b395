package verify

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/holiman/uint256"
	"golang.org/x/sync/errgroup"
)

// Caller makes a JSON-RPC call and decodes its result. It must be safe for concurrent use.
type Caller interface {
	CallContext(ctx context.Context, result any, method string, args ...any) error
}

// AtPosition is the block argument that reads a Weft network's state at a position.
func AtPosition(position uint64) any {
	return map[string]hexutil.Uint64{"position": hexutil.Uint64(position)}
}

// StateCheck says how a Sample is chosen and read.
type StateCheck struct {
	At           any  // the block argument
	Limit        int  // about how many values to read; they are drawn at random if there are more
	SkipBalances bool // for a node that charges for gas
}

// A Sample is some of the values of the state, with what a node said that they are.
type Sample struct {
	check  StateCheck
	values []sampled
}

type sampled struct {
	method string
	key    slotKey // only its address, for what is not storage
	got    common.Hash
}

const getStorage, getNonce, getBalance, getCode = "eth_getStorageAt", "eth_getTransactionCount", "eth_getBalance", "eth_getCode"

// Values returns how many slots, nonces, balances and codes the replayed transactions wrote.
func (o *Oracle) Values() int {
	o.flush()
	return o.world.slots.len() + 3*o.world.accounts.len()
}

// Sample chooses among the values that the replayed transactions wrote, and those that the coming ones would
// write if they ran now. So a node can be read before those are replayed.
func (o *Oracle) Sample(check StateCheck, coming []core.Message, block Block) *Sample {
	s, written := &Sample{check: check}, o.Values()
	add := func(method string, key slotKey) {
		if method != getBalance || !check.SkipBalances {
			s.values = append(s.values, sampled{method: method, key: key})
		}
	}
	addAccount := func(address common.Address, chosen func() bool) {
		for _, method := range []string{getNonce, getBalance, getCode} {
			if chosen() {
				add(method, slotKey{address: address})
			}
		}
	}
	// The coming transactions get most of the sample.
	seen := map[slotKey]bool{}
	for _, msg := range coming {
		if len(s.values) >= check.Limit*9/10 {
			break
		}
		o.Call(msg, block) // what it wrote is noted even if that is undone
		for key := range o.db.dirtySlots {
			if !seen[key] {
				seen[key] = true
				add(getStorage, key)
			}
		}
		for address := range o.db.dirtyAccounts {
			addAccount(address, func() bool { return rand.IntN(3) == 0 })
		}
		o.db.open(o.world)
	}
	left := check.Limit - len(s.values)
	chosen := func() bool { return rand.IntN(written) < left }
	for key := range o.world.slots.all() {
		if chosen() && !seen[key] {
			add(getStorage, key)
		}
	}
	for address := range o.world.accounts.all() {
		addAccount(address, chosen)
	}
	return s
}

// Read asks a node for the values.
func (s *Sample) Read(ctx context.Context, node Caller) error {
	reads, readCtx := errgroup.WithContext(ctx)
	reads.SetLimit(128)
	for i := 0; i < len(s.values) && readCtx.Err() == nil; i++ {
		v := &s.values[i]
		reads.Go(func() error {
			var reply string
			if err := node.CallContext(readCtx, &reply, v.method, append(v.args(), s.check.At)...); err != nil {
				return fmt.Errorf("%s%v: %w", v.method, v.args(), err)
			}
			if v.got = common.HexToHash(reply); v.method == getCode {
				v.got = hashOfCode(reply)
			}
			return nil
		})
	}
	return cmp.Or(reads.Wait(), ctx.Err())
}

func (v *sampled) args() []any {
	if v.method == getStorage {
		return []any{v.key.address, v.key.slot}
	}
	return []any{v.key.address}
}

// Compare notes in found where a sample that has been read differs from the oracle, and returns its size.
func (o *Oracle) Compare(s *Sample, found *Mismatches) int {
	o.flush()
	for _, v := range s.values {
		var want common.Hash
		switch a := o.world.accounts.own(v.key.address); v.method {
		case getStorage:
			want = o.world.slots.own(v.key)
		case getNonce:
			want = uint256.NewInt(a.nonce).Bytes32()
		case getBalance:
			want = a.balance.Bytes32()
		case getCode:
			want = cmp.Or(a.codeHash, types.EmptyCodeHash)
		}
		if v.got != want {
			found.Addf("%s%v gave %v, the replay %v", v.method, v.args(), v.got, want)
		}
	}
	return len(s.values)
}

func hashOfCode(code string) common.Hash {
	if code == "0x" {
		return types.EmptyCodeHash
	}
	return crypto.Keccak256Hash(common.FromHex(code))
}

// CheckDigests asks a Weft gateway for every host's digest at a position, and notes in found where replicas
// of a group differ. It returns how many hosts gave one, and why each of the others did not.
func CheckDigests(ctx context.Context, node Caller, position uint64, found *Mismatches) (answered int, silent []string, err error) {
	type host struct {
		Name, Digest, Error string
		Group               int
	}
	var hosts []host
	if err := node.CallContext(ctx, &hosts, "weft_digests", hexutil.Uint64(position)); err != nil {
		return 0, nil, fmt.Errorf("weft_digests: %w", err)
	}
	first := map[int]host{}
	for _, h := range hosts {
		if h.Error != "" {
			silent = append(silent, h.Name+": "+h.Error)
			continue
		}
		answered++
		if other, ok := first[h.Group]; !ok {
			first[h.Group] = h
		} else if other.Digest != h.Digest {
			found.Addf("at position %d %s has digest %s, but %s has %s", position, h.Name, h.Digest, other.Name, other.Digest)
		}
	}
	return answered, silent, nil
}
