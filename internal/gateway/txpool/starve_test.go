package txpool_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/limits"
)

// tally counts in the slot that its first word names. Without calldata it reads so many of the first slots.
func tally(slots int) []byte {
	p := program.New().Op(vm.CALLDATASIZE, vm.ISZERO).Push(16).Op(vm.JUMPI)
	p.Op(vm.PUSH0, vm.CALLDATALOAD, vm.SLOAD).Push(1).Op(vm.ADD, vm.PUSH0, vm.CALLDATALOAD, vm.SSTORE)
	p.Append(make([]byte, 16-p.Size())).Op(vm.JUMPDEST)
	for slot := range slots {
		p.Push(slot).Op(vm.SLOAD, vm.POP)
	}
	return p.Bytes()
}

// No key is busy, but at every moment a write of one of them is under way.
func TestAReaderOfManyKeysThatAnotherGatewayWritesGetsItsTurn(t *testing.T) {
	for _, name := range []string{"new", "exact"} {
		t.Run(name, func(t *testing.T) {
			const slots = 100
			book := addressIn(0, "book")
			n := start(t, setup{gateways: 2, contracts: map[common.Address]cluster.Account{book: {Code: tally(slots)}}})
			n.hostsTake = 2 * ms
			tx, writes := n.newAccount().call(0, book, nil), 0
			write := func() {
				n.gateways[1].takeFrom("others", n.newAccount().call(0, book, word(writes%slots).Bytes()))
				writes++
			}
			for range 2 * slots {
				write()
				n.step()
			}
			if name == "exact" {
				n.makeVoids(tx, limits.Voids)
			}
			s := n.gateways[0].take(tx)
			n.until("the reader is answered", 4*promptly, func() bool {
				write()
				return s.answered
			})
			s.runs(0)
			n.isLeftEmpty()
		})
	}
}

func TestWaitingForAnOverloadedKeyHoldsUpNoOtherKey(t *testing.T) {
	pool, own, both := addressIn(0, "pool"), addressIn(1, "own"), addressIn(0, "both")
	code := program.New().Call(nil, pool, 0, 0, 1, 0, 0).Call(nil, own, 0, 0, 32, 0, 0)
	n := start(t, setup{contracts: map[common.Address]cluster.Account{pool: {Code: readable()}, own: {Code: tally(0)}, both: {Code: code.Bytes()}}})
	n.perGas = 10 * time.Nanosecond
	flood := n.burst("flood", 5000, own, word(0).Bytes())
	n.pass(promptly)
	stop := n.stream(5*ms, pool, nil)
	for range 20 {
		flood = append(flood, n.gateways[0].takeFrom("flood", n.newAccount().call(0, both, nil)))
		n.pass(promptly)
	}
	if unanswered(flood) < 100 {
		t.Error("the key is not overloaded")
	}
	if _, longest := stop(); longest > promptly {
		t.Errorf("a mint waited for %v", longest)
	}
	for _, s := range flood {
		s.runs(time.Second)
	}
	n.isLeftEmpty()
}

// All the sender's other transactions follow the nonce of the rival that is refused.
func TestARivalThatIsRefusedStrandsNoLaterNonce(t *testing.T) {
	book := addressIn(0, "book")
	n := start(t, setup{waiting: 1, contracts: map[common.Address]cluster.Account{book: {Code: tally(0)}}})
	g, a, slot := n.gateways[0], n.newAccount(), word(0).Bytes()
	n.perGas = 0
	g.take(a.call(0, book, slot)).runs(promptly)
	var all []*submission
	for nonce := 2; nonce < 100; nonce++ {
		all = append(all, g.take(a.call(uint64(nonce), book, word(nonce).Bytes())))
	}
	n.pass(10 * ms)

	n.down[1] = true
	g.take(a.into(1, 1)).isRefused(2*time.Second, "try again")
	all = append(all, g.take(a.call(1, book, slot)))
	for _, s := range all {
		s.await(time.Second)
	}
	n.isLeftEmpty()
}

