package txpool_test

import (
	"fmt"
	"math/big"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/limits"
	"weft.dev/weft/internal/model/protocol"
)

// These tests demand that every transaction ends, however its keys move, and that it does not hold up others meanwhile.

// mint returns code that counts its calls in slot 0, logs the count, and fills the slot of that number.
func mint() *program.Program {
	p := program.New().Op(vm.PUSH0, vm.SLOAD).Push(1).Op(vm.ADD, vm.DUP1, vm.PUSH0, vm.SSTORE, vm.DUP1, vm.PUSH0, vm.MSTORE)
	return p.Op(vm.CALLER, vm.SWAP1, vm.SSTORE).Push(32).Op(vm.PUSH0, vm.LOG0)
}

// burn appends code that uses about 4M gas, on memory.
func burn(p *program.Program) *program.Program { return p.Push(1_400_000).Op(vm.MLOAD, vm.POP) }

const burnt = 4_000_000

func word(n int) common.Hash { return common.BigToHash(big.NewInt(int64(n))) }

func TestABurstWhoseSlotsFollowTheLastCallAndTheBlockDrains(t *testing.T) {
	// Each call hashes the seed in slot 0 with the block's number, and fills the slot of that hash.
	raffle := addressIn(0, "raffle")
	code := program.New().Op(vm.PUSH0, vm.SLOAD, vm.NUMBER, vm.ADD, vm.PUSH0, vm.MSTORE).Push(32).Op(vm.PUSH0, vm.KECCAK256)
	code.Op(vm.DUP1, vm.PUSH0, vm.SSTORE, vm.CALLER, vm.SWAP1, vm.SSTORE).Push(32).Op(vm.PUSH0, vm.LOG0)
	n := start(t, setup{gateways: 2, contracts: map[common.Address]cluster.Account{raffle: {Code: code.Bytes()}}})
	n.perGas = 10 * time.Nanosecond // so the burst is the work of ten blocks
	var burst []*submission
	for i := range 2000 {
		burst = append(burst, n.gateways[i%2].take(n.newAccount().call(0, raffle, nil)))
	}
	for _, s := range burst {
		s.runs(3*time.Second - n.now)
	}
	if voids := len(n.log) - len(burst); voids > len(burst)/10 {
		t.Errorf("%d attempts were void", voids)
	}
	n.isLeftEmpty()
}

func TestAnAttemptThatReachesTheLogTooLateForItsBlockIsNotVoid(t *testing.T) {
	diary := addressIn(0, "diary")
	n := start(t, setup{contracts: map[common.Address]cluster.Account{diary: {Code: program.New().Op(vm.CALLER, vm.NUMBER, vm.SSTORE).Bytes()}}})
	g := n.gateways[0]
	g.take(n.newAccount().call(0, diary, nil)).runs(promptly)
	g.holdQuestions[submissions] = true
	s := g.take(n.newAccount().call(0, diary, nil))
	n.pass(250 * ms)
	g.holdQuestions[submissions] = false
	if s.runs(200 * ms); len(s.attempts()) != 1 || g.Counts().Late == 0 {
		t.Errorf("it took %d attempts, and was late %d times", len(s.attempts()), g.Counts().Late)
	}
}

func TestARunLongerThanABlockWhoseSlotsFollowTheBlockEnds(t *testing.T) {
	// With a table, the block's slot names another slot, and no guess at it is right.
	table := map[common.Hash]common.Hash{}
	for block := range 1000 {
		table[word(block)] = word(1_000_000 + block)
	}
	for name, storage := range map[string]map[common.Hash]common.Hash{"empty": nil, "table": table} {
		for _, takes := range []time.Duration{60 * ms, 300 * ms, 2 * time.Second} {
			t.Run(fmt.Sprint(name, " ", takes), func(t *testing.T) {
				slow := addressIn(0, "slow")
				code := burn(program.New()).Op(vm.CALLER, vm.NUMBER, vm.SLOAD, vm.SSTORE).Bytes()
				n := start(t, setup{contracts: map[common.Address]cluster.Account{slow: {Code: code, Storage: storage}}})
				n.perGas, n.noPages = takes/burnt, true
				s := n.gateways[0].take(n.newAccount().call(0, slow, nil))
				if s.runs(time.Second + 25*takes); len(s.attempts()) != 1 {
					t.Errorf("it took %d attempts", len(s.attempts()))
				}
			})
		}
	}
}

