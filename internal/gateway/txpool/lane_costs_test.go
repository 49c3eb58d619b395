package txpool_test

import (
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/lab/known"
)

// leaveToSlowHosts has one client send two waves of calls whose hosts finish none. It returns how many the log has taken.
func leaveToSlowHosts(t *testing.T, calls, size int) int {
	book := addressIn(0, "book")
	n := start(t, setup{contracts: map[common.Address]cluster.Account{book: {Code: tally(0)}}})
	n.perGas, n.slowFor = 0, &book
	for range 2 {
		n.burst("flood", calls/2, book, make([]byte, size))
		n.pass(300 * ms)
	}
	return len(n.log)
}

func TestAClientLeavesFewBytesToSlowHosts(t *testing.T) {
	known.Bug(t, 504).FailsWith("that is more than 8")
	const size = 64 << 10
	if left := leaveToSlowHosts(t, 300, size) * size >> 20; left > 8 {
		t.Errorf("it has left %d MiB, and that is more than 8", left)
	}
}

func TestAClientLeavesFewEntriesToSlowHosts(t *testing.T) {
	known.Bug(t, 504).FailsWith("that is more than 4500")
	if left := leaveToSlowHosts(t, 9000, 32); left > 4500 {
		t.Errorf("it has left %d, and that is more than 4500", left)
	}
}

// Every eleventh mint passes its budget of gas, so its gateway submits it, in a race with the lane.
func TestHeavyCallsAmongLightOnesAreNotVoid(t *testing.T) {
	known.Bug(t, 505).FailsWith("attempts were void")
	const mints, every, end = 200, 11, 100
	code := mint().Push(every).Op(vm.PUSH0, vm.SLOAD, vm.MOD).Push(end).Op(vm.JUMPI).Append(burn(program.New()).Bytes())
	code.Append(make([]byte, end-code.Size())).Op(vm.JUMPDEST)
	nft := addressIn(0, "nft")
	for _, perGas := range []time.Duration{0, 1, 5} {
		t.Run(perGas.String(), func(t *testing.T) {
			n := start(t, setup{contracts: map[common.Address]cluster.Account{nft: {Code: code.Bytes()}}})
			n.noPages, n.perGas = true, perGas
			longestOf(n.burst("client", 1, nft, nil))
			n.heat(entry.Key{Address: nft})
			longestOf(n.burst("client", mints-1, nft, nil))
			stop := n.stream(ms, nft, nil)
			n.pass(mints * ms)
			stop()
			if voids := n.voids(); voids > 0 {
				t.Errorf("%d attempts were void", voids)
			}
		})
	}
}

// Gateways that each turn to their own lane spoil each other's chains.
func TestOneLaneTakesOverFromOneThatHearsNoHost(t *testing.T) {
	n := startHot(t, setup{gateways: 3})
	stop := n.stream(5*ms, hot, nil)
	n.pass(time.Second)
	n.lane.holdQuestions[others] = true
	n.pass(7 * time.Second)
	_, longest := stop()
	atMost(n, "the longest wait", longest, time.Second)
	atMost(n, "voids", n.voids(), 100)
}
