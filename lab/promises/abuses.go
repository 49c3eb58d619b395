package main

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
	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"
	"golang.org/x/sync/errgroup"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/limits"
	"weft.dev/weft/lab/hostile"
	"weft.dev/weft/lab/workload"
)

const (
	outOfGas        ending = "out of gas"
	anyAnswer       ending = ""
	tooMuchCode     ending = "code limit exceeded"
	tooMuchInitCode ending = "max initcode size"
)

// An abuse takes one limit to its edge, or beyond. Its error says that the network's answer was wrong.
type abuse struct {
	name string
	do   func(context.Context, *abuser, *rand.Rand) error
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
	{"more gas than the cap", func(ctx context.Context, a *abuser, _ *rand.Rand) error {
		return a.run(ctx, &workload.Tx{To: &nobody, Gas: limits.TxGas + 1}, "gas limit too high")
	}},
	{"the largest init code", runs(make([]byte, params.MaxInitCodeSize), succeeds, succeeds)},
	{"larger init code", runs(make([]byte, params.MaxInitCodeSize+1), tooMuchInitCode, tooMuchInitCode)},
	{"the largest contract", runs(hostile.Fill(params.MaxCodeSize), succeeds, succeeds)},
	{"a larger contract", runs(hostile.Fill(params.MaxCodeSize+1), runsAndFails, "max code size")},

	{"the most code", inspect(limits.Codes, succeeds)},
	{"more code", inspect(limits.Codes+1, tooMuchCode)},
	{"more code in every other block", func(ctx context.Context, a *abuser, _ *rand.Rand) error {
		return a.run(ctx, &workload.Tx{To: &a.fickle, Data: a.contracts[:32*limits.Codes]}, succeeds, runsAndFails, tooMuchCode)
	}},

	{"the most slots read", runs(hostile.ReadSlots(7800), succeeds, succeeds)},
	{"more slots read", runs(hostile.ReadSlots(8000), runsAndFails, outOfGas)},
	{"the most slots written", runs(hostile.WriteSlots(750), succeeds, succeeds)},
	{"more slots written", runs(hostile.WriteSlots(760), runsAndFails, outOfGas)},
	{"the most accounts", runs(hostile.ReadAccounts(6300), succeeds, succeeds)},

	{"a slow way to a hot key", func(ctx context.Context, a *abuser, r *rand.Rand) error {
		p, mint := program.New().Push(30_000), compiled.Selectors["mint"]
		_, round := p.Jumpdest()
		p.Push(32).Op(vm.PUSH0, vm.KECCAK256, vm.PUSH0, vm.MSTORE).Push(1).Op(vm.SWAP1, vm.SUB, vm.DUP1).Push(round).Op(vm.JUMPI)
		return a.runAndCall(ctx, r, nil, p.Mstore(mint, 0).Call(nil, pick(r, a.mints[:]), 0, 0, len(mint), 0, 0).Bytes(), succeeds, succeeds)
	}},

	{"the most logs", logs(40_000, 0)},
	{"the largest logs", logs(4, 500_000)},
	{"larger logs", runs(hostile.Log(4, 530_000), runsAndFails, outOfGas)},
	{"the largest revert", runs(hostile.Revert(2_900_000), runsAndFails, "execution reverted")},
	{"a larger revert", runs(hostile.Revert(limits.OutputBytes), runsAndFails, outOfGas)},

	{"the deepest calls", func(ctx context.Context, a *abuser, r *rand.Rand) error {
		return a.runAndCall(ctx, r, &a.recursor, make([]byte, r.IntN(8<<10)), succeeds, succeeds)
	}},
	{"many calls with large inputs", runs(hostile.Call(nobody, 100_000, 1<<20), succeeds, succeeds)},
	{"the longest BLAKE2F", runs(hostile.CallWith(blake2F, binary.BigEndian.AppendUint32(nil, 16_000_000), 213), succeeds, succeeds)},
	{"a longer BLAKE2F", runs(hostile.CallWith(blake2F, []byte{0xff, 0xff, 0xff, 0xff}, 213), runsAndFails, "invalid opcode")},
	{"the longest MODEXP", runs(hostile.CallWith(modexp, modexpOf(1024), 96+2*1024+32), succeeds, succeeds)},
	{"a longer MODEXP", runs(hostile.CallWith(modexp, modexpOf(1025), 96+2*1025+32), runsAndFails, "invalid opcode")},
	{"a precompile until gas runs out", func(ctx context.Context, a *abuser, r *rand.Rand) error {
		to := pick(r, []common.Address{{18: 1}, {19: byte(1 + r.IntN(0x11))}, {19: byte(1 + r.IntN(0x11))}})
		code := hostile.Call(to, 1<<20, pick(r, []int{0, 64, 128, 160, 192, 213, 256, 288, 384, 512, 192 << 10}))
		return a.runAndCall(ctx, r, nil, code, runsAndFails, outOfGas)
	}},

	{"the largest request", posted(padded(gatewayLimits.RequestBytes), succeeds)},
	{"a larger request", posted(padded(gatewayLimits.RequestBytes+1), "larger than this gateway accepts")},
	{"the largest batch", posted(batch(gatewayLimits.BatchCalls, hostile.Request("eth_chainId")), succeeds)},
	{"a larger batch", posted(batch(gatewayLimits.BatchCalls+1, hostile.Request("eth_chainId")), "batch too large")},
	{"a batch of large replies", posted(batch(50, hostile.Request("eth_call", map[string]any{"data": hexutil.Bytes(hostile.Revert(2 << 20))})), "execution reverted", "response too large")},
	{"a batch of what is no transaction", posted(batch(1000, hostile.Request("eth_sendRawTransaction", "0x02f8")), anyAnswer)},
	{"a batch of unknown receipts", posted(batch(100, hostile.Request("eth_getTransactionReceipt", common.Hash{1})), succeeds)},
	{"a search of all blocks", posted(batch(1, hostile.Request("eth_getLogs", object{"fromBlock": "0x0", "topics": []common.Hash{{1}}})), anyAnswer)},
	{"endless nesting", posted(func() []byte { return bytes.Repeat([]byte{'['}, 1<<20) }, anyAnswer)},
	{"every filter", hoardFilters},
	{"requests that are never finished", stallRequests},
}

