package chaos

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"
	"golang.org/x/sync/errgroup"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/limits"
	"weft.dev/weft/internal/platform/wait"
	"weft.dev/weft/lab/hostile"
	"weft.dev/weft/lab/workload"
)

const (
	outOfGas        ending = "out of gas"
	tooMuchCode     ending = "code limit exceeded"
	tooMuchInitCode ending = "max initcode size"
)

// An abuse takes one limit to its edge, or beyond. Its error says that the network's answer was wrong.
type abuse struct {
	name string
	do   func(context.Context, *attacker, *rand.Rand) error
}

var (
	gatewayLimits = cluster.Limits{}.WithDefaults()
	nobody        = common.Address{'n'}
	modexp        = common.Address{19: 5}
	blake2F       = common.Address{19: 9}
)

var abuses = []abuse{
	{"the largest transaction", sized(limits.TxBytes, succeeds)},
	{"a byte more", sized(limits.TxBytes+1, "oversized data")},
	{"a run of the largest transactions", longRun},
	{"more gas than the cap", func(ctx context.Context, a *attacker, _ *rand.Rand) error {
		return a.run(ctx, &workload.Tx{To: &nobody, Gas: limits.TxGas + 1}, "gas limit too high")
	}},
	{"the largest init code", program(make([]byte, params.MaxInitCodeSize), succeeds, succeeds)},
	{"larger init code", program(make([]byte, params.MaxInitCodeSize+1), tooMuchInitCode, tooMuchInitCode)},
	{"the largest contract", program(hostile.Fill(params.MaxCodeSize), succeeds, succeeds)},
	{"a larger contract", program(hostile.Fill(params.MaxCodeSize+1), fails, "max code size")},

	{"the most code", inspect(limits.Codes, succeeds)},
	{"more code", inspect(limits.Codes+1, tooMuchCode)},
	{"more code in every other block", func(ctx context.Context, a *attacker, _ *rand.Rand) error {
		return a.run(ctx, &workload.Tx{To: &a.fickle, Data: a.contracts[:32*limits.Codes]}, succeeds, fails, tooMuchCode)
	}},

	{"the most slots read", program(hostile.ReadSlots(7800), succeeds, succeeds)},
	{"more slots read", program(hostile.ReadSlots(8000), fails, outOfGas)},
	{"the most slots written", program(hostile.WriteSlots(750), succeeds, succeeds)},
	{"more slots written", program(hostile.WriteSlots(760), fails, outOfGas)},
	{"the most accounts", program(hostile.ReadAccounts(6300), succeeds, succeeds)},

	{"the most logs", logs(40_000, 0)},
	{"the largest logs", logs(4, 500_000)},
	{"larger logs", program(hostile.Log(4, 530_000), fails, outOfGas)},
	{"the largest revert", program(hostile.Revert(2_900_000), fails, "execution reverted")},
	{"a larger revert", program(hostile.Revert(limits.OutputBytes), fails, outOfGas)},

	{"the deepest calls", func(ctx context.Context, a *attacker, r *rand.Rand) error {
		return a.runAndCall(ctx, r, &a.recursor, make([]byte, r.IntN(8<<10)), succeeds, succeeds)
	}},
	{"many calls with large inputs", program(hostile.Call(nobody, 100_000, 1<<20), succeeds, succeeds)},
	{"the longest BLAKE2F", program(hostile.CallWith(blake2F, binary.BigEndian.AppendUint32(nil, 16_000_000), 213), succeeds, succeeds)},
	{"a longer BLAKE2F", program(hostile.CallWith(blake2F, []byte{0xff, 0xff, 0xff, 0xff}, 213), fails, "invalid opcode")},
	{"the longest MODEXP", program(hostile.CallWith(modexp, modexpOf(1024), 96+2*1024+32), succeeds, succeeds)},
	{"a longer MODEXP", program(hostile.CallWith(modexp, modexpOf(1025), 96+2*1025+32), fails, "invalid opcode")},
	{"a precompile until gas runs out", func(ctx context.Context, a *attacker, r *rand.Rand) error {
		to := pick(r, []common.Address{{18: 1}, {19: byte(1 + r.IntN(0x11))}, {19: byte(1 + r.IntN(0x11))}})
		code := hostile.Call(to, 1<<20, pick(r, []int{0, 64, 128, 160, 192, 213, 256, 288, 384, 512, 192 << 10}))
		return a.runAndCall(ctx, r, nil, code, fails, outOfGas)
	}},

	{"the largest request", request(padded(gatewayLimits.RequestBytes), succeeds)},
	{"a larger request", request(padded(gatewayLimits.RequestBytes+1), "larger than this gateway accepts")},
	{"the largest batch", request(batch(gatewayLimits.BatchCalls, hostile.Request("eth_chainId")), succeeds)},
	{"a larger batch", request(batch(gatewayLimits.BatchCalls+1, hostile.Request("eth_chainId")), "batch too large")},
	{"a batch of large replies", request(batch(50, hostile.Request("eth_call", map[string]any{"data": hexutil.Bytes(hostile.Revert(2 << 20))})), "execution reverted", "response too large")},
	{"every filter", hoardFilters},
	{"requests that are never finished", stallRequests},
}

