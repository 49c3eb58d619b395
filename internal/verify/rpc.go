package verify

import (
	"context"
	"fmt"
	"math/big"
	"math/rand/v2"
	"sync"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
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

// StateCheck says how CheckState reads.
type StateCheck struct {
	At           any  // the block argument
	Limit        int  // about how many values to read; they are drawn at random if there are more
	SkipBalances bool // for a node that charges for gas
}

// CheckState reads every slot, nonce, balance and code that the replayed transactions wrote, and
// notes in found where the node differs. It returns how many values it compared, and how many there are.
func (o *Oracle) CheckState(ctx context.Context, node Caller, check StateCheck, found *Mismatches) (compared, total int, err error) {
	o.flush()
	total = len(o.world.slots) + 3*len(o.world.accounts)
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(128)
	var mu sync.Mutex
	compare := func(want common.Hash, word func(string) common.Hash, method string, args ...any) {
		if ctx.Err() != nil || rand.IntN(total) >= check.Limit {
			return
		}
		compared++
		reads.Go(func() error {
			var reply string
			if err := node.CallContext(ctx, &reply, method, append(args, check.At)...); err != nil {
				return fmt.Errorf("%s%v: %w", method, args, err)
			}
			if got := word(reply); got != want {
				mu.Lock()
				defer mu.Unlock()
				found.Addf("%s%v gave %v, the replay %v", method, args, got, want)
			}
			return nil
		})
	}
	for key, value := range o.world.slots {
		compare(value, common.HexToHash, "eth_getStorageAt", key.address, key.slot)
	}
	for address, a := range o.world.accounts {
		compare(common.BigToHash(new(big.Int).SetUint64(a.nonce)), common.HexToHash, "eth_getTransactionCount", address)
		if !check.SkipBalances {
			compare(a.balance.Bytes32(), common.HexToHash, "eth_getBalance", address)
		}
		compare(a.codeHash, hashOfCode, "eth_getCode", address)
	}
	return compared, total, reads.Wait()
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
