package txpool_test

import (
	"math/big"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/gateway/quota"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

// The faucet is heavy, appends its caller to a list, and always pays 100 wei.
func TestAPaymentWaitsForTheRetryOfTheVoidNonceThatFundsIt(t *testing.T) {
	faucet := addressIn(0, "faucet")
	code := program.New().Push(1_000_000).Op(vm.MLOAD, vm.POP, vm.PUSH0, vm.SLOAD).Push(1).Op(vm.ADD, vm.DUP1, vm.PUSH0, vm.SSTORE, vm.CALLER, vm.SWAP1, vm.SSTORE)
	code.Op(vm.PUSH0, vm.PUSH0, vm.PUSH0, vm.PUSH0).Push(100).Op(vm.CALLER, vm.GAS, vm.CALL)
	n := start(t, setup{gateways: 2, contracts: map[common.Address]cluster.Account{faucet: {Code: code.Bytes(), Balance: (*hexutil.Big)(big.NewInt(1000))}}})
	first, second, a := n.gateways[0], n.gateways[1], n.newAccount()
	first.take(n.newAccount().call(0, faucet, nil)).runs(time.Second)
	n.pass(promptly)

	claim := first.take(a.call(0, faucet, nil))
	first.holdsAttempts, first.holdAnswers[outcomes] = true, true
	n.until("the claim is submitted", time.Second, func() bool { return first.Status().InState["log"] == 1 })
	second.take(n.newAccount().call(0, faucet, nil)).runs(time.Second)
	first.holdsAttempts = false
	n.until("the claim is saved", time.Second, func() bool { return len(claim.attempts()) == 1 })
	if claim.attempts()[0].outcome.Verdict != entry.Void {
		t.Fatal("the claim's first attempt is not void")
	}

	payment := second.take(a.pay(1, addressIn(1, "payee"), 100, nil))
	n.pass(2 * promptly)
	first.holdAnswers[outcomes] = false
	claim.runs(time.Second)
	payment.runs(time.Second)
	n.isLeftEmpty()
}

// createOnce counts its calls, and deploys a contract unless that exists.
func createOnce() []byte {
	p := program.New().Op(vm.PUSH0, vm.SLOAD).Push(1).Op(vm.ADD, vm.PUSH0, vm.SSTORE)
	init := program.New().Return(0, 1).Bytes()
	return p.MstoreSmall(init, 0).Op(vm.CALLDATASIZE).Push(len(init)).Push(32-len(init)).Op(vm.PUSH0, vm.CREATE2).Bytes()
}

// light returns a call that can't be heavy, and puts little at stake.
func (a account) light(nonce uint64, to common.Address, data []byte) *evm.Tx {
	fields := &types.LegacyTx{Nonce: nonce, To: &to, Gas: 1_000_000, Data: data}
	raw, _ := types.MustSignNewTx(a.key, types.LatestSignerForChainID(big.NewInt(cluster.DevChainID)), fields).MarshalBinary()
	return &evm.Tx{Message: evm.Message{From: a.address(), To: &to, Nonce: nonce}, Hash: crypto.Keccak256Hash(raw), Raw: raw}
}

func TestACallIsNotRefusedForDeployingWhatExistsAlready(t *testing.T) {
	factory := addressIn(0, "factory")
	n := start(t, setup{gateways: 2, contracts: map[common.Address]cluster.Account{factory: {Code: createOnce(), Nonce: 1}}})
	g, maker := n.gateways[0], n.gateways[1]
	g.meter = quota.NewMeter(mayNotDeploy)
	n.heat(entry.Key{Address: factory})
	g.takeFrom(keyless, n.newAccount().light(0, factory, nil)).isRefused(time.Second, "may not deploy")

	g.holdAnswers[updates] = true
	maker.take(n.newAccount().light(0, factory, nil)).runs(time.Second)
	g.takeFrom(keyless, n.newAccount().light(0, factory, nil)).runs(time.Second)
	g.holdAnswers[updates] = false
	g.takeFrom(keyless, n.newAccount().light(0, factory, []byte{1})).isRefused(time.Second, "may not deploy")
	n.isLeftEmpty()
}

// startRecords returns a contract whose calls all write the same 30 slots of their caller. The quota has room for that only once.
func startRecords(t *testing.T) (*network, *gateway, account, common.Address) {
	records, code := addressIn(0, "records"), program.New()
	for slot := range 30 {
		code.Push(1).Push(slot).Op(vm.CALLER, vm.ADD, vm.SSTORE)
	}
	n := start(t, setup{contracts: map[common.Address]cluster.Account{records: {Code: code.Op(vm.PUSH0, vm.SLOAD).Bytes()}}})
	n.perGas = time.Nanosecond
	g, a := n.gateways[0], n.newAccount()
	g.take(n.newAccount().light(0, records, nil)).runs(time.Second)
	g.take(a.into(0, 0)).runs(time.Second)
	n.heat(entry.Key{Address: records})
	g.meter = quota.NewMeter(cluster.Quota{GasPerSecond: cluster.Unlimited, StateBytes: 9000})
	return n, g, a, records
}

func TestANonceIsNotRefusedForStateThatAnotherOfItsSenderAdds(t *testing.T) {
	for name, order := range map[string][]uint64{"in order": {1, 2}, "the later one first": {2, 1}} {
		t.Run(name, func(t *testing.T) {
			n, g, a, records := startRecords(t)
			var all []*submission
			g.holdQuestions[offers] = true
			for _, nonce := range order {
				all = append(all, g.takeFrom(keyless, a.light(nonce, records, nil)))
				n.pass(20 * ms)
			}
			g.holdQuestions[offers] = false
			for _, s := range all {
				s.runs(2 * time.Second)
			}
			g.takeFrom(keyless, n.newAccount().light(0, records, nil)).isRefused(time.Second, "quota exceeded")
			n.isLeftEmpty()
		})
	}
}

// The first nonce's prediction is refused for room that is free again by the time that the second comes.
func TestANonceIsNotRefusedForALaterOneThatIsAdmittedDuringItsDryRun(t *testing.T) {
	n, g, a, records := startRecords(t)
	tx := a.light(1, records, nil)
	_, release, _ := g.meter.Extend(keyless, tx, protocol.Addition{StateBytes: 3000})
	g.holdAnswers[dryRuns] = true
	first := g.takeFrom(keyless, tx)
	n.pass(20 * ms)
	release()
	second := g.takeFrom(keyless, a.light(2, records, nil))
	n.until("the second is offered", promptly, func() bool { return g.Status().InState["lane"] == 1 })
	g.holdAnswers[dryRuns] = false
	first.runs(2 * time.Second)
	second.runs(time.Second)
}

func TestATrueRefusalComesThoughLaterNoncesAreAdmitted(t *testing.T) {
	n, g, a, records := startRecords(t)
	g.takeFrom(keyless, n.newAccount().light(0, records, nil)).runs(time.Second)
	first := g.takeFrom(keyless, a.light(1, records, nil))
	for nonce := range uint64(8) {
		g.takeFrom(keyless, a.light(2+nonce, addressIn(0, "nobody"), nil))
	}
	first.isRefused(2*time.Second, "quota exceeded")
}

// Both senders fill the same slots, so only one adds state.
func TestASenderIsNotRefusedForStateThatAnotherOfItsTeamAdds(t *testing.T) {
	shared, code := addressIn(0, "shared"), program.New()
	for slot := range 30 {
		code.Sstore(1+slot, 1)
	}
	n := start(t, setup{contracts: map[common.Address]cluster.Account{shared: {Code: code.Op(vm.PUSH0, vm.SLOAD).Bytes()}}})
	n.heat(entry.Key{Address: shared})
	g := n.gateways[0]
	g.meter = quota.NewMeter(cluster.Quota{GasPerSecond: cluster.Unlimited, StateBytes: 9000})
	g.holdQuestions[offers] = true
	first := g.takeFrom(keyless, n.newAccount().light(0, shared, nil))
	n.pass(20 * ms)
	second := g.takeFrom(keyless, n.newAccount().light(0, shared, nil))
	n.pass(20 * ms)
	g.holdQuestions[offers] = false
	first.runs(2 * time.Second)
	second.runs(2 * time.Second)
}

// The gateway has not heard that the wallet has used its nonce, so its prediction runs the factory's code in the wallet.
func TestACallIsNotRefusedForWhatItsStaleAuthorizationWouldDo(t *testing.T) {
	factory := addressIn(0, "factory")
	n := start(t, setup{gateways: 2, contracts: map[common.Address]cluster.Account{factory: {Code: createOnce(), Nonce: 1}}})
	g, stale, fresh := n.gateways[0], n.newAccount(), n.newAccount()
	g.meter, g.holdAnswers[updates] = quota.NewMeter(mayNotDeploy), true
	n.gateways[1].take(stale.into(0, 0)).runs(promptly)
	g.takeFrom(keyless, stale.delegating(factory, 0, stale.address())).runs(time.Second)
	g.takeFrom(keyless, fresh.delegating(factory, 0, fresh.address())).isRefused(time.Second, "may not deploy")
}

// Bug 754. The first nonce's runs take longer, so each time that it tried again the second would come to the quota before it.
func TestALaterNonceLeavesTheQuotaToAPostponedOne(t *testing.T) {
	slow, hot := addressIn(0, "slow"), addressIn(0, "hot")
	n := start(t, setup{contracts: map[common.Address]cluster.Account{
		slow: {Code: burn(program.New()).Bytes()}, hot: {Code: program.New().Op(vm.PUSH0, vm.SLOAD).Push(1).Op(vm.ADD, vm.PUSH0, vm.SSTORE).Bytes()}}})
	n.perGas = time.Nanosecond
	g, a := n.gateways[0], n.newAccount()
	g.take(a.light(0, hot, nil)).runs(time.Second)
	n.heat(entry.Key{Address: hot})
	tries, overtook := 0, 0
	g.refuses = func(_ string, predicted *evm.Result) *protocol.Refusal {
		if isFirst := predicted.GasUsed > 1_000_000; isFirst {
			if tries++; tries < 4 {
				return protocol.Postponed
			}
		} else if tries == 0 {
			return protocol.Postponed
		} else if tries < 4 {
			overtook++
		}
		return nil
	}
	first := g.take(a.call(1, slow, nil))
	second := g.take(a.light(2, hot, nil))
	first.runs(5 * time.Second)
	if second.runs(time.Second); overtook != 0 {
		t.Errorf("the second nonce was admitted %d times before the first", overtook)
	}
	n.isLeftEmpty()
}
