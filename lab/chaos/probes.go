package chaos

import (
	"context"
	"encoding/binary"
	"math/big"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"
	"golang.org/x/sync/errgroup"

	"weft.dev/weft/internal/model/placement"
	"weft.dev/weft/internal/ops/verify"
	"weft.dev/weft/internal/platform/wait"
	"weft.dev/weft/lab/contracts"
	"weft.dev/weft/lab/workload"
)

const (
	probeGas = 2_000_000
	// gapWait outlasts a gateway's wait for a missing nonce.
	gapWait       = 9 * time.Second
	blocksInRange = 10
	noStep        = 99
)

// knot's digest depends on the order of all calls to it, so a read of it shows its position.
var (
	knot       = sync.OnceValue(func() *contracts.Artifact { return contracts.Get("Knot") })
	digestSlot = common.BigToHash(big.NewInt(1))
)

// account returns one that has never been used.
func (l *load) account() *workload.Account {
	name := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64([]byte("probe"), l.plan.Seed), l.accounts.Add(1))
	key := crypto.Keccak256Hash(name)
	return &workload.Account{Address: crypto.PubkeyToAddress(crypto.ToECDSAUnsafe(key[:]).PublicKey), Key: key}
}

// deployKnots puts one in each group.
func (l *load) deployKnots() (stage []workload.Tx) {
	for len(l.knots) < l.record.Groups {
		from := l.account()
		if address := crypto.CreateAddress(from.Address, 0); int(placement.ByHash(address, l.record.Groups)) == len(l.knots) {
			l.knots, stage = append(l.knots, address), append(stage, workload.Tx{From: from, Gas: 2 * probeGas, Data: knot().Deploy()})
		}
	}
	return stage
}

func (l *load) callKnot(to common.Address, method string, args ...any) *workload.Tx {
	return &workload.Tx{From: l.account(), To: &to, Gas: probeGas, Data: knot().Call(method, args...)}
}

func (l *load) stir(k common.Address) *workload.Tx { return l.callKnot(k, "stir", big.NewInt(7)) }

// hop calls along a path. If failAt is a number of steps from its end, that step reverts.
func (l *load) hop(failAt int, path ...common.Address) *workload.Tx {
	return l.callKnot(path[0], "hop", path[1:], big.NewInt(int64(failAt)))
}

func pick[T any](r *rand.Rand, from []T) T { return from[r.IntN(len(from))] }

// startProbes sends what the workloads lack.
func (l *load) startProbes() {
	l.every(100, 25, func(r *rand.Rand) {
		a, b, c := pick(r, l.knots), pick(r, l.knots), pick(r, l.knots)
		tx := l.stir(a)
		switch r.IntN(5) {
		case 0:
			tx = l.hop(r.IntN(6), a, b, a, c, a)
		case 1:
			tx = l.hop(noStep, a, b)
		case 2:
			tx = l.callKnot(a, pick(r, []string{"copy", "herald"}), b)
		}
		// A read just before a fresh write tells a host's versions in memory apart.
		if position := l.insist(l.ctx, l.any(), l.sign(tx)); position > 0 {
			l.read(l.ctx, "eth_getStorageAt", a, digestSlot, verify.AtPosition(position-1))
		}
	})
	l.every(101, 1.5, func(r *rand.Rand) { l.mintStorm(pick(r, l.knots), 10) })
	l.every(102, 3, l.rivals)
	l.every(103, 1, l.gap)
	l.every(104, 1, func(r *rand.Rand) {
		otherChain := types.NewEIP155Signer(new(big.Int).SetUint64(l.record.ChainID + 1))
		l.send(l.active, l.any(), l.stir(pick(r, l.knots)).Sign(otherChain, new(big.Int)), sendWait)
	})
	l.every(121, 3, l.repeatLast)
	l.clients.Go(l.overdraw)
}

// mintStorm sends transactions that make one another void, and walks away at once.
// Whichever is saved must run, even if its gateway dies.
func (l *load) mintStorm(k common.Address, count int) {
	for i := range count {
		l.clients.Go(func() {
			if raw := l.sign(l.callKnot(k, "mint")); l.active.Err() == nil {
				l.send(l.ctx, l.any(), raw, time.Duration(1+3*i)*time.Millisecond)
			}
		})
	}
}

// rivals sends each gateway another transaction with the same nonce.
func (l *load) rivals(r *rand.Rand) {
	from := l.account()
	for gateway := range max(len(l.gateways), 2) {
		tx := l.callKnot(pick(r, l.knots), "stir", big.NewInt(int64(gateway)))
		tx.From = from
		l.clients.Go(func() { l.insist(l.ctx, gateway%len(l.gateways), l.sign(tx)) })
	}
}