func TestLongRunsBesideABusyKeyEnd(t *testing.T) {
	const takes = 150 * ms
	pool, slow := addressIn(0, "pool"), addressIn(0, "slow")
	for name, c := range map[string]struct {
		calldata   int
		othersWait time.Duration
	}{
		"and if they only read it, hold up nobody":   {1, promptly},
		"and if they mint, take turns with the rest": {0, 4 * takes},
	} {
		t.Run(name, func(t *testing.T) {
			code := burn(program.New().Call(nil, pool, 0, 0, c.calldata, 0, 0)).Op(vm.NUMBER, vm.SLOAD)
			n := start(t, setup{gateways: 2, contracts: map[common.Address]cluster.Account{pool: {Code: readable()}, slow: {Code: code.Bytes()}}})
			n.perGas = takes / burnt
			stop := n.stream(20*ms, pool, nil)
			n.pass(time.Second)
			var all []*submission
			for i := range 8 {
				all = append(all, n.gateways[i%2].take(n.newAccount().call(0, slow, nil)))
				n.pass(takes / 2) // or their first, budgeted runs would take every core
			}
			for _, s := range all {
				s.runs(30*time.Second - n.now)
			}
			if median, longest := stop(); median > promptly || longest > c.othersWait {
				t.Errorf("mints waited for %v, and one for %v", median, longest)
			}
		})
	}
}

func TestALongWalkBesideAMintEndsAndHoldsUpNoMint(t *testing.T) {
	const nodes, stride = 7000, 256
	nft, list := addressIn(0, "nft"), addressIn(1, "list")
	links := map[common.Hash]common.Hash{}
	for i := 1; i < nodes; i++ {
		links[word(i*stride)] = word((i + 1) * stride)
	}
	code := program.New().Call(nil, nft, 0, 0, 0, 0, 0).Push(stride)
	_, walk := code.Jumpdest()
	code.Op(vm.SLOAD, vm.DUP1).Push(walk).Op(vm.JUMPI)
	n := start(t, setup{gateways: 2, contracts: map[common.Address]cluster.Account{nft: {Code: mint().Bytes()}, list: {Code: code.Bytes(), Storage: links}}})
	stop := n.stream(5*ms, nft, nil)
	n.pass(time.Second)
	n.gateways[0].take(n.newAccount().call(0, list, nil)).runs(2 * time.Second)
	if _, longest := stop(); longest > 100*ms {
		t.Errorf("a mint waited for %v", longest)
	}
}

// makeVoids logs attempts of a first transaction that claim nothing, and so are void.
func (n *network) makeVoids(tx *evm.Tx, count int) {
	var void entry.Position
	for range count {
		submission := protocol.Submission{Attempt: entry.Attempt{Hash: tx.Hash, Sender: tx.From, Raw: tx.Raw}, Replaces: void}
		void = n.apply(&protocol.SubmitRequest{Gateway: "gone", Submissions: []protocol.Submission{submission}})[0].Admissions[0].Place.Position
	}
}

func TestATransactionThatMustBeExactEnds(t *testing.T) {
	for name, busy := range map[string]bool{"if it reads a quiet key": false, "if it reads a busy one": true} {
		t.Run(name, func(t *testing.T) {
			pool := addressIn(0, "pool")
			n := start(t, setup{gateways: 2, contracts: map[common.Address]cluster.Account{pool: {Code: readable()}}})
			if busy {
				defer n.stream(2*ms, pool, nil)()
				n.pass(300 * ms)
			}
			tx := n.newAccount().call(0, pool, []byte{1})
			n.makeVoids(tx, limits.Voids)
			n.gateways[0].take(tx).runs(promptly)
		})
	}
}

