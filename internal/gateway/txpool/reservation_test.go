package txpool_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/limits"
)

// In these tests a saved transaction's keys keep moving. It must end while the writes go on, and stop no others for long.

// repeat calls a function at a steady rate, until the test ends.
func (n *network) repeat(every time.Duration, do func()) {
	do()
	n.send(every, nil, func() { n.repeat(every, do) })
}

// save puts a new account's call in the log, with so many void attempts, and has a gateway take it from there.
func (n *network) save(client string, tx *evm.Tx, voids int) *submission {
	n.makeVoids(tx, voids)
	return n.gateways[0].takeFrom(client, tx)
}

// tallyCode counts in slot 0 if it has calldata, and also burns gas if that is two bytes. It returns the count.
func tallyCode() []byte {
	const heavy, light, tell = 30, 50, 70
	pad := func(p *program.Program, to int) *program.Program {
		return p.Append(make([]byte, to-p.Size())).Op(vm.JUMPDEST)
	}
	p := program.New().Op(vm.CALLDATASIZE, vm.ISZERO).Push(tell).Op(vm.JUMPI, vm.CALLDATASIZE).Push(2).Op(vm.EQ).Push(heavy).Op(vm.JUMPI).Push(light).Op(vm.JUMP)
	pad(p, heavy).Push(900_000).Op(vm.MLOAD, vm.POP).Push(light).Op(vm.JUMP)
	pad(p, light).Op(vm.PUSH0, vm.SLOAD).Push(1).Op(vm.ADD, vm.PUSH0, vm.SSTORE).Push(tell).Op(vm.JUMP)
	return pad(p, tell).Op(vm.PUSH0, vm.SLOAD, vm.PUSH0, vm.MSTORE).Return(0, 32).Bytes()
}

// chaser reads so many slots, which follow a tally and what an opcode gives. With calldata it is heavy.
func chaser(tally common.Address, op vm.OpCode, slots int) []byte {
	p := program.New().StaticCall(nil, tally, 0, 0, 0, 32).Op(vm.POP, vm.PUSH0, vm.MLOAD).Push(32).Op(vm.SHL, op, vm.ADD).Push(32).Op(vm.SHL).Push(slots)
	_, read := p.Jumpdest()
	p.Op(vm.DUP2, vm.DUP2, vm.ADD, vm.SLOAD, vm.POP).Push(1).Op(vm.SWAP1, vm.SUB, vm.DUP1).Push(read).Op(vm.JUMPI)
	return p.Op(vm.CALLDATASIZE).Push(2_500_000).Op(vm.MUL, vm.MLOAD).Bytes()
}

// startSwaps returns a network with a hot contract that reads the time, as a pool does.
func startSwaps(t *testing.T, contracts map[common.Address]cluster.Account) (_ *network, stop func() (median, longest time.Duration)) {
	pool := addressIn(0, "pool")
	contracts[pool] = cluster.Account{Code: mint().Op(vm.TIMESTAMP, vm.POP).Bytes()}
	n := start(t, setup{gateways: 2, contracts: contracts})
	n.heat(entry.Key{Address: pool})
	return n, n.stream(20*ms, pool, nil)
}

func TestASavedTransactionEndsWhileHeavyCallsMoveItsKeys(t *testing.T) {
	for _, c := range []struct {
		op             vm.OpCode
		clients, voids int
	}{{vm.CHAINID, 1, 2}, {vm.NUMBER, 1, 2}, {vm.TIMESTAMP, 1, 2}, {vm.NUMBER, 1, limits.Voids}, {vm.NUMBER, 4, 2}} {
		t.Run(fmt.Sprintf("%v, %d clients, %d voids", c.op, c.clients, c.voids), func(t *testing.T) {
			tally, chase := addressIn(1, "tally"), addressIn(1, "chase")
			n, stop := startSwaps(t, map[common.Address]cluster.Account{tally: {Code: tallyCode()}, chase: {Code: chaser(tally, c.op, 200)}})
			n.repeat(30*ms, func() { n.gateways[1].takeFrom("writer", n.newAccount().call(0, tally, []byte{1, 1})) })
			n.pass(time.Second)
			var all []*submission
			for i := range c.clients {
				all = append(all, n.save(fmt.Sprint("chaser ", i), n.newAccount().call(0, chase, []byte{1}), c.voids))
			}
			for _, s := range all {
				s.runs(time.Minute - n.now)
			}
			t.Logf("all have ended after %v, with %d reservations", n.now, n.lane.Counts.Reservations)
			_, longest := stop()
			atMost(n, "a swap's wait", longest, time.Duration(c.clients)*500*ms)
		})
	}
}