// repeatLast sends an account's second transaction again, once it has finished, to every gateway. It touches no
// busy key, so a gateway that has not met the account submits it without asking, and only the sequencer stands in its way.
func (l *load) repeatLast(*rand.Rand) {
	tx, gateway := &workload.Tx{From: l.account(), To: &l.account().Address, Gas: params.TxGas}, l.any()
	l.insist(l.ctx, gateway, l.sign(tx))
	tx.Nonce++
	if raw := l.sign(tx); l.insist(l.ctx, gateway, raw) > 0 && wait.For(l.active, 300*time.Millisecond) {
		for other := range l.gateways {
			l.send(l.ctx, other, raw, sendWait)
		}
	}
}

// gap sends nonce 1 alone. Once that is refused, it sends nonce 0, which must not bring it back.
func (l *load) gap(r *rand.Rand) {
	tx := l.stir(pick(r, l.knots))
	tx.Nonce = 1
	if l.send(l.active, l.any(), l.sign(tx), gapWait).Refused() {
		tx.Nonce = 0
		l.insist(l.ctx, l.any(), l.sign(tx))
	}
}

// overdraw spends what an account lacks. Once that is refused, it pays the account.
func (l *load) overdraw() {
	var nonce uint64
	for _, stage := range l.plan.Setup {
		for _, tx := range stage {
			if tx.From == l.plan.Treasury {
				nonce++
			}
		}
	}
	for wait.For(l.active, 300*time.Millisecond) {
		from, value := l.account(), big.NewInt(params.GWei)
		if l.send(l.active, l.any(), l.sign(&workload.Tx{From: from, To: &l.plan.Treasury.Address, Value: value, Gas: params.TxGas}), sendWait).Refused() {
			l.insist(l.ctx, l.any(), l.sign(&workload.Tx{From: l.plan.Treasury, Nonce: nonce, To: &from.Address, Value: value, Gas: params.TxGas}))
			nonce++
		}
	}
}

// startReaders reads the newest state and older states, and polls blocks and logs.
func (l *load) startReaders() {
	deployed := l.position.Load()
	l.every(105, 80, func(r *rand.Rand) {
		at, newest := any("latest"), l.position.Load()
		switch r.IntN(4) {
		case 0:
			at = verify.AtPosition(newest)
		case 1:
			at = verify.AtPosition(deployed + r.Uint64N(newest-deployed+1))
		}
		switch k, sender := pick(r, l.knots), l.plan.Accounts[r.IntN(1+r.IntN(20))].Address; r.IntN(6) {
		case 0:
			l.read(l.ctx, "eth_getTransactionCount", sender, at)
		case 1:
			l.read(l.ctx, "eth_getBalance", sender, at)
		case 2:
			tx := l.plan.Read(r.IntN(64))
			l.read(l.ctx, "eth_call", map[string]any{"from": tx.From.Address, "to": tx.To, "data": hexutil.Bytes(tx.Data)}, at)
		case 3:
			l.read(l.ctx, "eth_call", map[string]any{"to": k, "data": hexutil.Bytes(knot().Call("digest"))}, at)
		default:
			l.read(l.ctx, "eth_getStorageAt", k, digestSlot, at)
		}
	})
	l.every(106, 30, func(*rand.Rand) { l.read(l.ctx, "weft_position") })
	l.every(107, 5, func(*rand.Rand) { l.read(l.ctx, "eth_getBlockByNumber", "latest", false) })
	l.every(120, 100, l.readPast)
	l.clients.Go(func() { l.poll(nil) })
	for _, k := range l.knots[:min(len(l.knots), 8)] {
		l.clients.Go(func() { l.poll([]common.Address{k}) })
	}
}

// poll follows logs as a client does: from the block after the last that it saw.
func (l *load) poll(addresses []common.Address) {
	var next, last hexutil.Uint64
	if l.CallContext(l.active, &next, "eth_blockNumber") != nil {
		return
	}
	for wait.For(l.active, askAgain) && l.CallContext(l.active, &last, "eth_blockNumber") == nil {
		if last = min(last, next+blocksInRange); last >= next && l.read(l.ctx, "eth_getLogs", logsOf(next, last, addresses)).Found() {
			next = last + 1
		}
	}
}

func logsOf(from, to hexutil.Uint64, addresses []common.Address) any {
	return map[string]any{"fromBlock": from, "toBlock": to, "address": addresses}
}

// fetchBlocks reads the blocks from the load's first to last, and their logs.
func (l *load) fetchBlocks(ctx context.Context, last uint64) error {
	var asks errgroup.Group
	asks.SetLimit(8)
	for n := l.firstBlock; uint64(n) <= last; n++ {
		asks.Go(func() error { return l.CallContext(ctx, new(struct{}), "eth_getBlockByNumber", n, false) })
		if (n-l.firstBlock)%blocksInRange == 0 {
			asks.Go(func() error {
				return l.CallContext(ctx, new([]struct{}), "eth_getLogs", logsOf(n, min(n+blocksInRange-1, hexutil.Uint64(last)), nil))
			})
		}
	}
	return asks.Wait()
}