// targets are the contracts that the attacker has deployed.
type targets struct {
	byHash, bySize, fickle, recursor common.Address
	contracts                        []byte // with different code, as an inspector's calldata
}

// largeContracts have more code together than a few pieces of it.
const largeContracts = 180

func (a *attacker) deployTargets(ctx context.Context) error {
	var sends errgroup.Group
	sends.SetLimit(8)
	deploy := func(code []byte) (from *workload.Account, contract common.Address) {
		from = a.account()
		sends.Go(func() error { return a.run(ctx, &workload.Tx{From: from, Data: code}, succeeds) })
		return from, crypto.CreateAddress(from.Address, 0)
	}
	_, a.byHash = deploy(hostile.Inspector(vm.EXTCODEHASH, false))
	_, a.bySize = deploy(hostile.Inspector(vm.EXTCODESIZE, false))
	_, a.fickle = deploy(hostile.Inspector(vm.EXTCODEHASH, true))
	_, a.recursor = deploy(hostile.Recursor())
	for len(a.contracts) < 32*limits.Codes {
		count, size := 400, 32
		if len(a.contracts) < 32*largeContracts {
			count, size = 3, params.MaxCodeSize
		}
		from, _ := deploy(hostile.Spawn(count, size))
		a.contracts = append(a.contracts, hostile.Spawned(from.Address, 0, count)...)
	}
	return sends.Wait()
}

// run sends a transaction, by default from a new account and with all the gas that it may have.
func (a *attacker) run(ctx context.Context, tx *workload.Tx, want ...ending) error {
	if tx.From == nil {
		tx.From = a.account()
	}
	if tx.Gas == 0 {
		tx.Gas = limits.TxGas
	}
	got, err := a.transact(ctx, a.sign(tx))
	return expect(got, err, want...)
}

// runAndCall does the same as a transaction and as a call, at once.
func (a *attacker) runAndCall(ctx context.Context, r *rand.Rand, to *common.Address, data []byte, asTransaction, asCall ending) error {
	var both errgroup.Group
	both.Go(func() error { return a.run(ctx, &workload.Tx{To: to, Data: data}, asTransaction) })
	both.Go(func() error { return a.simulate(ctx, r, to, data, asCall) })
	return both.Wait()
}

type action = func(context.Context, *attacker, *rand.Rand) error

func program(code []byte, asTransaction, asCall ending) action {
	return func(ctx context.Context, a *attacker, r *rand.Rand) error {
		return a.runAndCall(ctx, r, nil, code, asTransaction, asCall)
	}
}

// inspect looks at so many codes, the inspector's own among them.
func inspect(codes int, want ending) action {
	return func(ctx context.Context, a *attacker, r *rand.Rand) error {
		asTransaction := []ending{want}
		if want == tooMuchCode && !a.stopping.Load() { // a gateway that can't rule out a duplicate has to save it
			asTransaction = append(asTransaction, fails)
		}
		to, data := pick(r, []*common.Address{&a.byHash, &a.bySize}), a.contracts[:32*(codes-1)]
		return errors.Join(a.run(ctx, &workload.Tx{To: to, Data: data}, asTransaction...), a.simulate(ctx, r, to, data, want))
	}
}

// logs waits afterwards, so that no range of blocks that the other clients ask for has more than one answer holds.
func logs(count, bytes int) action {
	return func(ctx context.Context, a *attacker, r *rand.Rand) error {
		defer wait.For(ctx, 1500*time.Millisecond)
		return a.runAndCall(ctx, r, nil, hostile.Log(count, bytes), succeeds, succeeds)
	}
}

