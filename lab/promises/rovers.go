package main

import (
	"cmp"
	"fmt"
	"math/big"
	"math/rand/v2"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/params"
	"github.com/tidwall/gjson"
)

// The clients of this file join a run with -rovers. They use what the usual contracts don't: see Rover in Contracts.sol.

// addRovers must come before the deployments.
func (c *contracts) addRovers() {
	for g := range spread {
		c.rovers = append(c.rovers, c.place("Rover", g))
	}
}

// trip is a call of a rover. Its stranger is an account that has just sent its first transaction, or is about to.
func (l *load) trip(r *rand.Rand, funded bool) intent {
	stranger := keyOf(l.record.Seed, l.accounts.Load()/16*16+r.Uint64N(4)).address
	steered := pick(r, []int{0, 0, 8, 3})
	i := invoke(pick(r, l.rovers), "roam", r.IntN(1<<40), steered, l.rovers[0], l.rovers[1], l.rovers[2], l.rovers[3], stranger, 1+r.IntN(8), r.IntN(3)).reachingAny()
	i.gas = pick(r, []uint64{1_000_000, 1_000_000, 3_000_000, 30_000 + r.Uint64N(200_000)})
	if funded {
		i.value = r.Int64N(4)
	}
	return i
}

// large is a transaction with many keys, many events, much code or much data.
func (l *load) large(r *rand.Rand) intent {
	rover := pick(r, l.rovers)
	i := pick(r, []intent{
		invoke(rover, "fill", r.IntN(1500), 1+r.IntN(600)),
		invoke(rover, "total", r.IntN(500), r.IntN(2500), pick(r, l.rovers)),
		invoke(rover, "shout", 1+r.IntN(300), r.IntN(300)),
		invoke(rover, "shout", 1, r.IntN(300_000)),
		invoke(rover, "bulk", 40+r.IntN(params.MaxCodeSize)),
		{to: new(common.BytesToAddress([]byte{2})), data: make([]byte, r.IntN(130_000))},
	}).reachingAny()
	i.gas = params.MaxTxGas
	return i
}

func (l *load) startRovers() {
	sender, large, reader := l.client("rover", false), l.client("heavy", false), l.client("rehearser", false)
	send := func(c *client, r *rand.Rand, draw func(funded bool) intent, n int) {
		a := l.take(r)
		ran := make(chan bool, n)
		for range n {
			tx, own := a.sign(r, draw(a.funded)), fork(r)
			l.sending.Go(func() { ran <- l.persist(c, own, tx, l.one(own), 0) })
		}
		for range n {
			if !<-ran {
				return
			}
		}
		l.giveBack(a)
	}
	l.every(&l.sending, l.stopped, 30*l.scale, func(r *rand.Rand) {
		send(sender, r, func(funded bool) intent { return l.trip(r, funded) }, pick(r, []int{1, 1, 1, 4}))
	})
	l.every(&l.sending, l.stopped, 1.5*l.scale, func(r *rand.Rand) { send(large, r, func(bool) intent { return l.large(r) }, 1) })
	l.every(&l.reading, l.stopped, 20*l.scale, func(r *rand.Rand) { l.rehearse(reader, r) })
}

// startOutlaw adds a client whose calls are not recorded. So if one of them ran, the log would have a transaction that was never sent.
func (l *load) startOutlaw() {
	outlaw := newClient(l.ctx, new(Record), "outlaw", int(l.clients.Add(1)), false)
	l.every(&l.sending, l.stopped, 1, func(r *rand.Rand) { l.trespass(outlaw, r) })
}

// rehearse runs trips without sending them, on the state just after a transaction.
func (l *load) rehearse(c *client, r *rand.Rand) {
	tx, g, needs := l.recent(r), pick(r, l.gateways), Needs{Any: true}
	draw := func() object {
		from := keyOf(l.record.Seed, r.Uint64N(fundedAccounts)).address
		i := l.trip(r, true)
		return object{"from": from, "to": i.to, "data": hexutil.Bytes(i.data), "value": hexutil.Uint64(i.value), "gas": hexutil.Uint64(i.gas)}
	}
	switch n := r.IntN(10); {
	case n < 5:
		c.call(g, needs, "eth_call", draw(), atPosition(tx.position))
	case n < 9:
		c.call(g, needs, "eth_estimateGas", draw(), atPosition(tx.position))
	default:
		c.call(g, needs, "eth_simulateV1", object{"blockStateCalls": []object{{"calls": []object{draw(), draw(), draw(), draw()}}}}, atPosition(tx.position))
	}
}

