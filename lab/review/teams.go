package review

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"math/big"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/lab/hostile"
)

const (
	hostileTeam, noisyTeam = "hostile", "noisy"

	noisyRate = 150 // transactions a second, or about 10 million gas
	attackGap = 250 * time.Millisecond
)

// attack has the hostile team send the heaviest transactions, whose receipts are replayed like any other, and worse requests.
func (c *client) attack(via *recorder, end time.Time) {
	var all sync.WaitGroup
	defer all.Wait()
	ctx, cancel := context.WithDeadline(context.Background(), end)
	defer cancel()
	for ; time.Now().Before(end); time.Sleep(attackGap) {
		s, d := newSender(must(crypto.GenerateKey())), c.drawAbuse()
		s.via = via
		all.Go(func() {
			t := c.signAs(c.signer, s, &types.DynamicFeeTx{To: d.to, Data: d.data, Gas: 1 << 24})
			if rand.N(3) > 0 || !c.send(rand.N(len(c.urls)), t, time.Duration(1+rand.N(200))*time.Millisecond).saved() {
				c.settle(t)
			}
		})
		all.Go(func() { pester(ctx, pick(via.urls), d) })
	}
}

func (c *client) drawAbuse() deed {
	// It takes milliseconds, and then uses the busiest contract, or mints, whose slots follow the last mint's.
	slowly := func(to common.Address, data []byte) []byte {
		p := program.New().Push(30_000)
		_, round := p.Jumpdest()
		p.Push(32).Op(vm.PUSH0, vm.KECCAK256, vm.PUSH0, vm.MSTORE).Push(1).Op(vm.SWAP1, vm.SUB, vm.DUP1).Push(round).Op(vm.JUMPI)
		return p.Mstore(data, 0).Call(nil, to, 0, 0, len(data), 0, 0).Bytes()
	}
	return pick([]deed{
		{data: slowly(c.knots[0], knot.Call("stir", number(1e9)))},
		{data: slowly(c.mint, mint.Call("mint", big.NewInt(2)))},
		{data: hostile.ReadSlots(pick([]int{7800, 8000}))},
		{data: hostile.WriteSlots(pick([]int{750, 760}))},
		{data: hostile.ReadAccounts(6300)},
		{data: hostile.Log(1000, 0)},
		{data: hostile.Log(2, 200_000)},
		{data: hostile.Revert(500_000)},
		{data: hostile.Spawn(100, 32)},
		{data: hostile.Call(holder(), 100_000, 1<<20)},
		{data: hostile.CallWith(common.Address{19: 9}, binary.BigEndian.AppendUint32(nil, 4_000_000), 213)},
		{to: new(holder()), data: make([]byte, pick([]int{130_000, 132_000}))},
	})
}

// pester makes one request that is costly, malformed or never finished. Its answer is not recorded: what counts is the others'.
func pester(ctx context.Context, url string, d deed) {
	ctx, cancel := context.WithTimeout(ctx, sendWait)
	defer cancel()
	gateway, args := hostile.Dial(url), callArgs{d.to, d.data}
	defer gateway.Close()
	noise := binary.BigEndian.AppendUint64([]byte{2, 0xf8}, rand.Uint64())
	batch := func(n int, request []byte) []byte {
		return fmt.Appendf(nil, "[%s]", bytes.Join(slices.Repeat([][]byte{request}, n), []byte{','}))
	}
	switch rand.N(7) {
	case 0:
		gateway.Stall(ctx, make([]byte, 2<<20))
	case 1:
		gateway.Post(ctx, batch(4, hostile.Request("eth_call", args, "latest")))
	case 2:
		gateway.Call(ctx, "debug_traceCall", args, "latest", map[string]string{"tracer": "callTracer"})
	case 3:
		gateway.Post(ctx, batch(1000, hostile.Request(sendPlain, hexutil.Bytes(noise))))
	case 4:
		gateway.Post(ctx, bytes.Repeat([]byte{'['}, 1<<20))
	case 5:
		gateway.Post(ctx, batch(100, hostile.Request("eth_getTransactionReceipt", crypto.Keccak256Hash(noise))))
	default:
		gateway.Call(ctx, "eth_getLogs", map[string]any{"fromBlock": "0x0", "topics": []common.Hash{crypto.Keccak256Hash(noise)}})
	}
}

// parrot has the noisy team, which is over its quota, send again what anybody has had saved, lately or long ago.
func (c *client) parrot(via *recorder, end time.Time) {
	var all sync.WaitGroup
	defer all.Wait()
	for ; time.Now().Before(end); time.Sleep(10 * time.Millisecond) {
		if t := c.recent(); t.saved.Load() && t.via.team != hostileTeam {
			all.Go(func() { via.ask(readWait+time.Second, sendSync, t.raw, readWait.Milliseconds()) })
		}
	}
}

// checkQuota demands that a quota refuses only its own team, never a duplicate, and enough to hold the team's average.
func (h *history) checkQuota(v *verdicts, gasPerSecond float64) {
	var gas float64
	first, last, refusals := never, instant(0), 0
	for _, s := range h.stories {
		for _, c := range s.submissions {
			if c.overQuota() {
				refusals++
				v.expect(5, "quotas' refusals that went to their team", c.Team == noisyTeam, "%s at %d: %s", s.Hash(), c.Ended, c.Error)
			}
			if c.Team == noisyTeam && c.Began > s.saved && (c.found() || c.Code != 0) {
				v.expect(4, "duplicates not refused by a quota", !c.overQuota(), "%s was saved, and at %d got %q", s.Hash(), c.Ended, c.Error)
			}
		}
		if s.receipt != nil && !slices.ContainsFunc(s.submissions, func(c *call) bool { return c.Team != noisyTeam }) {
			gas, first, last = gas+float64(s.receipt.GasUsed), min(first, s.sent()), max(last, s.saved)
		}
	}
	if gasPerSecond == 0 {
		return
	}
	// Each gateway that is killed forgets its last charges, and each that starts has a burst. A quarter allows for those.
	seconds := time.Duration(last - first).Seconds()
	v.remark("the noisy team was refused %d times, and used %.0f%% of its quota of gas", refusals, 100*gas/seconds/gasPerSecond)
	v.expect(5, "runs in which the quota held", refusals > 0 && gas <= 1.25*gasPerSecond*(seconds+2), "%.0f gas in %.0f s", gas, seconds)
}
