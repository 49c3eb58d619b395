package txpool_test

import (
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"

	"weft.dev/weft/internal/gateway/txpool"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/limits"
)

// tally counts in the slot that its first word names. Without calldata it reads so many of the first slots.
func tally(slots int) []byte {
	p := program.New().Op(vm.CALLDATASIZE, vm.ISZERO).Push(16).Op(vm.JUMPI)
	p.Op(vm.PUSH0, vm.CALLDATALOAD, vm.SLOAD).Push(1).Op(vm.ADD, vm.PUSH0, vm.CALLDATALOAD, vm.SSTORE)
	p.Append(make([]byte, 16-p.Size())).Op(vm.JUMPDEST)
	for slot := range slots {
		p.Push(slot).Op(vm.SLOAD, vm.POP)
	}
	return p.Bytes()
}

// No key is busy, but at every moment a write of one of them is under way.
func TestAReaderOfManyKeysThatAnotherGatewayWritesGetsItsTurn(t *testing.T) {
	for _, name := range []string{"new", "exact"} {
		t.Run(name, func(t *testing.T) {
			const slots = 100
			book := addressIn(0, "book")
			n := start(t, setup{gateways: 2, contracts: map[common.Address]cluster.Account{book: {Code: tally(slots)}}})
			n.hostsTake = 2 * ms
			tx, writes := n.newAccount().call(0, book, nil), 0
			write := func() {
				n.gateways[1].takeFrom("others", n.newAccount().call(0, book, word(writes%slots).Bytes()))
				writes++
			}
			for range 2 * slots {
				write()
				n.step()
			}
			if name == "exact" {
				n.makeVoids(tx, limits.Voids)
			}
			s := n.gateways[0].take(tx)
			n.until("the reader is answered", 4*promptly, func() bool {
				write()
				return s.answered
			})
			s.runs(0)
			n.isLeftEmpty()
		})
	}
}

func TestWaitingForAFullKeyHoldsUpNoOtherKey(t *testing.T) {
	pool, own, both := addressIn(0, "pool"), addressIn(1, "own"), addressIn(0, "both")
	code := program.New().Call(nil, pool, 0, 0, 1, 0, 0).Call(nil, own, 0, 0, 32, 0, 0)
	n := start(t, setup{contracts: map[common.Address]cluster.Account{pool: {Code: readable()}, own: {Code: tally(0)}, both: {Code: code.Bytes()}}})
	n.perGas, n.slowFor = 0, &own
	var flood []*submission
	for range 512 {
		flood = append(flood, n.gateways[0].takeFrom("flood", n.newAccount().call(0, own, word(0).Bytes())))
	}
	n.pass(promptly)
	stop := n.stream(5*ms, pool, nil)
	for range 20 {
		flood = append(flood, n.gateways[0].takeFrom("flood", n.newAccount().call(0, both, nil)))
		n.pass(promptly)
	}
	n.slowFor = nil
	if _, longest := stop(); longest > promptly {
		t.Errorf("a mint waited for %v", longest)
	}
	for _, s := range flood {
		s.runs(time.Second)
	}
	n.isLeftEmpty()
}

// The rival waits in the line of its sender's lock, and all who have come through that line follow its nonce.
func TestARivalThatIsRefusedMayEmptyItsOwnLine(t *testing.T) {
	book := addressIn(0, "book")
	n := start(t, setup{waiting: 1, contracts: map[common.Address]cluster.Account{book: {Code: tally(0)}}})
	g, a, slot := n.gateways[0], n.newAccount(), word(0).Bytes()
	n.perGas = 0
	g.take(a.call(0, book, slot)).runs(promptly)
	var all []*submission
	for nonce := 2; nonce < 100; nonce++ {
		all = append(all, g.take(a.call(uint64(nonce), book, word(nonce).Bytes())))
	}
	n.pass(10 * ms)

	// Three writes of one key run at once. The second then gets its locks, but no core.
	g.busy = cores
	all = append(all, g.take(n.newAccount().call(0, book, slot)), g.take(a.call(1, book, slot)))
	rival := g.take(a.call(1, book, append(slot, 1)))
	tasks := []*txpool.Task{g.Work(), g.Work(), g.Work()}
	for _, task := range tasks {
		g.worker.Run(task)
	}
	for _, task := range tasks {
		g.Step(n.now, func() { g.Done(task, 0) })
		n.pass(10 * ms)
	}
	rival.isRefused(2*time.Second, "overloaded")
	g.busy = 0
	for _, s := range all {
		s.await(time.Second)
	}
	n.isLeftEmpty()
}
