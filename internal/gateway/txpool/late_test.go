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

// In these tests many runs read their block, and miss it. Running them again must not make the next ones late too.

// The whole burst is in the lane's queue at once, and the calls turn dear only there.
func TestABurstOfDearCallsThatReadTheBlockPassesTheLane(t *testing.T) {
	const calls, clients, gas = 200, 4, 1_350_000
	for _, op := range []vm.OpCode{vm.NUMBER, vm.TIMESTAMP} {
		for _, c := range []struct {
			cores, slots int
			takes        time.Duration
		}{{1, 32, 27 * ms}, {6, 32, 13 * ms}, {6, 32, 27 * ms}, {6, 1, 27 * ms}, {6, 32, 80 * ms}, {32, calls, 27 * ms}} {
			t.Run(fmt.Sprintf("%v, %d cores, %d slots, %v each", op, c.cores, c.slots, c.takes), func(t *testing.T) {
				tally := addressIn(1, "tally")
				code := program.New().Op(vm.PUSH0, vm.CALLDATALOAD, vm.DUP1, vm.SLOAD).Push(1).Op(vm.ADD, vm.SWAP1, vm.SSTORE).Push(800_000).Op(vm.MLOAD, op)
				n := startHot(t, setup{gateways: 4, contracts: map[common.Address]cluster.Account{tally: {Code: code.Bytes()}}})
				l := n.lane
				l.restartWith(c.cores)
				n.perGas = 0
				n.gateways[0].take(n.newAccount().call(0, tally, nil)).runs(time.Second)
				n.heat(entry.Key{Address: tally, Kind: entry.Code})
				n.pass(200 * ms)

				l.freeAt = n.now + 50*ms
				var burst []*submission
				for i := range calls {
					burst = append(burst, n.gateways[i/clients%len(n.gateways)].takeFrom(fmt.Sprint("client ", i%clients), n.newAccount().call(0, tally, word(i%c.slots).Bytes())))
				}
				n.pass(45 * ms)
				n.perGas = c.takes / gas
				stop, began := n.stream(50*ms, hot, nil), n.now
				for _, s := range burst {
					s.runs(began + 3*calls*c.takes - n.now)
				}
				atMost(n, "runs that walks repeated", l.Counts.Reruns, calls)
				_, longest := stop()
				atMost(n, "a mint's wait", longest, 300*ms+15*c.takes)
			})
		}
	}
}

// The lane is short of cores, so each run takes longer than a block, and far longer than its gas explains.
func TestABurstThatReadsTheBlockCostsAStarvedLaneFewRuns(t *testing.T) { starveLane(t, 0) }

func TestABurstThatReadsTheBlockCostsStarvedWorkersFewRuns(t *testing.T) { starveLane(t, 6) }

func starveLane(t *testing.T, workers int) {
	const calls, clients, gas, takes = 100, 8, 1_350_000, 200 * ms
	read := func() *program.Program { return program.New().Push(800_000).Op(vm.MLOAD, vm.NUMBER) }
	for name, c := range map[string]struct {
		code     *program.Program
		runsEach float64
	}{
		"only reads it":         {read(), 3.5},
		"stores it":             {read().Op(vm.CALLER, vm.SSTORE), 3.5},
		"adds it up":            {read().Op(vm.PUSH0, vm.SLOAD, vm.ADD, vm.PUSH0, vm.SSTORE), 5},
		"its slot follows it":   {read().Op(vm.SLOAD), 6},
		"and only now and then": {read().Push(3).Op(vm.SHR, vm.SLOAD), 6},
	} {
		t.Run(name, func(t *testing.T) {
			to := addressIn(1, "burner")
			n := start(t, setup{gateways: 2, contracts: map[common.Address]cluster.Account{to: {Code: c.code.Bytes()}}})
			l := n.lane
			l.restartWith(workers)
			n.perGas = 0
			n.gateways[0].take(n.newAccount().call(0, to, nil)).runs(time.Second)
			n.heat(entry.Key{Address: to, Kind: entry.Code})
			l.freeAt = n.now + 250*ms
			var burst []*submission
			for i := range calls {
				burst = append(burst, n.gateways[i%2].takeFrom(fmt.Sprint("client ", i%clients), n.newAccount().call(0, to, nil)))
			}
			n.pass(240 * ms)
			n.perGas = takes / gas
			for _, s := range burst {
				s.runs(3 * time.Minute)
			}
			t.Logf("after %v: %+v", n.now, l.Counts)
			atMost(n, "the lane's runs for each call", float64(l.Counts.Runs+l.Counts.RunsAhead)/calls, c.runsEach)
		})
	}
}

