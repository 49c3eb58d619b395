package txpool_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"

	"weft.dev/weft/internal/gateway/txpool"
	"weft.dev/weft/internal/model/cluster"
)

// A chainedCore does all of a gateway's work, and can be further ahead of the pool than the network's cores are.
type chainedCore struct {
	*gateway
	ahead   int // the most tasks that it finishes before the pool takes any
	chained int // tasks that followed another
}

func (c *chainedCore) work() {
	for task := c.Work(); task != nil; task = c.Work() {
		var finished []*txpool.Task
		for task != nil {
			c.worker.Run(task)
			if finished, task = append(finished, task), task.Next(); task != nil {
				c.chained++
			}
			for ; len(finished) >= c.ahead || task == nil && len(finished) > 0; finished = finished[1:] {
				c.Step(c.n.now, func() { c.Done(finished[0], 10*time.Microsecond) })
			}
		}
	}
}

// Every eleventh mint does what its earlier runs did not, and so spoils those behind it in its chain.
func TestAChainThatBreaksLosesNoJob(t *testing.T) {
	const mints, every = 200, 11
	table := map[common.Hash]common.Hash{}
	for i := 1; i <= mints; i++ {
		table[word(1000+i)] = word(5000 + i)
	}
	for name, detour := range map[string]*program.Program{
		"over its budget": burn(program.New()),
		"an unknown key":  program.New().Op(vm.PUSH0, vm.SLOAD).Push(1000).Op(vm.ADD, vm.SLOAD, vm.SLOAD),
	} {
		for _, ahead := range []int{1, 3, txpool.MaxChain} {
			t.Run(fmt.Sprint(name, ", ", ahead, " ahead"), func(t *testing.T) {
				const end = 100
				code := mint().Push(every).Op(vm.PUSH0, vm.SLOAD, vm.MOD).Push(end).Op(vm.JUMPI).Append(detour.Bytes())
				code.Append(make([]byte, end-code.Size())).Op(vm.JUMPDEST)
				nft := addressIn(0, "nft")
				n := start(t, setup{contracts: map[common.Address]cluster.Account{nft: {Code: code.Bytes(), Storage: table}}})
				g := n.gateways[0]
				n.noPages = true
				g.take(n.newAccount().call(0, nft, nil)).runs(promptly)

				core := &chainedCore{gateway: g, ahead: ahead}
				g.busy = cores
				var all []*submission
				for range mints - 1 {
					all = append(all, g.take(n.newAccount().call(0, nft, nil)))
				}
				n.until("all have ended", 5*time.Second, func() bool {
					core.work()
					if err := g.Check(); err != nil {
						t.Fatal(err)
					}
					return g.Status().Jobs == 0
				})
				for _, s := range all {
					s.runs(0)
				}
				if len(n.log) != mints || core.chained <= mints { // without a break, each would be in one chain at most
					t.Errorf("%d attempts, and %d tasks in chains", len(n.log), core.chained)
				}
				g.busy = 0
				n.isLeftEmpty()
			})
		}
	}
}

// The first of them are turned down, since the log lacks their code. Others fill the key before they come back.
func TestAKeysUnfinishedAttemptsAreBounded(t *testing.T) {
	const bound = txpool.MaxKeyAttempts
	nft := addressIn(0, "nft")
	n := start(t, setup{contracts: map[common.Address]cluster.Account{nft: {Code: mint().Bytes()}}})
	g := n.gateways[0]
	n.perGas, n.slowFor = 0, &nft
	var all []*submission
	for range 3 * bound {
		all = append(all, g.take(n.newAccount().call(0, nft, nil)))
	}
	n.pass(500 * ms)
	unfinished := len(n.log)
	for _, s := range all {
		if s.answered {
			unfinished--
		}
	}
	// Those in the key's queue are past its line already when the first of them reaches the bound.
	if unfinished < bound || unfinished > bound+txpool.MaxQueue {
		t.Errorf("%d attempts are unfinished", unfinished)
	}
	g.take(n.newAccount().into(0, 0)).runs(promptly)

	n.slowFor = nil
	for _, s := range all {
		s.runs(time.Second)
	}
	n.isLeftEmpty()
}
