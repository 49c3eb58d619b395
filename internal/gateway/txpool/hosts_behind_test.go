package txpool_test

import (
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"

	"weft.dev/weft/internal/model/cluster"
)

// docs/architecture.md: "A group whose hosts lag by over a second gives no witnesses either, so it holds back just the work
// that would add to its lag", and whoever needs a witness from swamped hosts "waits for up to 5 s".
//
// A call that only emits an event needs no witness that can expire, so nothing holds it back. One client sends
// those at twice the hosts' speed for 30 s. In the control they read a slot too, which is all that the brake acts on.
func TestOneClientCannotLeaveHostsBehindWithoutBound(t *testing.T) {
	for name, code := range map[string]*program.Program{
		"control":       program.New().Op(vm.PUSH0, vm.SLOAD, vm.PUSH0, vm.PUSH0, vm.LOG0),
		"only an event": program.New().Op(vm.PUSH0, vm.PUSH0, vm.LOG0),
	} {
		t.Run(name, func(t *testing.T) {
			emitter, nft := addressIn(0, "emitter"), addressIn(0, "nft")
			n := start(t, setup{contracts: map[common.Address]cluster.Account{emitter: {Code: code.Bytes()}, nft: {Code: mint().Bytes()}}})
			n.hostsNeed = 8 * ms // 400,000 gas at fair.LongestRun's rate, which the pool calls light
			for n.now < 30*time.Second {
				n.burst("flood", 1, emitter, nil)
				n.pass(n.hostsNeed / 2)
			}
			other := n.gateways[0].takeFrom("other", n.newAccount().call(0, nft, nil))
			lag := n.hostsFreeAt - n.now
			other.runs(2 * time.Minute)
			t.Logf("the hosts were %v behind, and another client's mint took %v", lag, other.took)
			if other.took > 10*time.Second {
				t.Errorf("another client's mint waited for %v, after the flood had ended", other.took)
			}
		})
	}
}