// trespass sends a transaction that is just beyond a limit.
func (l *load) trespass(c *client, r *rand.Rand) {
	a, to := l.fresh(), l.cells[0]
	beyond := map[string]types.TxData{
		"too much gas":       &types.DynamicFeeTx{To: &to, Gas: params.MaxTxGas + 1},
		"too little gas":     &types.DynamicFeeTx{To: &to, Gas: params.TxGas - 1},
		"too many bytes":     &types.DynamicFeeTx{To: &to, Gas: params.MaxTxGas, Data: make([]byte, 128<<10)},
		"too much initcode":  &types.DynamicFeeTx{Gas: params.MaxTxGas, Data: make([]byte, params.MaxInitCodeSize+1)},
		"another chain's ID": &types.DynamicFeeTx{To: &to, Gas: 100_000, ChainID: new(big.Int).SetUint64(l.record.ChainID + 1)},
		"blobs":              &types.BlobTx{To: to, Gas: 100_000, BlobHashes: []common.Hash{{1}}},
		"no authorization":   &types.SetCodeTx{To: to, Gas: 100_000},
	}
	for what, inner := range beyond {
		chain := new(big.Int).SetUint64(cmp.Or(types.NewTx(inner).ChainId().Uint64(), l.record.ChainID))
		raw := hexutil.Bytes(must(types.MustSignNewTx(a.key, types.LatestSignerForChainID(chain), inner).MarshalBinary()))
		if answer := c.call(pick(r, l.gateways), Needs{}, "eth_sendRawTransactionSync", raw, forEver); answer.Lost == "" {
			l.record.note("S7", isRefusal(answer), "it has %s: %v", what, answer)
		}
	}
}

func isRehearsal(c *Call) bool { return c.Client == "rehearser" }

// tellsOfFailure reports whether a rehearsal's error is about its run, and not about the network.
func tellsOfFailure(c *Call) bool {
	return isRehearsal(c) && slices.ContainsFunc([]string{"execution reverted", "out of gas", "invalid opcode", "exceeds allowance"}, c.says)
}

// try runs a call, with so much gas, in a block.
func (m *machine) try(call gjson.Result, gas, block, time uint64) *core.ExecutionResult {
	m.evm.Context.BlockNumber, m.evm.Context.Time = new(big.Int).SetUint64(block), time
	return must(m.apply(addressIn(call.Get("from")), new(addressIn(call.Get("to"))), new(big.Int).SetUint64(number(call.Get("value"))), gas, common.FromHex(call.Get("data").Str)))
}

func (j *judge) judgeRehearsal(c *Call) {
	call, position := c.param(0), number(c.param(1).Get("position"))
	b := j.blockOf(position)
	r := &reading{promise: "R5", call: c, first: position, last: position}
	alone := func(m *machine, gas uint64) *core.ExecutionResult {
		defer m.db.RevertToSnapshot(m.db.Snapshot())
		return m.try(call, gas, b.number, b.time)
	}
	switch {
	case c.Method == "eth_simulateV1":
		r.holds = func(m *machine) (bool, string) { return m.simulates(c, b) }
	case c.Method == "eth_estimateGas" && c.Error == nil:
		r.holds = func(m *machine) (bool, string) {
			result := alone(m, number(c.answer()))
			return !result.Failed(), fmt.Sprint("with that gas: ", result.Err)
		}
	default:
		if c.Method == "eth_call" {
			r.promise = "P3"
		}
		r.holds = func(m *machine) (bool, string) {
			result, given := alone(m, number(call.Get("gas"))), c.answer()
			if c.Error != nil {
				given = gjson.ParseBytes(c.Error.Data)
			}
			return result.Failed() == (c.Error != nil) && sameBytes(given, result.ReturnData), fmt.Sprintf("%x and the error %v", result.ReturnData, result.Err)
		}
	}
	j.readings = append(j.readings, r)
}

// simulates compares a simulation of one block with a copy of the machine.
func (m *machine) simulates(c *Call, parent *block) (ok bool, truth string) {
	db, evm := m.db, m.evm
	defer func() { m.db, m.evm = db, evm }()
	m.db = db.Copy()
	m.evm = vm.NewEVM(evm.Context, m.db, evm.ChainConfig(), evm.Config)
	for i, call := range c.param(0).Get("blockStateCalls.0.calls").Array() {
		hash, given := common.Hash(words(i)), c.answer().Get(fmt.Sprint("0.calls.", i))
		m.db.SetTxContext(hash, i, 0)
		result := m.try(call, number(call.Get("gas")), parent.number+1, parent.time+1)
		if result.Failed() != (number(given.Get("status")) == 0) || result.UsedGas != number(given.Get("gasUsed")) || !sameBytes(given.Get("returnData"), result.ReturnData) ||
			!slices.EqualFunc(given.Get("logs").Array(), m.db.GetLogs(hash, 0, common.Hash{}, 0), isLog) {
			return false, fmt.Sprintf("for call %d the gas %d, %x and the error %v", i, result.UsedGas, result.ReturnData, result.Err)
		}
		m.finalise()
	}
	return true, ""
}
