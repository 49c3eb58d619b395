package txpool_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
)

// This is what seed 144 of the simulation shows a little of.
//
// Four clients send one burst of 200 calls, of 1.35M gas and 13 ms each, and then five calls a second, which
// is a fifteenth of one core. The lane has the six cores that it takes on any machine with twelve. Nothing fails.
// The calls differ from the control's only in that they read the block's number.
//
// Once the lane's unsent attempts take longer to run again than a block lasts, each walk ends too late for the block
// that it aimed at. So it walks again, with one more batch, and never submits anything of anybody's.
func TestCallsThatReadTheBlockDoNotStopTheLane(t *testing.T) {
	for name, readsBlock := range map[string]bool{"control": false, "NUMBER": true} {
		t.Run(name, func(t *testing.T) {
			const clients, slots = 4, 32
			nft, tally := addressIn(0, "nft"), addressIn(1, "tally")
			code := program.New().Op(vm.PUSH0, vm.CALLDATALOAD, vm.DUP1, vm.SLOAD).Push(1).Op(vm.ADD, vm.SWAP1, vm.SSTORE).Push(800_000).Op(vm.MLOAD, vm.POP)
			if readsBlock {
				code.Op(vm.NUMBER)
			}
			n := start(t, setup{gateways: 4, contracts: map[common.Address]cluster.Account{nft: {Code: mint().Bytes()}, tally: {Code: code.Bytes()}}})
			l := n.lane
			l.restartWith(6)
			n.perGas = 0
			n.gateways[0].take(n.newAccount().call(0, tally, word(0).Bytes())).runs(time.Second)
			n.pass(time.Second)
			n.perGas = 10 * time.Nanosecond

			var calls, mints []*submission
			call := func() {
				i := len(calls)
				g := n.gateways[i/clients%len(n.gateways)]
				calls = append(calls, g.takeFrom(fmt.Sprint("client ", i%clients), n.newAccount().call(0, tally, word(i%slots).Bytes())))
			}
			keepHot := func() {
				n.heat(entry.Key{Address: nft})
				n.heat(entry.Key{Address: tally, Kind: entry.Code})
			}
			keepHot()
			for range 200 {
				call()
			}
			for n.now < 40*time.Second {
				if call(); len(calls)%5 == 0 {
					keepHot()
					mints = append(mints, n.gateways[0].takeFrom("other", n.newAccount().call(0, nft, nil)))
				}
				n.pass(200 * ms)
			}

			var longest time.Duration
			for _, s := range mints {
				if longest = max(longest, s.took); !s.answered {
					longest = max(longest, n.now-s.sentAt)
				}
			}
			t.Logf("the lane has finished %d transactions, and run attempts again %d times", l.Counts.Finished, l.Counts.Reruns)
			if longest > 5*time.Second || unanswered(calls) > 25 {
				t.Errorf("another client's mint of another contract has waited for %v; %d of its %d mints and %d of the %d calls have no answer",
					longest, unanswered(mints), len(mints), unanswered(calls), len(calls))
			}
		})
	}
}
