package evm

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/lab/workload"
)

// Package execute compares delegations with go-ethereum. This is about what they touch, and about where Weft differs.
func TestWhatADelegatedAccountTouches(t *testing.T) {
	p := program.New
	callBack := p().Call(nil, sender, 0, 0, 0, 0, 0)
	for name, c := range map[string]struct {
		delegate     *program.Program
		hasDelegated bool
		want         string
	}{
		"an ordinary sender's code is not read": {p().Sstore(1, 7), false, "A.code"},
		"a delegated sender's is":               {p().Sstore(1, 7), true, "A.code S.code B.code S.1=7"},
		"CREATE2 leaves its nonce alone":        {p().Create2(nil, 0), true, "A.code S.code B.code new.code new.nonce=1"},
		"CREATE fails":                          {p().Op(vm.PUSH0, vm.PUSH0, vm.PUSH0, vm.CREATE, vm.ISZERO).Push(1).Op(vm.SSTORE), true, "A.code S.code B.code S.1=1"},
	} {
		state := newMemory(callBack, c.delegate)
		state.values[entry.Key{Address: sender, Kind: entry.Code}] = entry.PointerTo(b)
		msg := &Message{From: sender, To: &a, Nonce: 5, Gas: 5_000_000, Delegations: entry.NewDelegations(c.hasDelegated, nil)}
		if r := NewMachine(1).Run(Env{}, msg, state); describe(r.Accesses) != c.want || r.Err != nil {
			t.Errorf("%s: got %q, %v; want %q", name, describe(r.Accesses), r.Err, c.want)
		}
	}
}

func TestToDelegateIsNotToDeploy(t *testing.T) {
	msg := &Message{
		From: sender, To: &a, Nonce: 5, Gas: 100_000, Authorizations: []types.SetCodeAuthorization{{Address: b}},
		Delegations: entry.NewDelegations(false, []entry.Authorization{{Authority: nobody, Nonce: 3, Valid: true}}),
	}
	r := NewMachine(1).Run(Env{NoDeploy: true}, msg, newMemory())
	if growth := r.Growth(); r.Err != nil || !strings.HasPrefix(describe(r.Accesses), "N.code=") || growth.Created != nil || growth.Permanent != entry.KeyBytes {
		t.Errorf("got %+v, with %+v", r, growth)
	}
}

// A gateway charges a client for its time only as far as a run's gas explains that.
func TestAuthorizationsAreRecoveredOnlyWhereGasPaysForThem(t *testing.T) {
	one, _ := types.SignSetCode(key, types.SetCodeAuthorization{})
	tx := &Tx{Message: Message{From: sender, To: &a, Gas: MaxTxGas, Authorizations: slices.Repeat([]types.SetCodeAuthorization{one}, 100)}}
	m, state := NewMachine(1), newMemory()
	if light := tx.WithAuthorities(1, 1_000_000, unheardOf); light != tx || !m.Run(Env{Budget: 1_000_000}, &light.Message, state).OverBudget {
		t.Error("a run in the fast class did not stop before the signatures")
	}
	state.refuse = &entry.Key{Address: crypto.PubkeyToAddress(key.PublicKey), Kind: entry.Code}
	if r := m.Run(Env{Budget: NoLimit}, &tx.WithAuthorities(1, NoLimit, unheardOf).Message, state); !r.Aborted || m.Spent() != 2_500_000 {
		t.Errorf("got %+v, having spent %d", r, m.Spent())
	}
}

func BenchmarkAuthorizations(bench *testing.B) {
	for _, n := range []int{1, 600} {
		inner := &types.SetCodeTx{To: a, Gas: MaxTxGas}
		for range n {
			key, _ := crypto.GenerateKey()
			one, _ := types.SignSetCode(key, types.SetCodeAuthorization{Address: common.Address{1}})
			inner.AuthList = append(inner.AuthList, one)
		}
		raw := signed(inner)
		tx, err := Check(raw, chainID)
		if err != nil {
			bench.Fatal(err)
		}
		bench.Run(fmt.Sprint("recover/", n), func(bench *testing.B) {
			for bench.Loop() {
				tx.WithAuthorities(chainID, NoLimit, unheardOf)
			}
		})
		machine, state, tx := NewMachine(chainID), newMemory(), tx.WithAuthorities(chainID, NoLimit, unheardOf)
		bench.Run(fmt.Sprint("run/", n), func(bench *testing.B) {
			for bench.Loop() {
				machine.Run(Env{}, &tx.Message, state)
			}
		})
	}
}

