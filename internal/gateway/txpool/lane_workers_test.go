package txpool_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"

	"weft.dev/weft/internal/lane/division"
	"weft.dev/weft/internal/lane/serial"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/platform/step"
)

// timedWorkers are a lane's serial.Workers. Each is busy for as long as its runs take.
type timedWorkers struct {
	lane *lane
	all  []timedWorker
}

type timedWorker struct {
	trains step.FIFO[func()] // the first is being run
	freeAt time.Duration
}

// restartWith gives the lane a new loop with so many workers. It must have no jobs.
func (l *lane) restartWith(workers int) {
	config := serial.Config{Name: l.name, ChainID: cluster.DevChainID, Cache: l.cache, Interprets: true, Penalty: l.penalty, Workers: &timedWorkers{l, make([]timedWorker, workers)}}
	l.Lane = serial.New(config, &l.clock, l)
	l.loops = serial.Join([]*serial.Lane{l.Lane})
	l.member = division.NewMember(division.Config{Name: l.name, Loops: 1, Tally: &l.loops.Tally}, &l.finishing.clock, l)
}

func (w *timedWorkers) Count() int { return len(w.all) }

func (w *timedWorkers) Start(worker int, run func(serial.Lap), done func()) {
	n, k, givenAt := w.lane.n, &w.all[worker], w.lane.freeAt
	end := func() {
		w.lane.post(done)
		if k.trains.Pop(); k.trains.Len() > 0 {
			k.trains.Peek()()
		}
	}
	k.trains.Push(func() {
		k.freeAt = max(k.freeAt, givenAt)
		run(func(gas uint64) time.Duration {
			took := time.Duration(gas) * n.perGas
			k.freeAt += took
			return took
		})
		if k.freeAt < n.now+hop {
			w.lane.post(end)
		} else {
			n.send((k.freeAt - n.now).Truncate(hop), nil, end)
		}
	})
	if k.trains.Len() == 1 {
		k.trains.Peek()()
	}
}

// startCounters has two hot contracts. Each counts its calls, and those of its caller.
func startCounters(t *testing.T) (_ *network, first, second common.Address) {
	count := func(p *program.Program, slot vm.OpCode) *program.Program {
		return p.Op(slot, vm.SLOAD).Push(1).Op(vm.ADD, slot, vm.SSTORE)
	}
	code := count(count(program.New(), vm.PUSH0), vm.CALLER).Bytes()
	first, second = addressIn(0, "first"), addressIn(1, "second")
	n := start(t, setup{gateways: 4, contracts: map[common.Address]cluster.Account{first: {Code: code}, second: {Code: code}}})
	for _, to := range []common.Address{first, second} {
		n.gateways[0].take(n.newAccount().call(0, to, nil)).runs(time.Second)
		n.heat(entry.Key{Address: to})
	}
	n.pass(200 * ms)
	n.perGas = 10 * time.Nanosecond
	return n, first, second
}

// spread is burst over all gateways.
func (n *network) spread(client string, calls int, to common.Address) (all []*submission) {
	for i := range calls {
		all = append(all, n.gateways[i%len(n.gateways)].takeFrom(client, n.newAccount().call(0, to, nil)))
	}
	return all
}

func TestTwoHotKeysDoNotWaitForEachOtherInTheLane(t *testing.T) {
	const calls = 1000
	n, first, second := startCounters(t)
	alone := longestOf(n.spread("client", calls, first))
	both := longestOf(append(n.spread("client", calls, first), n.spread("client", calls, second)...))
	atMost(n, "the scripted time for twice the calls, on two keys", both, alone*5/4)
	c := n.lane.Counts
	atMost(n, "runs that were thrown away", c.RunsAhead-c.Stood, calls/20)
	n.isLeftEmpty()
}

func TestClientsOfAnOverloadedKeyShareItsWorkerAndHoldUpNoOtherKey(t *testing.T) {
	const calls = 600
	n, overloaded, other := startCounters(t)
	var floods [][]*submission
	for i := range 3 {
		floods = append(floods, n.spread(fmt.Sprint("flood ", i), (i+1)*calls, overloaded))
	}
	n.pass(200 * ms)
	stop := n.stream(2*ms, other, nil)
	n.pass(600 * ms)
	least, most := calls, 0
	for _, flood := range floods {
		served := len(flood) - unanswered(flood)
		least, most = min(least, served), max(most, served)
	}
	atMost(n, "the calls of the client that was served most", most, min(least*5/4, calls-1))
	_, longest := stop()
	atMost(n, "the wait at another key", longest, 25*ms)
}