// ofSize returns a transaction that has exactly so many bytes once it is signed.
func (a *attacker) ofSize(from *workload.Account, nonce uint64, bytes int) *workload.Tx {
	tx := &workload.Tx{From: from, Nonce: nonce, To: &nobody, Gas: limits.TxGas, Data: make([]byte, bytes)}
	for excess := len(a.sign(tx)) - bytes; excess != 0; excess = len(a.sign(tx)) - bytes {
		tx.Gas-- // a signature's length varies
		tx.Data = make([]byte, len(tx.Data)-excess)
	}
	return tx
}

func sized(bytes int, want ending) action {
	return func(ctx context.Context, a *attacker, _ *rand.Rand) error {
		return a.run(ctx, a.ofSize(a.account(), 0, bytes), want)
	}
}

// longRun sends the first nonce last, so that all become ready at once.
func longRun(ctx context.Context, a *attacker, _ *rand.Rand) error {
	var sends errgroup.Group
	from := a.account()
	for nonce := limits.SubmitBytes/limits.TxBytes + 5; nonce >= 0; nonce-- {
		if nonce == 0 {
			wait.For(ctx, 300*time.Millisecond)
		}
		sends.Go(func() error { return a.run(ctx, a.ofSize(from, uint64(nonce), limits.TxBytes), succeeds) })
	}
	return sends.Wait()
}

// modexpOf is the start of an input whose base and modulus have a length. All that follows may be zero.
func modexpOf(bytes int) []byte {
	length := common.LeftPadBytes(binary.BigEndian.AppendUint32(nil, uint32(bytes)), 32)
	return slices.Concat(length, common.Hash{31: 32}.Bytes(), length)
}

func request(body func() []byte, want ...ending) action {
	return func(ctx context.Context, a *attacker, _ *rand.Rand) error { return a.ask(ctx, body(), want...) }
}

func padded(size int) func() []byte {
	return func() []byte {
		call := hostile.Request("eth_chainId")
		return append(call, bytes.Repeat([]byte{' '}, size-len(call))...)
	}
}

func batch(calls int, call []byte) func() []byte {
	return func() []byte {
		return fmt.Appendf(nil, "[%s]", bytes.Join(slices.Repeat([][]byte{call}, calls), []byte{','}))
	}
}

// hoardTime is how long the attacker keeps what it has taken, for bystanders to run into.
const hoardTime = 500 * time.Millisecond

func hoardFilters(ctx context.Context, a *attacker, _ *rand.Rand) error {
	ctx, cancel := context.WithTimeout(ctx, attackWait)
	defer cancel()
	gateway, perBatch := a.gateways[a.any()], gatewayLimits.BatchCalls
	var removals [][]byte
	for range gatewayLimits.Filters/perBatch + 1 {
		reply, _ := gateway.Post(ctx, batch(perBatch, hostile.Request("eth_newBlockFilter"))()) // whatever it gets will do
		for _, id := range reply.Get("#.result").Array() {
			removals = append(removals, hostile.Request("eth_uninstallFilter", id.Str))
		}
	}
	wait.For(ctx, hoardTime)
	for some := range slices.Chunk(removals, perBatch) {
		_, _ = gateway.Post(ctx, fmt.Appendf(nil, "[%s]", bytes.Join(some, []byte{','})))
	}
	return nil
}

// stallRequests begins more requests than a gateway has memory for, and then ever smaller ones to take what is left.
func stallRequests(ctx context.Context, a *attacker, _ *rand.Rand) error {
	const largest = 2 << 20 // for which a gateway sets twice as much aside
	ctx, cancel := context.WithCancel(ctx)
	var stalled sync.WaitGroup
	defer stalled.Wait()
	defer cancel()
	gateway, zeros := a.gateways[a.any()], make([]byte, largest)
	for i := 0; i < gatewayLimits.HeldBytes/largest/2 && wait.For(ctx, 2*time.Millisecond); i++ {
		stalled.Go(func() { gateway.Stall(ctx, zeros) })
	}
	for size := largest; size > 0 && wait.For(ctx, 10*time.Millisecond); size /= 2 {
		stalled.Go(func() { gateway.Stall(ctx, zeros[:size]) })
	}
	wait.For(ctx, hoardTime)
	return nil
}
