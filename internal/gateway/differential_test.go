//go:build slow

package gateway_test

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/consensus"
	"github.com/ethereum/go-ethereum/consensus/ethash"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/state"
	"github.com/ethereum/go-ethereum/core/tracing"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/eth/gasestimator"
	"github.com/ethereum/go-ethereum/eth/tracers/logger"
	"github.com/holiman/uint256"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/lab/known"
)

const randomCalls = 1000

// An oracle answers about a call with go-ethereum's own state, tracer and estimator.
type oracle struct {
	gasestimator.Options
	message core.Message
}

// noChain is enough for calls that don't look at their block.
type noChain struct{ core.ChainContext }

func (noChain) Engine() consensus.Engine { return ethash.NewFaker() }

func (c randomCall) oracle(t *testing.T) *oracle {
	var given struct {
		Args struct {
			To         *common.Address
			Value, Gas hexutil.Uint64
			Input      hexutil.Bytes
			AccessList types.AccessList
		}
		State map[common.Address]struct {
			Code           hexutil.Bytes
			Nonce, Balance hexutil.Uint64
			State          map[common.Hash]common.Hash
		}
	}
	encoded, _ := json.Marshal(object{"args": c.args, "state": c.state})
	db, err := state.New(types.EmptyRootHash, state.NewDatabaseForTesting())
	if err = errors.Join(err, json.Unmarshal(encoded, &given)); err != nil {
		t.Fatal(err)
	}
	for address, account := range given.State {
		db.SetCode(address, account.Code, tracing.CodeChangeUnspecified)
		db.SetNonce(address, uint64(account.Nonce), tracing.NonceChangeUnspecified)
		db.SetBalance(address, uint256.NewInt(uint64(account.Balance)), tracing.BalanceChangeUnspecified)
		for slot, value := range account.State {
			db.SetState(address, slot, value)
		}
	}
	config, args, free := evm.ChainConfig(cluster.DevChainID), given.Args, new(uint256.Int)
	db.Finalise(config.Rules(common.Big0, true, 0))
	header := &types.Header{Number: common.Big0, Difficulty: common.Big0, BaseFee: common.Big0, GasLimit: entry.BlockGasLimit}
	o := &oracle{Options: gasestimator.Options{Config: config, Chain: noChain{}, Header: header, State: db, ErrorRatio: 0.015}}
	o.message = core.Message{
		From: randomSender, To: args.To, Value: uint256.NewInt(uint64(args.Value)), Data: args.Input, AccessList: args.AccessList,
		GasLimit: cmp.Or(uint64(args.Gas), cluster.Limits{}.WithDefaults().CallGas), GasPrice: free, GasFeeCap: free, GasTipCap: free,
	}
	o.message.SkipGasLimitCapCheck()
	return o
}

func (o *oracle) run(db *state.StateDB, hooks *tracing.Hooks) (*core.ExecutionResult, error) {
	block := core.NewEVMBlockContext(o.Header, o.Chain, nil)
	return core.ApplyMessage(vm.NewEVM(block, db, o.Config, vm.Config{Tracer: hooks}), &o.message, nil)
}

// with returns the root of the state after a run with that much gas, and what it used before refunds. Both are zero if it fails.
func (o *oracle) with(gas uint64) (root common.Hash, peakGas uint64) {
	db := o.State.Copy()
	o.message.GasLimit = gas
	result, err := o.run(db, nil)
	if err != nil || result.Failed() {
		return common.Hash{}, 0
	}
	return db.IntermediateRoot(o.Config.Rules(common.Big0, true, 0)), result.MaxUsedGas
}

// accessList does what go-ethereum's eth_createAccessList does, which can't be imported.
func (o *oracle) accessList() (reply string, err error) {
	warm := map[common.Address]struct{}{randomSender: {}, *cmp.Or(o.message.To, new(crypto.CreateAddress(randomSender, 0))): {}}
	for _, address := range vm.PrecompiledAddressesOsaka {
		warm[address] = struct{}{}
	}
	for before := logger.NewAccessListTracer(o.message.AccessList, warm); ; {
		o.message.AccessList = before.AccessList()
		after := logger.NewAccessListTracer(o.message.AccessList, warm)
		result, err := o.run(o.State.Copy(), after.Hooks())
		if err != nil {
			return "", err
		}
		if after.Equal(before) {
			fields := []any{o.message.AccessList, hexutil.Uint64(result.UsedGas)}
			if result.Err != nil {
				fields = append(fields, result.Err.Error())
			}
			encoded, err := json.Marshal(fields)
			return string(encoded), err
		}
		before = after
	}
}