// Each sender's first call touches no busy key, so it could go without a question about its nonce. Its second is a mint.
func TestMintsBehindANonceGapSpoilNoOthers(t *testing.T) {
	nft, idle := addressIn(0, "nft"), addressIn(0, "idle")
	n := start(t, setup{contracts: map[common.Address]cluster.Account{nft: {Code: mint().Bytes()}}})
	g := n.gateways[0]
	n.perGas = 0
	stop := n.stream(2*ms, nft, nil)
	n.pass(promptly)
	var flood []*submission
	for range 1000 {
		a := n.newAccount()
		flood = append(flood, g.takeFrom("flood", a.call(1, idle, nil)), g.takeFrom("flood", a.call(2, nft, nil)))
		n.step()
	}
	_, longest := stop()
	if longest > promptly {
		t.Errorf("a mint waited for %v", longest)
	}
	for _, s := range flood {
		s.await(2 * time.Minute)
	}
	n.isLeftEmpty()
}

// Each call mints through a contract whose code the log does not have yet.
func TestMintsThroughNewCodeSpoilNoOthers(t *testing.T) {
	const calls = 500
	nft := addressIn(0, "nft")
	contracts := map[common.Address]cluster.Account{nft: {Code: mint().Bytes()}}
	for i := range calls {
		contracts[addressIn(1, i)] = cluster.Account{Code: program.New().Call(nil, nft, 0, 0, 0, 0, 0).Push(i).Bytes()}
	}
	n := start(t, setup{contracts: contracts})
	n.perGas = 0
	stop := n.stream(3*hop, nft, nil)
	n.pass(promptly)
	var flood []*submission
	for i := range calls {
		flood = append(flood, n.gateways[0].takeFrom("flood", n.newAccount().call(0, addressIn(1, i), nil)))
		n.step()
	}
	if _, longest := stop(); longest > promptly {
		t.Errorf("a mint waited for %v", longest)
	}
	for _, s := range flood {
		s.runs(10 * time.Second)
	}
	n.isLeftEmpty()
}

// startWalker has a walker that mints, and then follows a list from where the counter points. So the lane must wait for each link's fetch.
func startWalker(t *testing.T, links int) (_ *network, nft, walker common.Address) {
	const slots = 50_000
	list := map[common.Hash]common.Hash{}
	for i := range slots {
		list[word(i)] = common.BytesToHash(crypto.Keccak256(word(i).Bytes())[:3])
	}
	nft, walker = addressIn(0, "nft"), addressIn(1, "walker")
	code := program.New().Call(nil, nft, 0, 0, 0, 0, 32).Op(vm.PUSH0, vm.MLOAD)
	for range links {
		code.Op(vm.CALLER, vm.ADD).Push(slots).Op(vm.SWAP1, vm.MOD, vm.SLOAD)
	}
	n := start(t, setup{contracts: map[common.Address]cluster.Account{nft: {Code: mint().Return(0, 32).Bytes()}, walker: {Code: code.Bytes(), Storage: list}}})
	n.perGas, n.noPages = time.Nanosecond, true
	return n, nft, walker
}

func TestMintsThatFetchInTheLaneTakeTurnsWithOthers(t *testing.T) {
	for _, links := range []int{4, 8} {
		t.Run(fmt.Sprint(links, " links"), func(t *testing.T) {
			n, nft, walker := startWalker(t, links)
			stop := n.stream(3*hop, nft, nil)
			n.pass(promptly)
			var flood []*submission
			for range 600 {
				flood = append(flood, n.gateways[0].takeFrom("flood", n.newAccount().call(0, walker, nil)))
				n.pass(ms)
			}
			for _, s := range flood[:100] { // which must not have to wait until the others stop
				s.runs(2 * time.Second)
			}
			if _, longest := stop(); longest > 2*promptly {
				t.Errorf("a mint waited for %v", longest)
			}
			for _, s := range flood {
				s.runs(10 * time.Second)
			}
			atMost(n, "runs at the gateway", int(n.gateways[0].Counts().Runs), 4500+500*links)
			atMost(n, "runs in the lane", int(n.lane.Counts.Runs), 4500+500*links)
			n.isLeftEmpty()
		})
	}
}