// Each of its inputs is written only once, by an account's first transaction, so none of them is ever hot.
func TestASavedTransactionEndsWhileFirstTransactionsChangeWhatItReads(t *testing.T) {
	const takes, senders = 300 * ms, 600
	census := addressIn(1, "census")
	names := &network{names: 1 << 30}
	var accounts []account
	code := program.New().Op(vm.NUMBER, vm.POP).Push(1 << 32)
	for range senders {
		accounts = append(accounts, names.newAccount())
		code.Push(accounts[len(accounts)-1].address()).Op(vm.EXTCODEHASH, vm.ISZERO, vm.ADD)
	}
	n, stop := startSwaps(t, map[common.Address]cluster.Account{census: {Code: burn(code.Op(vm.BALANCE)).Bytes()}})
	n.perGas = takes / (burnt + 2600*senders)
	n.repeat(100*ms, func() {
		n.gateways[1].takeFrom("writer", accounts[0].call(0, idle, nil))
		accounts = accounts[1:]
	})
	n.pass(time.Second)
	n.save("chaser", n.newAccount().call(0, census, nil), 2).runs(50 * time.Second)
	_, longest := stop()
	atMost(n, "a swap's wait", longest, 4*takes)
}

// Each link is in a slot that the one before names, and the first follows a busy tally. So the tally must stand still for a second.
func TestALongSearchStopsOnlyTheWritersOfItsKeysAndThoseForAPartOfTheTime(t *testing.T) {
	const links, tableSize = 120, 1 << 16
	tally, walker := addressIn(0, "tally"), addressIn(1, "walker")
	table := map[common.Hash]common.Hash{}
	for i := range tableSize {
		table[word(i)] = word(i * 7919 % tableSize)
	}
	code := program.New().StaticCall(nil, tally, 0, 0, 0, 32).Op(vm.POP).Push(links)
	_, walk := code.Jumpdest()
	code.Push(32).Op(vm.PUSH0, vm.KECCAK256, vm.DUP1).Push(tableSize-1).Op(vm.AND, vm.SLOAD, vm.ADD, vm.PUSH0, vm.MSTORE)
	code.Push(1).Op(vm.SWAP1, vm.SUB, vm.DUP1).Push(walk).Op(vm.JUMPI)
	n, stop := startSwaps(t, map[common.Address]cluster.Account{tally: {Code: tallyCode()}, walker: {Code: code.Bytes(), Storage: table}})
	n.noPages, n.perGas = true, 20*time.Nanosecond
	stopWriters := n.stream(10*ms, tally, []byte{1})
	n.pass(time.Second)
	n.save("chaser", n.newAccount().call(0, walker, nil), 1).runs(time.Minute)
	if n.lane.Counts.Reservations < 2 {
		t.Errorf("%d reservations were enough", n.lane.Counts.Reservations)
	}
	_, longest := stop()
	atMost(n, "a swap's wait", longest, 250*ms)
	median, _ := stopWriters()
	atMost(n, "a writer's usual wait", median, 250*ms)
}

// The lane has little else to do, so its fair queue would give this client all the time.
func TestAClientsHoldsTakeHalfOfTheTimeAtMost(t *testing.T) {
	tally, chase := addressIn(1, "tally"), addressIn(1, "chase")
	n, stop := startSwaps(t, map[common.Address]cluster.Account{tally: {Code: tallyCode()}, chase: {Code: chaser(tally, vm.CHAINID, 200)}})
	for _, g := range n.gateways {
		n.repeat(30*ms, func() { g.takeFrom("writer", n.newAccount().call(0, tally, []byte{1, 1})) })
	}
	n.pass(time.Second)
	for range 10 {
		n.save("chaser", n.newAccount().call(0, chase, []byte{1}), 2)
	}
	n.pass(10 * time.Second)
	median, _ := stop()
	atMost(n, "a swap's usual wait", median, promptly)
}