// A randomCall brings all its state as overrides. It does not look at its block, which differs between the two nodes.
type randomCall struct {
	*rand.Rand
	args, state object
}

const contractsOfACall = 4

var randomSender = common.Address{0xd1, 0xff}

func randomContract(i int) common.Address { return common.Address{0xd1, 0xff, 19: byte(1 + i)} }

func oneOf[T any](r *rand.Rand, options ...T) T { return options[r.IntN(len(options))] }

// account is never a contract before the one given, so that no calls go in a circle.
func (c randomCall) account(first int) common.Address {
	if first < contractsOfACall && c.IntN(2) == 0 {
		return randomContract(first + c.IntN(contractsOfACall-first))
	}
	return oneOf(c.Rand, randomSender, common.Address{19: 2}, common.Address{19: 4}, common.Address{18: 1}, common.Address{0xd1, 0xfe, 19: byte(c.IntN(3))})
}

func (c randomCall) useStorage(p *program.Program) {
	if c.IntN(2) == 0 {
		p.Push(c.IntN(4)).Op(vm.SLOAD, vm.POP)
	} else {
		p.Sstore(c.IntN(4), c.IntN(2))
	}
}

// code is that of contract i. The recipient, which is 0, uses its storage only at its start, where no lack of gas
// can hide a slot: go-ethereum then forgets that slot again, and may never come to an end.
func (c randomCall) code(i int) []byte {
	p := program.New()
	for range c.IntN(3) {
		c.useStorage(p)
	}
	for range 1 + c.IntN(5) {
		switch choice := c.IntN(10); {
		case choice < 2 && i > 0:
			c.useStorage(p)
		case choice < 3:
			p.Push(c.account(0)).Op(oneOf(c.Rand, vm.BALANCE, vm.EXTCODESIZE, vm.EXTCODEHASH), vm.POP)
		case choice < 4:
			p.ExtcodeCopy(c.account(0), 0, 0, 8)
		case choice < 9:
			op := oneOf(c.Rand, vm.CALL, vm.CALL, vm.STATICCALL, vm.DELEGATECALL, vm.CALLCODE)
			if i == 0 && op != vm.STATICCALL {
				op = vm.CALL
			}
			if p.Push0().Push0().Push0().Push0(); op == vm.CALL || op == vm.CALLCODE {
				p.Push(oneOf(c.Rand, 0, 0, 1, 1000))
			}
			if p.Push(c.account(i + 1)); c.IntN(2) == 0 {
				p.Op(vm.GAS)
			} else {
				p.Push(oneOf(c.Rand, 0, 50, 2200, 5000, 30_000))
			}
			if p.Op(op); c.IntN(3) == 0 { // it reverts if that call has failed
				p.Op(vm.PC).Push(9).Op(vm.ADD, vm.JUMPI, vm.PUSH0, vm.PUSH0, vm.REVERT, vm.INVALID, vm.JUMPDEST)
			}
		default:
			init := program.New()
			if c.IntN(2) == 0 {
				c.useStorage(init)
			}
			init.Return(0, c.IntN(2))
			p.Mstore(init.Bytes(), 0).Push(c.IntN(2)).Push(init.Size()).Push0().Push(c.IntN(2)).Op(oneOf(c.Rand, vm.CREATE, vm.CREATE2))
		}
	}
	switch c.IntN(12) {
	case 0:
		p.Op(vm.PUSH0, vm.PUSH0, vm.REVERT)
	case 1:
		p.Op(vm.INVALID)
	case 2, 3:
		p.Selfdestruct(c.account(0))
	}
	return p.Bytes()
}

