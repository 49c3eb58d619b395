package txpool_test

import (
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"

	"weft.dev/weft/internal/model/cluster"
)

// Each round's calls are predicted without the group that is down. Then the slot that they read is set, so they are void, and need it.
func TestOneClientLeavesOnlySoManyVoidsInTheLog(t *testing.T) {
	const rounds, each, txBytes = 12, 40, 100 << 10
	code := baited(func(p *program.Program) { p.Op(vm.STOP) }, func(p *program.Program) {
		p.Op(vm.CALLDATASIZE).Push(64).Op(vm.EQ).Push(250).Op(vm.JUMPI).Call(nil, addressIn(1, "absent"), 0, 0, 0, 0, 0).Op(vm.STOP)
		p.Append(make([]byte, 250-p.Size())).Op(vm.JUMPDEST)
	})
	contracts := map[common.Address]cluster.Account{}
	for round := range rounds { // a void makes its contract hot
		contracts[addressIn(0, round)] = cluster.Account{Code: code}
	}
	n := start(t, setup{gateways: 2, contracts: contracts})
	n.perGas = 0
	n.lane.holdAnswers[updates] = true // or it would wait for the write, and predict rightly
	g := n.gateways[0]
	n.down[1] = true
	var all []*submission
	for round := range rounds {
		to, data := addressIn(0, round), append(word(1).Bytes(), make([]byte, txBytes)...)
		g.take(n.newAccount().call(0, to, data[:32])).runs(promptly) // so that the gateway has the slot's witness
		g.holdQuestions[submissions] = true
		for range each {
			all = append(all, g.takeFrom("hostile", n.newAccount().call(0, to, data)))
		}
		n.pass(20 * ms)
		n.gateways[1].take(n.newAccount().call(0, to, data[:64])).runs(promptly)
		g.holdQuestions[submissions] = false
		n.pass(200 * ms)
	}
	var saved []*submission
	for _, s := range all {
		if len(s.attempts()) == 0 {
			s.isRefused(promptly, "saved transactions", "try again")
		} else if !s.answered {
			saved = append(saved, s)
		}
	}
	if bytes := len(saved) * txBytes; bytes < 8<<20 || bytes > 24<<20 {
		t.Fatalf("the log holds %d MiB of voids", bytes>>20)
	}
	g.take(n.newAccount().into(0, 0)).runs(promptly)

	n.down[1] = false
	for _, s := range saved {
		s.runs(10 * time.Second)
	}
	g.takeFrom("hostile", n.newAccount().into(0, 0)).runs(promptly)
	n.isLeftEmpty()
}