// targets are the contracts that the abuser has deployed.
type targets struct {
	byHash, bySize, fickle, recursor common.Address
	contracts                        []byte // with different code, as an inspector's calldata
}

// largeContracts have more code together than a few pieces of it.
const largeContracts = 180

func (a *abuser) deployTargets(ctx context.Context) error {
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

// runAndCall does the same as a transaction and as a call, at once.
func (a *abuser) runAndCall(ctx context.Context, r *rand.Rand, to *common.Address, data []byte, asTransaction, asCall ending) error {
	var both errgroup.Group
	both.Go(func() error { return a.run(ctx, &workload.Tx{To: to, Data: data}, asTransaction) })
	both.Go(func() error { return a.simulate(ctx, r, to, data, asCall) })
	return both.Wait()
}

type action = func(context.Context, *abuser, *rand.Rand) error

func runs(code []byte, asTransaction, asCall ending) action {
	return func(ctx context.Context, a *abuser, r *rand.Rand) error {
		return a.runAndCall(ctx, r, nil, code, asTransaction, asCall)
	}
}

// inspect looks at so many codes, the inspector's own among them.
func inspect(codes int, want ending) action {
	return func(ctx context.Context, a *abuser, r *rand.Rand) error {
		asTransaction := []ending{want}
		if want == tooMuchCode && !a.isMended.Load() { // a gateway that can't rule out a duplicate has to save it
			asTransaction = append(asTransaction, runsAndFails)
		}
		to, data := pick(r, []*common.Address{&a.byHash, &a.bySize}), a.contracts[:32*(codes-1)]
		return errors.Join(a.run(ctx, &workload.Tx{To: to, Data: data}, asTransaction...), a.simulate(ctx, r, to, data, want))
	}
}

// logs waits afterwards, so that no range of blocks that the other clients ask for has more than one answer holds.
func logs(count, bytes int) action {
	return func(ctx context.Context, a *abuser, r *rand.Rand) error {
		defer sleep(ctx, 1500*time.Millisecond)
		return a.runAndCall(ctx, r, nil, hostile.Log(count, bytes), succeeds, succeeds)
	}
}

// ofSize returns a transaction that has exactly so many bytes once it is signed.
func (a *abuser) ofSize(from *workload.Account, nonce uint64, bytes int) *workload.Tx {
	tx := &workload.Tx{From: from, Nonce: nonce, To: &nobody, Gas: limits.TxGas, Data: make([]byte, bytes)}
	for excess := len(signDrawn(tx).raw) - bytes; excess != 0; excess = len(signDrawn(tx).raw) - bytes {
		tx.Gas-- // a signature's length varies
		tx.Data = make([]byte, len(tx.Data)-excess)
	}
	return tx
}

func sized(bytes int, want ending) action {
	return func(ctx context.Context, a *abuser, _ *rand.Rand) error {
		return a.run(ctx, a.ofSize(a.account(), 0, bytes), want)
	}
}

// longRun sends the first nonce last, so that all become ready at once.
func longRun(ctx context.Context, a *abuser, _ *rand.Rand) error {
	var sends errgroup.Group
	from := a.account()
	for nonce := limits.SubmitBytes/limits.TxBytes + 5; nonce >= 0; nonce-- {
		if nonce == 0 {
			sleep(ctx, 300*time.Millisecond)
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

func posted(body func() []byte, want ...ending) action {
	return func(ctx context.Context, a *abuser, _ *rand.Rand) error { return a.post(ctx, body(), want...) }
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

// hoardTime is how long the abuser keeps what it has taken, for bystanders to run into.
const hoardTime = 500 * time.Millisecond

func hoardFilters(ctx context.Context, a *abuser, _ *rand.Rand) error {
	ctx, cancel := context.WithTimeout(ctx, attackWait)
	defer cancel()
	gateway, perBatch := a.poster(), gatewayLimits.BatchCalls
	var removals [][]byte
	for range gatewayLimits.Filters/perBatch + 1 {
		reply, _ := gateway.Post(ctx, batch(perBatch, hostile.Request("eth_newBlockFilter"))()) // whatever it gets will do
		for _, id := range reply.Get("#.result").Array() {
			removals = append(removals, hostile.Request("eth_uninstallFilter", id.Str))
		}
	}
	sleep(ctx, hoardTime)
	for some := range slices.Chunk(removals, perBatch) {
		_, _ = gateway.Post(ctx, fmt.Appendf(nil, "[%s]", bytes.Join(some, []byte{','})))
	}
	return nil
}

// stallRequests begins more requests than a gateway has memory for, and then ever smaller ones to take what is left.
func stallRequests(ctx context.Context, a *abuser, _ *rand.Rand) error {
	const largest = 2 << 20 // for which a gateway sets twice as much aside
	ctx, cancel := context.WithCancel(ctx)
	var stalled sync.WaitGroup
	defer stalled.Wait()
	defer cancel()
	gateway, zeros := a.poster(), make([]byte, largest)
	for i := 0; i < gatewayLimits.HeldBytes/largest/2 && sleep(ctx, 2*time.Millisecond); i++ {
		stalled.Go(func() { gateway.Stall(ctx, zeros) })
	}
	for size := largest; size > 0 && sleep(ctx, 10*time.Millisecond); size /= 2 {
		stalled.Go(func() { gateway.Stall(ctx, zeros[:size]) })
	}
	sleep(ctx, hoardTime)
	return nil
}