func newRandomCall(seed uint64) randomCall {
	c := randomCall{Rand: rand.New(rand.NewPCG(seed, 0)), state: object{randomSender.Hex(): object{"balance": "0x5"}}}
	for i := range contractsOfACall {
		storage := map[common.Hash]common.Hash{{31: byte(c.IntN(4))}: {31: 1}}
		c.state[randomContract(i).Hex()] = object{"code": hexutil.Bytes(c.code(i)), "nonce": "0x1", "balance": hexutil.Uint64(c.IntN(3)), "state": storage}
	}
	c.args = object{"from": randomSender, "to": randomContract(0), "value": hexutil.Uint64(oneOf(c.Rand, 0, 0, 0, 0, 0, 0, 1, 1, 1, 9))}
	if c.IntN(5) == 0 {
		c.args["to"], c.args["input"] = nil, hexutil.Bytes(c.code(0))
	}
	if c.IntN(4) == 0 {
		c.args["accessList"] = types.AccessList{{Address: c.account(0), StorageKeys: []common.Hash{{31: byte(c.IntN(6))}}}}
	}
	if c.IntN(3) == 0 {
		c.args["gas"] = hexutil.Uint64(oneOf(c.Rand, 21_000, 160_000, 200_000, 1_000_000))
	}
	return c
}

// reason is an error without the details that follow or precede its cause.
func reason(err error) string {
	for _, cause := range []string{"insufficient funds", "intrinsic gas too low", "gas required exceeds allowance"} {
		if err != nil && strings.Contains(err.Error(), cause) {
			return cause
		}
	}
	return fmt.Sprint(err)
}

func TestAccessListsAreThoseOfGoEthereum(t *testing.T) {
	u := newUser(t)
	for seed := range uint64(randomCalls) {
		c := newRandomCall(seed)
		got, err := u.try("eth_createAccessList", c.args, "latest", c.state)
		want, theirErr := c.oracle(t).accessList()
		if reason(err) != reason(theirErr) || err == nil && got.Get("[accessList,gasUsed,error]").Raw != want {
			t.Errorf("seed %d: got %s, %v\ngo-ethereum gave %s, %v", seed, got.Raw, err, want, theirErr)
		}
	}
}

// Neither node looks for the very least gas, so their numbers differ.
func TestEstimatesAreEnoughForGoEthereumAndCloseToItsOwn(t *testing.T) {
	u := newUser(t)
	for seed := range uint64(randomCalls) {
		c := newRandomCall(seed)
		o := c.oracle(t)
		got, err := u.try("eth_estimateGas", c.args, "latest", c.state)
		want, _, theirErr := gasestimator.Estimate(t.Context(), &o.message, &o.Options, 0)
		if reason(err) != reason(theirErr) {
			t.Errorf("seed %d: got %s, %v; go-ethereum gave %d, %v", seed, got.Raw, err, want, theirErr)
		}
		if err != nil || theirErr != nil {
			continue
		}
		gas := number(got)
		wantRoot, wantPeak := o.with(min(o.message.GasLimit, evm.MaxTxGas))
		if root, _ := o.with(gas); root != wantRoot {
			t.Errorf("seed %d: with the estimate of %d, the call does not do what it does with all its gas", seed, gas)
		}
		// go-ethereum's may be less only if it starves an inner call, whose caller goes on.
		if _, peak := o.with(want); gas-gas/64 > want && peak == wantPeak {
			t.Errorf("seed %d: got %d, and go-ethereum only %d", seed, gas, want)
		}
	}
}

// The caller ignores whether its call has worked, and needs less gas afterwards than the 1/64 that it keeps back.
func TestAnEstimateCoversACallWhoseFailureIsIgnored(t *testing.T) {
	u := newUser(t)
	inner := u.deploy(program.New().Sstore(0, 1))
	outer := u.deploy(program.New().Call(nil, inner, 0, 0, 0, 0, 0))
	gas := number(u.call("eth_estimateGas", object{"from": u.address, "to": outer}))
	receipt := u.call("eth_sendRawTransactionSync", u.signed(&types.DynamicFeeTx{Nonce: u.nonce, To: outer, Gas: gas}))
	u.equal("the inner call's write", number(u.call("eth_getStorageAt", inner, "0x0", "latest")), 1)
	if used := number(receipt.Get("gasUsed")); gas > used+used/20 {
		t.Errorf("the estimate was %d, and it used %d", gas, used)
	}
}

func TestAnEstimateIsCloseForAContractThatRecordsItsGas(t *testing.T) {
	u := newUser(t)
	recorder := u.deploy(program.New().Op(vm.GAS, vm.PUSH0, vm.SSTORE))
	u.equal("the estimate", number(u.call("eth_estimateGas", object{"to": recorder})), 21_000+2+2+22_100)
}