func TestHeavyCallsHoldUpNeitherLightOnesNorTheirRivals(t *testing.T) {
	heavy := addressIn(0, "heavy")
	n := start(t, setup{gateways: 2, waiting: 20, contracts: map[common.Address]cluster.Account{heavy: {Code: burn(program.New()).Bytes()}}})
	n.perGas = 20 * time.Nanosecond
	g := n.gateways[0]
	var flood []*submission
	for i := range 60 {
		flood = append(flood, g.takeFrom("flood", n.newAccount().call(0, heavy, []byte{byte(i), 0, 0, 0})))
	}
	for _, rivalAt := range n.gateways {
		a := n.newAccount()
		loser := g.takeFrom("flood", a.call(0, heavy, nil))
		later := g.takeFrom("flood", a.call(2, heavy, nil))
		rivalAt.take(a.into(0, 0)).runs(promptly)
		g.take(a.into(0, 1)).runs(250 * ms)
		flood = append(flood, loser, later)
	}
	ran, refused := 0, 0
	for _, s := range flood {
		for !s.answered && n.now < time.Minute {
			g.take(n.newAccount().into(0, 0)).runs(promptly)
			n.pass(20 * ms)
		}
		if s.await(0); s.err == nil {
			ran++
		} else if refused++; s.refusal() != nil {
			s.isRefused(0)
		}
	}
	if ran < 20 || refused < 10 {
		t.Errorf("%d ran, and %d were turned away", ran, refused)
	}
	n.isLeftEmpty()
}

// Above, the flood may be shed before its senders are known. Here the loser is surely among its sender's jobs.
func TestTheExcessHoldsUpNeitherItsRivalNorWhatFollowsThat(t *testing.T) {
	for name, code := range map[string]*program.Program{"calls": burn(program.New()), "mints": burn(mint())} {
		t.Run(name, func(t *testing.T) {
			heavy := addressIn(0, "heavy")
			n := start(t, setup{gateways: 2, contracts: map[common.Address]cluster.Account{heavy: {Code: code.Bytes()}}})
			n.perGas = 20 * time.Nanosecond
			g := n.gateways[0]
			var losers []*submission
			var accounts []account
			for i := range 100 + len(n.gateways) {
				a := n.newAccount()
				if s := g.takeFrom("flood", a.call(0, heavy, nil)); i >= 100 {
					losers, accounts = append(losers, s), append(accounts, a)
				}
			}
			for i, a := range accounts {
				n.until("its sender is known", 5*time.Second, func() bool { return g.Pending(losers[i].request.Tx.Hash) != nil })
				n.gateways[i].take(a.into(0, 0)).runs(promptly)
				g.take(a.into(0, 1)).runs(250 * ms)
				losers[i].isRefused(promptly, "nonce too low")
			}
		})
	}
}

// Each gateway's first attempt makes the other's wrong, and the lane's chain follows them.
func TestReceiptsOfRacingChainsAreThoseOfTheLog(t *testing.T) {
	t.Run("with updates", func(t *testing.T) { raceChains(t, false, true) })
	t.Run("without", func(t *testing.T) { raceChains(t, true, true) })
	t.Run("with updates, behind an unsettled write", func(t *testing.T) { raceChains(t, false, false) })
	t.Run("without, behind an unsettled write", func(t *testing.T) { raceChains(t, true, false) })
}

func raceChains(t *testing.T, unheard, settled bool) {
	tally := addressIn(0, "tally")
	code := program.New().Op(vm.PUSH0, vm.SLOAD).Push(1).Op(vm.ADD, vm.DUP1, vm.PUSH0, vm.SSTORE, vm.PUSH0, vm.MSTORE).Push(32).Op(vm.PUSH0, vm.LOG0)
	n := start(t, setup{gateways: 2, contracts: map[common.Address]cluster.Account{tally: {Code: code.Bytes()}}})
	var all []*submission
	for _, g := range n.gateways {
		g.take(n.newAccount().call(0, tally, nil)).runs(promptly)
		if settled {
			n.pass(5 * ms)
		}
		g.holdAnswers[updates] = unheard
	}
	looked := func() uint64 { return n.gateways[0].Counts().Finisher.Looked + n.gateways[1].Counts().Finisher.Looked }
	lookedBefore := looked()
	for _, g := range n.gateways {
		for range 4 {
			all = append(all, g.take(n.newAccount().call(0, tally, nil)))
		}
	}
	for _, s := range all {
		s.runs(promptly)
	}
	if unheard && settled && looked() == lookedBefore {
		t.Error("no prediction missed the other gateway's write")
	}
	n.isLeftEmpty()
}
