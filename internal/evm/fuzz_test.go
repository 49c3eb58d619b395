package evm

import (
	"bytes"
	"fmt"
	"math/big"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/state"
	"github.com/ethereum/go-ethereum/core/tracing"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/holiman/uint256"

	"weft.dev/weft/internal/model/entry"
)

// randomWorld returns the state that a seed makes, and a function that deploys a contract again with other immutables.
func randomWorld(r *rand.Rand, seed uint64, stateful bool) (state *memory, deploy func(i int, damaged bool)) {
	state = newMemory()
	deploy = func(i int, damaged bool) {
		level := i / 2
		source := rand.New(rand.NewPCG(seed, uint64(1+level)))
		code := randomContract(source, r, contracts[2*level+2:], level > 0 && source.IntN(2) == 0, stateful)
		if damaged {
			code[r.IntN(len(code))] = byte(r.Uint32())
		}
		state.deploy(contracts[i], code)
	}
	for i, address := range contracts {
		deploy(i, false)
		state.values[entry.Key{Address: address, Kind: entry.Balance}] = uint256.NewInt(pick[uint64](r, 0, 3, 1<<40, 1<<40)).Bytes32()
		for slot := range byte(4) {
			state.values[entry.Key{Address: address, Slot: common.Hash{31: slot}}] = common.Hash{31: byte(r.IntN(3))}
		}
	}
	delegates := []common.Address{contracts[len(contracts)-1], contracts[len(contracts)-1], contracts[0], delegator, {19: 4}}
	state.deploy(delegator, types.AddressToDelegation(delegates[seed%uint64(len(delegates))]))
	return state, deploy
}

// shakeRandomContracts compares runs of the contracts that a seed makes. Each call is a small change
// from the one before, so that it takes some of the same traces, and leaves them at some new place.
func (tw twins) shakeRandomContracts(seed uint64) {
	defer func() {
		if tw.Failed() {
			tw.Logf("the seed was %d", seed)
		}
	}()
	r := rand.New(rand.NewPCG(seed, 0))
	state, deploy := randomWorld(r, seed, false)
	data := []byte{1, 2, 3, 4}
	for range 4 {
		data = append(data, randomWord(r).PaddedBytes(32)...)
	}
	for i := range 20 {
		copy(data[4+32*r.IntN(4):], randomWord(r).PaddedBytes(32))
		to := pick(r, contracts[0], contracts[0], contracts[1], pick(r, contracts...), pick(r, strangers...))
		msg := &Message{From: sender, To: &to, Nonce: 1, Gas: 1_000_000, Data: data[:pick(r, 132, 132, 132, 132, r.IntN(132))]}
		env := Env{Block: pick[uint64](r, 0, 1, 257, 300), Time: r.Uint64() >> r.IntN(64), Budget: pick[uint64](r, 0, 0, NoLimit)}
		env.Ancestry = ancestries()[env.Block]
		ran := tw.shake(r, env, msg, state, 3)
		if i%5 == 0 {
			tw.compareWithGoEthereum(env, msg, state, ran)
		}
		if state.apply(ran); i%10 == 3 {
			tw.sweepGas(r, env, *msg, state, 10)
		}
		if r.IntN(4) == 0 {
			deploy(r.IntN(len(contracts)), r.IntN(4) == 0)
		}
	}
}

var emptyDatabase = state.NewDatabaseForTesting()

// compareWithGoEthereum repeats a run on go-ethereum's own state, which shares no code with world.
func (tw twins) compareWithGoEthereum(env Env, msg *Message, before *memory, got *Result) {
	db, err := state.New(types.EmptyRootHash, emptyDatabase)
	if err != nil {
		tw.Fatal(err)
	}
	for k, value := range before.values {
		switch word := new(uint256.Int).SetBytes32(value[:]); k.Kind {
		case entry.Storage:
			db.SetState(k.Address, k.Slot, value)
		case entry.Balance:
			db.SetBalance(k.Address, word, tracing.BalanceChangeUnspecified)
		case entry.Nonce:
			db.SetNonce(k.Address, word.Uint64(), tracing.NonceChangeUnspecified)
		case entry.Code:
			db.SetCode(k.Address, before.code[value], tracing.CodeChangeUnspecified)
		}
	}
	db.SetNonce(msg.From, msg.Nonce, tracing.NonceChangeUnspecified)
	db.Finalise(osaka)

	block, free := tw.plain.evm.Context, new(uint256.Int)
	block.BlockNumber, block.Time, block.CanTransfer = new(big.Int).SetUint64(env.Block), env.Time, core.CanTransfer
	block.GetHash = (&ancestors{wanted: env.Ancestry}).hashOf
	block.Random = new(env.Ancestry.Mix())
	want, err := core.ApplyMessage(vm.NewEVM(block, db, ChainConfig(1), vm.Config{}), &core.Message{
		From: msg.From, To: msg.To, Nonce: msg.Nonce, Value: &msg.Value, GasLimit: msg.Gas, Data: msg.Data, GasPrice: free, GasFeeCap: free, GasTipCap: free,
	}, nil)
	if err != nil || fmt.Sprint(got.Err) != fmt.Sprint(want.Err) || got.GasUsed != want.UsedGas || !bytes.Equal(got.Output, want.ReturnData) ||
		!slices.EqualFunc(got.Logs, db.Logs(), func(a entry.Log, b *types.Log) bool {
			return a.Address == b.Address && slices.Equal(a.Topics, b.Topics) && bytes.Equal(a.Data, b.Data)
		}) {
		tw.Fatalf("got %+v; go-ethereum gave %+v, %v", got, want, err)
	}
	db.Finalise(osaka) // which erases the contracts that destroyed themselves
	after := overlay{before, map[entry.Key]common.Hash{}}
	for k, value := range before.values {
		after.values[k] = value
	}
	for _, access := range got.Accesses {
		after.values[access.Key] = access.After
	}
	for k, value := range after.values {
		var theirs common.Hash
		switch {
		case k.Kind == entry.Storage:
			theirs = db.GetState(k.Address, k.Slot)
		case k.Kind == entry.Balance:
			theirs = db.GetBalance(k.Address).Bytes32()
		case k.Kind == entry.Nonce:
			theirs = uint256.NewInt(db.GetNonce(k.Address)).Bytes32()
		case db.GetCodeSize(k.Address) > 0:
			theirs = db.GetCodeHash(k.Address)
		}
		if theirs != value {
			tw.Fatalf("%v is %v, but not for go-ethereum", k, value)
		}
	}
}

func TestTracesOnRandomContracts(t *testing.T) {
	t.Parallel()
	const parts, seeds = 4, 400
	for part := range uint64(parts) {
		t.Run(fmt.Sprint(part), func(t *testing.T) {
			t.Parallel()
			tw := newTwins(t)
			for seed := range uint64(seeds) {
				tw.shakeRandomContracts(part*seeds + seed)
			}
			tw.wantHits(0.5)
		})
	}
}

func FuzzTraces(f *testing.F) {
	f.Add(uint64(0))
	f.Fuzz(func(t *testing.T, seed uint64) { newTwins(t).shakeRandomContracts(seed) })
}

var ancestries = sync.OnceValue(func() (all [301]entry.Ancestry) {
	for i := 1; i < len(all); i++ {
		all[i] = all[i-1].Next(uint64(i), entry.MixSeed{1}.Mix(uint64(i)))
	}
	return all
})