// Each relayer logs how its call went, and the gas that it has left. The target only computes.
func TestAnEstimateCoversAnInnerCallOfAContractThatRecordsItsGas(t *testing.T) {
	u := newUser(t)
	loop, again := program.New().Push(20_000).Jumpdest()
	target := u.deploy(loop.Push(1).Op(vm.SWAP1, vm.SUB, vm.DUP1).Push(again).Op(vm.JUMPI))
	call := func() *program.Program { return program.New().Call(nil, target, 0, 0, 0, 0, 0) }
	for name, code := range map[string]*program.Program{
		"in two words":         call().Op(vm.PUSH0, vm.MSTORE, vm.GAS).Push(32).Op(vm.MSTORE),
		"in one word":          call().Op(vm.GAS).Push(8).Op(vm.SHL, vm.OR, vm.PUSH0, vm.MSTORE),
		"if it has gas enough": program.New().Push(100_000).Op(vm.GAS, vm.GT, vm.PUSH0, vm.MSTORE, vm.GAS).Push(32).Op(vm.MSTORE),
	} {
		relayer := u.deploy(code.Push(64).Op(vm.PUSH0, vm.LOG0))
		gas := number(u.call("eth_estimateGas", object{"from": u.address, "to": relayer}))
		receipt := u.call("eth_sendRawTransactionSync", u.signed(&types.DynamicFeeTx{Nonce: u.nonce, To: relayer, Gas: gas}))
		u.nonce++
		if data := common.FromHex(receipt.Get("logs.0.data").Str); data[31] != 1 || gas > 600_000 {
			t.Errorf("%s: with the estimate of %d it logged %x", name, gas, data)
		}
	}
}

func TestAnEstimateIsCloseHoweverAContractRecordsItsGas(t *testing.T) {
	u, coins := newUser(t), program.New().Op(vm.GAS, vm.PUSH0, vm.MSTORE).Push(32).Op(vm.PUSH0, vm.KECCAK256)
	for i := range 20 {
		coins.Op(vm.DUP1).Push(i).Op(vm.SHR).Push(1).Op(vm.AND).Push(32 * i).Op(vm.MSTORE)
	}
	for name, code := range map[string]*program.Program{
		"across two words": program.New().Op(vm.GAS).Push(1).Op(vm.MSTORE),
		"in millions":      program.New().Push(1_000_000).Op(vm.GAS, vm.DIV, vm.PUSH0, vm.MSTORE),
		"as tossed coins":  coins,
	} {
		if gas := number(u.call("eth_estimateGas", object{"to": u.deploy(code.Push(640).Op(vm.PUSH0, vm.LOG0))})); gas > 30_000 {
			t.Errorf("%s: the estimate is %d", name, gas)
		}
	}
}

func TestAnEstimateCoversAChoiceThatSharesItsWordWithTheGas(t *testing.T) {
	u := newUser(t)
	chooser := u.deploy(program.New().Push(100_000).Op(vm.GAS, vm.GT, vm.GAS).Push(8).Op(vm.SHL, vm.OR, vm.PUSH0, vm.MSTORE).Push(32).Op(vm.PUSH0, vm.LOG0))
	gas := number(u.call("eth_estimateGas", object{"from": u.address, "to": chooser}))
	receipt := u.call("eth_sendRawTransactionSync", u.signed(&types.DynamicFeeTx{Nonce: u.nonce, To: chooser, Gas: gas}))
	if word := common.FromHex(receipt.Get("logs.0.data").Str); word[31] != 1 {
		t.Errorf("with the estimate of %d, the contract found too little gas", gas)
	}
}

// It branches on a quotient, so it compares nothing. Beside that it tosses a coin, which no amount of gas settles.
func TestAnEstimateCoversABranchThatSharesItsSlotWithTheGas(t *testing.T) {
	u := newUser(t)
	code := program.New().Op(vm.GAS).Push(1).Op(vm.AND, vm.ISZERO, vm.POP).Push(1).Push(200_000).Op(vm.GAS, vm.DIV)
	code.Push(code.Size()+5).Op(vm.JUMPI, vm.POP, vm.PUSH0, vm.JUMPDEST, vm.GAS).Push(8).Op(vm.SHL, vm.OR, vm.PUSH0, vm.SSTORE)
	chooser := u.deploy(code)
	gas := number(u.call("eth_estimateGas", object{"from": u.address, "to": chooser}))
	u.call("eth_sendRawTransactionSync", u.signed(&types.DynamicFeeTx{Nonce: u.nonce, To: chooser, Gas: gas}))
	if word := number(u.call("eth_getStorageAt", chooser, "0x0", "latest")); word&0xff != 1 || gas > 250_000 {
		t.Errorf("with the estimate of %d it stored %x", gas, word)
	}
}