// BenchmarkDelegatedSwap has an account's delegate pass a swap on to the router, as a wallet's batch does.
func BenchmarkDelegatedSwap(bench *testing.B) {
	state, stream := setUp(bench, workload.Config{Workload: "v3-pool", Rate: 10, Duration: time.Second, Senders: 1000, Contracts: 100})
	msg := messageOf(&stream.Next().Tx)
	forward := program.New().Op(vm.CALLDATASIZE, vm.PUSH0, vm.PUSH0, vm.CALLDATACOPY, vm.PUSH0, vm.PUSH0, vm.CALLDATASIZE, vm.PUSH0, vm.PUSH0)
	state.deploy(a, forward.Push(*msg.To).Op(vm.GAS, vm.CALL).Bytes())
	state.values[entry.Key{Address: msg.From, Kind: entry.Code}] = entry.PointerTo(a)
	msg.To, msg.Delegations = &msg.From, entry.NewDelegations(true, nil)
	for machine := NewMachine(1); bench.Loop(); {
		if r := machine.Run(Env{Budget: NoLimit}, msg, state); len(r.Logs) == 0 {
			bench.Fatalf("%+v", r)
		}
	}
}

func unheardOf(common.Address) uint64 { return 0 }

func TestAnAuthorizationIsExpectedToBeValidUnlessItsNonceIsUsed(t *testing.T) {
	key, _ := crypto.GenerateKey()
	signed, _ := types.SignSetCode(key, types.SetCodeAuthorization{Nonce: 5})
	tx := &Tx{Message: Message{From: common.Address{1}, Authorizations: []types.SetCodeAuthorization{signed}}}
	for heard, want := range map[uint64]bool{0: true, 4: true, 5: true, 6: false} {
		list := tx.WithAuthorities(1, NoLimit, func(common.Address) uint64 { return heard }).Delegations.Authorizations()
		if list[0].Valid != want {
			t.Errorf("with the next nonce at least %d, got %+v", heard, list)
		}
	}
}

func TestARunNotesWhomAWalletItselfCalls(t *testing.T) {
	p, tw := program.New, newTwins(t)
	many := p()
	for i := range 2 * MostWalletCalls {
		many.Call(nil, 100+i, 0, 0, 0, 0, 0).Op(vm.POP)
	}
	for name, c := range map[string]struct {
		wallet *program.Program
		want   int
	}{
		"not what its callee calls": {p().Call(nil, a, 0, 0, 0, 0, 0).Call(nil, a, 0, 0, 0, 0, 0), 1},
		"nor what it only reads":    {p().StaticCall(nil, a, 0, 0, 0, 0), 0},
		"but what a library calls":  {p().DelegateCall(nil, a, 0, 0, 0, 0), 1},
		"and what it creates":       {p().Call(nil, a, 0, 0, 0, 0, 0).Create2(nil, 0), 2},
		"and that there are many":   {many, MostWalletCalls + 1},
	} {
		state := newMemory(p().Call(nil, nobody, 0, 0, 0, 0, 0), c.wallet)
		state.values[entry.Key{Address: sender, Kind: entry.Code}] = entry.PointerTo(b)
		msg := &Message{From: sender, To: &sender, Gas: 5_000_000, Delegations: entry.NewDelegations(true, nil)}
		for range 20 { // the first runs of a trace give the interpreter's result
			if r := tw.run(Env{}, msg, state, 0); len(r.WalletCalls) != c.want || r.Err != nil {
				t.Fatalf("%s: got %v, %v", name, r.WalletCalls, r.Err)
			}
		}
	}
}

// Bug 624. The authorization reads the sender's code, after which the sender's nonce is a key.
func TestACallWhoseSenderIsAContractAndAnAuthorityRunsTheSameBothWays(t *testing.T) {
	msg := &Message{
		From: a, To: &a, Nonce: 5, Gas: 100_000, Call: true, Authorizations: []types.SetCodeAuthorization{{Address: b}},
		Delegations: entry.NewDelegations(true, []entry.Authorization{{Authority: a, Nonce: 6, Valid: true}}),
	}
	newTwins(t).run(Env{}, msg, newMemory(program.New().Sstore(1, 7)), 0)
}