// Each call's slot is named by a slot of its block, so it takes two runs for one block. The queue for a core is far longer than any aim allows for.
func TestABurstOfLongRunsWhoseSlotsFollowTheBlockDrains(t *testing.T) {
	const takes, calls = 150 * ms, 60
	table := map[common.Hash]common.Hash{}
	for block := range 5000 {
		table[word(block)] = word(1_000_000 + block)
	}
	for _, clients := range []int{1, calls} {
		t.Run(fmt.Sprint(clients, " clients"), func(t *testing.T) {
			contracts := map[common.Address]cluster.Account{}
			for i := range 15 {
				contracts[addressIn(0, i)] = cluster.Account{Code: burn(program.New()).Op(vm.NUMBER, vm.SLOAD, vm.SLOAD).Bytes(), Storage: table}
			}
			n := start(t, setup{contracts: contracts})
			n.perGas, n.noPages = takes/burnt, true
			g := n.gateways[0]
			var all []*submission
			for i := range calls {
				all = append(all, g.takeFrom(fmt.Sprint("client ", i%clients), n.newAccount().call(0, addressIn(0, i%15), nil)))
			}
			for _, s := range all {
				s.runs(5*time.Minute - n.now)
			}
			t.Logf("all have ended after %v, and %d runs were late", n.now, g.Counts().Late)
		})
	}
}

// A run takes most of a block. So a held job's attempt misses that, if another run begins while it waits to be sent.
func TestACallThatKeepsMissingItsBlockIsNotRefusedForMovingKeys(t *testing.T) {
	const calls, gas, takes = 120, 1_350_000, 80 * ms
	for _, c := range []struct{ clients, cores int }{{1, 6}, {4, 1}} {
		t.Run(fmt.Sprintf("%d clients, %d cores", c.clients, c.cores), func(t *testing.T) {
			tally := addressIn(1, "tally")
			code := program.New().Op(vm.PUSH0, vm.DUP1, vm.SLOAD).Push(1).Op(vm.ADD, vm.SWAP1, vm.SSTORE).Push(800_000).Op(vm.MLOAD, vm.NUMBER)
			n := startHot(t, setup{gateways: 4, contracts: map[common.Address]cluster.Account{tally: {Code: code.Bytes()}}})
			l := n.lane
			l.restartWith(c.cores)
			n.perGas = 0
			n.gateways[0].take(n.newAccount().call(0, tally, nil)).runs(time.Second)
			n.heat(entry.Key{Address: tally, Kind: entry.Code})
			n.pass(200 * ms)

			l.freeAt = n.now + 50*ms
			var burst []*submission
			for i := range calls {
				burst = append(burst, n.gateways[i/c.clients%len(n.gateways)].takeFrom(fmt.Sprint("client ", i%c.clients), n.newAccount().call(0, tally, nil)))
			}
			n.pass(45 * ms)
			n.perGas = takes / gas
			stop := n.stream(50*ms, hot, nil)
			for _, s := range burst {
				s.runs(5*calls*takes - n.now)
			}
			_, longest := stop()
			atMost(n, "a mint's wait", longest, 300*ms+15*takes)
		})
	}
}