// A keeper's job goes through as many entries as its gas allows, and logs how many are left.
func TestAnEstimateCoversAllOfAJobThatStopsWhenItsGasRunsLow(t *testing.T) {
	u := newUser(t)
	loop, again := program.New().Push(400).Jumpdest()
	loop.Op(vm.DUP1, vm.SLOAD, vm.POP).Push(1).Op(vm.SWAP1, vm.SUB, vm.DUP1).Push(200_000).Op(vm.GAS, vm.GT, vm.MUL).Push(again).Op(vm.JUMPI)
	job := u.deploy(loop.Op(vm.PUSH0, vm.PUSH0, vm.LOG1))
	for _, most := range []hexutil.Uint64{1_100_000, 1_500_000} {
		gas := number(u.call("eth_estimateGas", object{"from": u.address, "to": job, "gas": most}))
		receipt := u.call("eth_sendRawTransactionSync", u.signed(&types.DynamicFeeTx{Nonce: u.nonce, To: job, Gas: gas}))
		u.nonce++
		u.equal("the entries that are left", number(receipt.Get("logs.0.topics.0")), 0)
	}
}

// Each relayer logs its gas, and passes on no more than a cap, which is far more than the target needs.
func TestAnEstimateIsCloseForAContractThatCapsTheGasThatItForwards(t *testing.T) {
	u := newUser(t)
	logGas := func() *program.Program { return program.New().Op(vm.GAS, vm.DUP1, vm.PUSH0, vm.PUSH0, vm.LOG1) }
	for _, limit := range []int{1_000_000, 10_000_000} {
		for name, target := range map[string]*program.Program{"does nothing": program.New().Op(vm.STOP), "logs its gas too": logGas()} {
			code := logGas().Op(vm.DUP1).Push(limit).Op(vm.GT)
			code.Push(code.Size()+8).Op(vm.JUMPI, vm.POP).Push(limit).Op(vm.JUMPDEST)
			relayer := u.deploy(code.Op(vm.PUSH0, vm.PUSH0, vm.PUSH0, vm.PUSH0, vm.PUSH0).Push(u.deploy(target)).Op(vm.DUP7, vm.CALL))
			if gas := number(u.call("eth_estimateGas", object{"to": relayer})); gas > 30_000 {
				t.Errorf("with a cap of %d, and a target that %s, the estimate is %d", limit, name, gas)
			}
		}
	}
}

// Its flag is a quotient divided by itself, so it neither compares nor branches.
func TestAnEstimateCoversAChoiceThatIsMadeByDivision(t *testing.T) {
	u := newUser(t)
	code := program.New().Push(4_000_000).Op(vm.GAS, vm.DIV, vm.DUP1, vm.DIV)
	chooser := u.deploy(code.Op(vm.GAS).Push(8).Op(vm.SHL, vm.OR, vm.PUSH0, vm.SSTORE))
	gas := number(u.call("eth_estimateGas", object{"from": u.address, "to": chooser}))
	u.call("eth_sendRawTransactionSync", u.signed(&types.DynamicFeeTx{Nonce: u.nonce, To: chooser, Gas: gas}))
	switch word := number(u.call("eth_getStorageAt", chooser, "0x0", "latest")); {
	case word == 0:
		t.Error("it stored nothing")
	case word&0xff != 1:
		t.Errorf("with the estimate of %d, the contract found too little gas", gas)
	}
}

