//go:build slow

package pool_test

import (
	"encoding/binary"
	"encoding/json"
	"math/big"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/lab/testnet"
)

// appendPairs appends code that takes three words: a start, a count and a mask. For so many numbers from the start, it reads the slot number<<192, and that slot xor the mask.
func appendPairs(p *program.Program) *program.Program {
	p.Push(32).Op(vm.CALLDATALOAD)
	_, next := p.Jumpdest()
	p.Op(vm.DUP1, vm.PUSH0, vm.CALLDATALOAD, vm.ADD).Push(192).Op(vm.SHL, vm.DUP1, vm.SLOAD, vm.POP).Push(64).Op(vm.CALLDATALOAD, vm.XOR, vm.SLOAD, vm.POP)
	return p.Push(1).Op(vm.SWAP1, vm.SUB, vm.DUP1).Push(next).Op(vm.JUMPI)
}

// collidingMask makes two slots have one entry.Key.Tag about once in 8,000 times, whatever the seed.
// Its first bit goes through entry.Mix's first multiplication unchanged, and the next word undoes what the rest most often makes of it.
func collidingMask() (mask common.Hash) {
	binary.LittleEndian.PutUint64(mask[16:], 1<<63)
	binary.LittleEndian.PutUint64(mask[24:], 0xd553014955530149)
	return mask
}

func pairsCall(start, count int, mask common.Hash) []byte {
	return slices.Concat(common.BigToHash(big.NewInt(int64(start))).Bytes(), common.BigToHash(big.NewInt(int64(count))).Bytes(), mask[:])
}

// Clients without funds send a few transactions that only read empty slots, and leave. No node fails.
// Each must be answered, and the gateway must be left with nothing to do.
//
// The cache keeps one witness for each tag. A transaction with two keys of one tag never has both witnesses, so it fetches for ever.
func TestATransactionWhoseKeysShareATagEnds(t *testing.T) {
	for name, mask := range map[string]common.Hash{"control": {31: 1}, "crafted": collidingMask()} {
		t.Run(name, func(t *testing.T) {
			const clients, each, pairs = 8, 8, 3400
			reader, counter := testnet.AddressIn(1, groups, "reader"), testnet.AddressIn(0, groups, "counter")
			tally := program.New().Op(vm.CALLER, vm.CALLER, vm.SSTORE).Bytes()
			n := testnet.Start(t, devnet.Config{Shape: cluster.Shape{Groups: groups, Replicas: 1}, Genesis: map[common.Address]cluster.Account{reader: {Code: appendPairs(program.New()).Bytes()}, counter: {Code: tally}}})
			burst := func() time.Duration { // another client's 5,000 calls
				var raws []hexutil.Bytes
				for range 5000 {
					raws = append(raws, testnet.Call(counter, nil))
				}
				var open sync.WaitGroup
				s, began := n.Socket(0, 1), time.Now()
				for _, raw := range raws {
					open.Add(1)
					s.Start(func(json.RawMessage, error) { open.Done() }, "eth_sendRawTransactionSync", raw)
				}
				open.Wait()
				return time.Since(began).Round(time.Millisecond)
			}
			before := burst()

			var unanswered atomic.Int64
			var open sync.WaitGroup
			for c := range clients {
				s := n.Socket(0, byte(10+c))
				for i := range each {
					open.Go(func() {
						if s.Send(testnet.Call(reader, pairsCall((c*each+i)*pairs, pairs, mask)), 20*time.Second) != nil {
							unanswered.Add(1)
						}
					})
				}
				defer s.Close()
			}
			open.Wait()
			time.Sleep(5 * time.Second)
			t.Log("5 s after the last of their requests has ended:", n.Metrics("gateway-0", "weft_gateway_waiting", "busy_seconds", "round_trips"))
			time.Sleep(5 * time.Second)
			t.Log("5 s later:", n.Metrics("gateway-0", "weft_gateway_waiting", "busy_seconds", "round_trips"))
			t.Logf("another client's 5,000 calls took %v before, and take %v now", before, burst())
			if unanswered.Load() > 0 {
				t.Errorf("%d of %d transactions had neither a receipt nor a refusal after 20 s", unanswered.Load(), clients*each)
			}
		})
	}
}
