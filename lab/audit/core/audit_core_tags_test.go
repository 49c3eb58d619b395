//go:build slow

package core_test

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
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"

	"weft.dev/weft/internal/model/cluster"
)

// coreAppendPairs appends code that takes three words: a start, a count and a mask. For so many numbers from the start, it reads the slot number<<192, and that slot xor the mask.
func coreAppendPairs(p *program.Program) *program.Program {
	p.Push(32).Op(vm.CALLDATALOAD)
	_, next := p.Jumpdest()
	p.Op(vm.DUP1, vm.PUSH0, vm.CALLDATALOAD, vm.ADD).Push(192).Op(vm.SHL, vm.DUP1, vm.SLOAD, vm.POP).Push(64).Op(vm.CALLDATALOAD, vm.XOR, vm.SLOAD, vm.POP)
	return p.Push(1).Op(vm.SWAP1, vm.SUB, vm.DUP1).Push(next).Op(vm.JUMPI)
}

// coreCollidingMask makes two slots have one entry.Key.Tag about once in 8,000 times, whatever the seed.
// Its first bit goes through entry.Mix's first multiplication unchanged, and the next word undoes what the rest most often makes of it.
func coreCollidingMask() (mask common.Hash) {
	binary.LittleEndian.PutUint64(mask[16:], 1<<63)
	binary.LittleEndian.PutUint64(mask[24:], 0xd553014955530149)
	return mask
}

func corePairsCall(start, count int, mask common.Hash) []byte {
	return slices.Concat(common.BigToHash(big.NewInt(int64(start))).Bytes(), common.BigToHash(big.NewInt(int64(count))).Bytes(), mask[:])
}

// Clients without funds send a few transactions that only read empty slots, and leave. No node fails.
// Each must be answered, and the gateway must be left with nothing to do.
//
// The cache keeps one witness for each tag. A transaction with two keys of one tag never has both witnesses, so it fetches for ever.
func TestAuditATransactionWhoseKeysShareATagEnds(t *testing.T) {
	for name, mask := range map[string]common.Hash{"control": {31: 1}, "crafted": coreCollidingMask()} {
		t.Run(name, func(t *testing.T) {
			const clients, each, pairs = 8, 8, 3400
			reader, counter := coreAddressIn(1, "reader"), coreAddressIn(0, "counter")
			tally := program.New().Op(vm.CALLER, vm.CALLER, vm.SSTORE).Bytes()
			n := coreStart(t, cluster.Shape{Replicas: 1}, map[common.Address]cluster.Account{reader: {Code: coreAppendPairs(program.New()).Bytes()}, counter: {Code: tally}}, false)
			burst := func() time.Duration { // another client's 5,000 calls
				var raws []string
				for range 5000 {
					raws = append(raws, coreCall(counter, nil))
				}
				var open sync.WaitGroup
				s, began := n.dial(0, 1), time.Now()
				for _, raw := range raws {
					open.Add(1)
					s.start(func(json.RawMessage, error) { open.Done() }, "eth_sendRawTransactionSync", raw)
				}
				open.Wait()
				return time.Since(began).Round(time.Millisecond)
			}
			before := burst()

			var unanswered atomic.Int64
			var open sync.WaitGroup
			for c := range clients {
				s := n.dial(0, 10+c)
				for i := range each {
					open.Go(func() {
						if s.send(coreCall(reader, corePairsCall((c*each+i)*pairs, pairs, mask)), 20*time.Second) != nil {
							unanswered.Add(1)
						}
					})
				}
				defer s.conn.Close()
			}
			open.Wait()
			time.Sleep(5 * time.Second)
			t.Log("5 s after the last of their requests has ended:", n.metrics("gateway-0", "weft_gateway_waiting", "busy_seconds", "round_trips"))
			time.Sleep(5 * time.Second)
			t.Log("5 s later:", n.metrics("gateway-0", "weft_gateway_waiting", "busy_seconds", "round_trips"))
			t.Logf("another client's 5,000 calls took %v before, and take %v now", before, burst())
			if unanswered.Load() > 0 {
				t.Errorf("%d of %d transactions had neither a receipt nor a refusal after 20 s", unanswered.Load(), clients*each)
			}
		})
	}
}