// Its flag is the sign of a difference.
func TestAnEstimateCoversAChoiceByArithmeticWhereverItIsMade(t *testing.T) {
	u := newUser(t)
	flag := func() *program.Program { return program.New().Op(vm.GAS).Push(400_000).Op(vm.SUB).Push(255).Op(vm.SHR) }
	packed := func() *program.Program {
		return flag().Op(vm.GAS).Push(8).Op(vm.SHL, vm.OR, vm.PUSH0, vm.PUSH0, vm.LOG1)
	}
	withCoins := packed()
	for bit := range 8 {
		withCoins.Op(vm.GAS).Push(1<<bit).Op(vm.AND, vm.ISZERO, vm.PUSH0, vm.PUSH0, vm.LOG1)
	}
	for name, code := range map[string]*program.Program{
		"in a word of its own": flag().Op(vm.PUSH0, vm.PUSH0, vm.LOG1),
		"beside the gas":       packed(),
		"beside tossed coins":  withCoins,
		"under a cap":          program.New().Op(vm.PUSH0, vm.PUSH0, vm.PUSH0, vm.PUSH0, vm.PUSH0).Push(u.deploy(packed())).Push(1_000_000).Op(vm.CALL),
	} {
		chooser := u.deploy(code)
		gas := number(u.call("eth_estimateGas", object{"from": u.address, "to": chooser}))
		receipt := u.call("eth_sendRawTransactionSync", u.signed(&types.DynamicFeeTx{Nonce: u.nonce, To: chooser, Gas: gas}))
		u.nonce++
		if word := number(receipt.Get("logs.0.topics.0")); word&0xff != 1 || gas > 450_000 {
			t.Errorf("%s: with the estimate of %d it logged %x", name, gas, word)
		}
	}
}

// The target's gas is the same with any amount above the cap, and so is all that it computes from it. That is no choice.
func TestAnEstimateIsCloseForACappedCallThatComputesWithItsGas(t *testing.T) {
	u := newUser(t)
	target := u.deploy(program.New().Push(1000).Op(vm.GAS, vm.DIV, vm.PUSH0, vm.PUSH0, vm.LOG1))
	relayer := u.deploy(program.New().Op(vm.PUSH0, vm.PUSH0, vm.PUSH0, vm.PUSH0, vm.PUSH0).Push(target).Push(1_000_000).Op(vm.CALL))
	if gas := number(u.call("eth_estimateGas", object{"to": relayer})); gas > 30_000 {
		t.Errorf("the estimate is %d", gas)
	}
}

// One loop looks at the gas for each job, and counts those that it skips. That is no less work than to do them.
func TestAnEstimateCoversEachJobThatAsksForGas(t *testing.T) {
	u := newUser(t)
	for most, needs := range map[hexutil.Uint64][]int{1 << 24: {9_000_000, 12_000_000}, 1_000_000: {600_000, 800_000}, 1_030_000: {1_000_000}} {
		code := program.New()
		for i, need := range needs {
			code.Push(need).Push(32 * (1 + i)).Op(vm.MSTORE)
		}
		loop, again := code.Push(32 * len(needs)).Jumpdest()
		loop.Op(vm.DUP1, vm.MLOAD, vm.GAS, vm.LT, vm.PUSH0, vm.MLOAD, vm.ADD, vm.PUSH0, vm.MSTORE)
		loop.Push(32).Op(vm.SWAP1, vm.SUB, vm.DUP1).Push(again).Op(vm.JUMPI)
		jobs := u.deploy(loop.Op(vm.PUSH0, vm.MLOAD, vm.PUSH0, vm.PUSH0, vm.LOG1))
		gas := number(u.call("eth_estimateGas", object{"from": u.address, "to": jobs, "gas": most}))
		receipt := u.call("eth_sendRawTransactionSync", u.signed(&types.DynamicFeeTx{Nonce: u.nonce, To: jobs, Gas: gas}))
		u.nonce++
		if skipped := number(receipt.Get("logs.0.topics.0")); skipped > 0 {
			t.Errorf("with the estimate of %d, it skipped %d of the jobs that need %v", gas, skipped, needs)
		}
	}
}

// Its flag is the carry of a sum, so no step of the run yields the flag alone.
func TestAnEstimateCoversAFlagThatIsADigitOfTheGas(t *testing.T) {
	known.Bug(t, 306).FailsWith("the contract found too little gas")
	u := newUser(t)
	chooser := u.deploy(program.New().Push(1<<24-4_000_000).Op(vm.GAS, vm.ADD, vm.PUSH0, vm.SSTORE))
	gas := number(u.call("eth_estimateGas", object{"from": u.address, "to": chooser}))
	u.call("eth_sendRawTransactionSync", u.signed(&types.DynamicFeeTx{Nonce: u.nonce, To: chooser, Gas: gas}))
	if number(u.call("eth_getStorageAt", chooser, "0x0", "latest"))>>24 != 1 {
		t.Errorf("with the estimate of %d, the contract found too little gas", gas)
	}
}