// The flood's keys are hot, so its slow calls share the lane with the mints.
func TestAFloodOfSlowCallsInTheLaneLeavesTimeForOtherClients(t *testing.T) {
	for _, keys := range []int{2 * cores, 200} {
		t.Run(fmt.Sprint(keys, " keys"), func(t *testing.T) {
			nft, own := addressIn(0, "nft"), addressIn(1, "own")
			code := program.New().Op(vm.PUSH0, vm.CALLDATALOAD, vm.SLOAD).Push(1).Op(vm.ADD, vm.PUSH0, vm.CALLDATALOAD, vm.SSTORE).Push(200_000).Op(vm.MLOAD)
			n := start(t, setup{gateways: 4, contracts: map[common.Address]cluster.Account{nft: {Code: mint().Bytes()}, own: {Code: code.Bytes()}}})
			n.perGas = 2 * ms / 130_000
			n.heat(entry.Key{Address: nft})
			for slot := range keys {
				n.heat(entry.Key{Address: own, Slot: word(slot)})
			}
			stop := n.stream(3*hop, nft, nil)
			var flood, others []*submission
			for range 500 {
				for _, g := range n.gateways[1:] {
					flood = append(flood, g.takeFrom("flood", n.newAccount().call(0, own, word(len(flood)%keys).Bytes())))
				}
				n.step()
				if len(flood)%30 == 0 {
					others = append(others, n.gateways[0].take(n.newAccount().into(0, 0)))
				}
			}
			_, longest := stop()
			for _, s := range others {
				s.runs(10 * time.Second)
				longest = max(longest, s.took)
			}
			if longest > 2*promptly {
				t.Errorf("another client waited for %v", longest)
			}
			for _, s := range flood {
				s.runs(10 * time.Second)
			}
			n.isLeftEmpty()
		})
	}
}

// The slow calls make their client give way, and the flood never leaves the key's queue empty.
func TestAClientThatHasGivenWayGetsItsTurnBesideAFlood(t *testing.T) {
	nft, slow := addressIn(0, "nft"), addressIn(0, "slow")
	code := program.New().Call(nil, nft, 0, 0, 0, 0, 0).Push(700_000).Op(vm.MLOAD) // a million gas
	n := start(t, setup{contracts: map[common.Address]cluster.Account{nft: {Code: mint().Bytes()}, slow: {Code: code.Bytes()}}})
	n.perGas = 10 * time.Nanosecond
	g := n.gateways[0]
	var flood, calls []*submission
	for range 2 * time.Second / hop {
		flood = append(flood, g.takeFrom("flood", n.newAccount().call(0, nft, nil)))
		if len(flood)%40 == 0 && len(calls) < 10 {
			calls = append(calls, g.take(n.newAccount().call(0, slow, nil)))
		}
		n.step()
	}
	if unanswered(flood) < 100 {
		t.Errorf("the key is not overloaded: %+v", g.Status())
	}
	for _, s := range calls {
		s.runs(0)
	}
	for _, s := range flood {
		s.runs(10 * time.Second)
	}
	n.isLeftEmpty()
}

// Each is offered with the keys of its run, and waits in the lane behind a missing nonce.
func TestTheKeysOfOfferedTransactionsAreCountedOrDropped(t *testing.T) {
	const calls, slots = 1000, 500
	book := addressIn(0, "book")
	n := startAlone(t, setup{contracts: map[common.Address]cluster.Account{book: {Code: tally(slots)}}})
	n.perGas = 0
	g, a := n.gateways[0], n.newAccount()
	g.take(n.newAccount().call(0, book, nil)).runs(promptly)
	n.pass(promptly)
	before := heapBytes()
	for nonce := range uint64(calls) {
		g.take(a.call(1+nonce, book, nil))
	}
	for _, d := range []time.Duration{promptly, 2 * time.Second} {
		n.pass(d)
		status := g.Status()
		if grown := heapBytes() - before; status.Jobs != calls || grown > status.Bytes+calls*slots*30 {
			t.Errorf("%d transactions take %d bytes, and count as %d", status.Jobs, grown, status.Bytes)
		}
	}
	if n.lane.Counts.Offers == 0 {
		t.Error("none was offered")
	}
}
