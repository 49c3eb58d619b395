package txpool_test

import (
	"cmp"
	"fmt"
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
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

// bidding returns a call of a new address in group 1.
func (a account) bidding(nonce uint64, price int64) *evm.Tx { return a.biddingIn(1, nonce, price) }

func (a account) biddingIn(g entry.Group, nonce uint64, price int64) *evm.Tx {
	return a.paying(g, nonce, price, 0)
}

func (a account) paying(g entry.Group, nonce uint64, price, wei int64) *evm.Tx {
	to := addressIn(g, a.n.newName())
	fields := &types.LegacyTx{Nonce: nonce, To: &to, Value: big.NewInt(wei), Gas: 21_000, GasPrice: big.NewInt(price)}
	raw, _ := types.MustSignNewTx(a.key, types.LatestSignerForChainID(big.NewInt(cluster.DevChainID)), fields).MarshalBinary()
	return &evm.Tx{Message: evm.Message{From: a.address(), To: &to, Nonce: nonce}, Hash: crypto.Keccak256Hash(raw), Raw: raw}
}

func TestAWaitingTransactionCanBeReplaced(t *testing.T) {
	for name, c := range map[string]struct {
		prices        [2]int64
		winner        int
		waitsForGroup bool
		gateways      int
		losersWords   string
	}{
		"behind a gap, at a higher price":      {[2]int64{1, 10}, 1, false, 1, "replaced"},
		"behind a gap, at the same price":      {[2]int64{0, 0}, 1, false, 1, "nonce too low"},
		"but not at a lower price":             {[2]int64{10, 1}, 0, false, 1, "replacement transaction underpriced"},
		"nor at one that is hardly higher":     {[2]int64{100, 109}, 0, false, 1, "replacement transaction underpriced"},
		"while both wait for a group":          {[2]int64{1, 10}, 1, true, 1, "replaced"},
		"at another gateway, behind a gap":     {[2]int64{1, 10}, 1, false, 2, "replaced"},
		"at another gateway, for a group":      {[2]int64{1, 10}, 1, true, 2, "replaced"},
		"at another gateway, if it comes late": {[2]int64{10, 1}, 0, false, 2, "replaced"},
	} {
		t.Run(name, func(t *testing.T) {
			n := start(t, setup{gateways: c.gateways})
			g, a, nonce := n.gateways[0], n.newAccount(), uint64(2)
			g.take(a.into(0, 0)).runs(promptly)
			if n.down[1] = c.waitsForGroup; c.waitsForGroup {
				nonce = 1
			}
			var both [2]*submission
			for i, price := range c.prices {
				both[i] = n.gateways[i%c.gateways].take(a.bidding(nonce, price))
				n.pass(200 * ms)
			}
			winner, loser := both[c.winner], both[1-c.winner]
			if c.prices[0] != c.prices[1] { // it is told while the other still waits
				loser.isRefused(time.Second, c.losersWords, winner.tx.Hash.Hex())
			}
			if c.waitsForGroup {
				winner.gateway.awaitWaiting(1, 1)
				n.down[1] = false
			} else {
				g.take(a.into(0, 1)).runs(promptly)
			}
			winner.runs(time.Second)
			loser.isRefused(promptly, c.losersWords)
			n.isLeftEmpty()
		})
	}
}

func TestOnlyARivalThatCanRunHasAnotherRefused(t *testing.T) {
	for name, c := range map[string]struct {
		prices, wei [2]int64 // the sender has 100
		isLate      bool     // the second is past its deadline
		winner      int
		losersWords string
		isToldEarly bool // the loser is refused while the winner still waits
	}{
		"a replacement has the funds":        {[2]int64{1, 10}, [2]int64{0, 100}, false, 1, "replaced", true},
		"a replacement lacks them":           {[2]int64{1, 10}, [2]int64{100, 101}, false, 0, "", false},
		"a replacement is past its deadline": {[2]int64{1, 10}, [2]int64{0, 0}, true, 0, "deadline passed", true},
		"the dearer first one lacks funds":   {[2]int64{10, 1}, [2]int64{101, 0}, false, 1, "", false},
	} {
		for gateways := 1; gateways <= 2; gateways++ {
			t.Run(fmt.Sprintf("%s, at %d gateways", name, gateways), func(t *testing.T) {
				faucet := addressIn(0, "faucet")
				code := program.New().Op(vm.PUSH0, vm.PUSH0, vm.PUSH0, vm.PUSH0).Push(100).Op(vm.CALLER, vm.GAS, vm.CALL)
				n := start(t, setup{gateways: gateways, contracts: map[common.Address]cluster.Account{faucet: {Code: code.Bytes(), Balance: (*hexutil.Big)(big.NewInt(100))}}})
				g, a := n.gateways[0], n.newAccount()
				g.take(a.call(0, faucet, nil)).runs(promptly)
				var both [2]*submission
				for i := range both {
					var deadline entry.Deadline
					if c.isLate && i == 1 {
						deadline = n.inBlocks(0)
					}
					both[i] = n.gateways[i%gateways].takeBy(deadline, a.paying(1, 2, c.prices[i], c.wei[i]))
					n.pass(300 * ms)
				}
				winner, loser := both[c.winner], both[1-c.winner]
				if c.isToldEarly {
					loser.isRefused(time.Second, c.losersWords)
				}
				g.take(a.into(0, 1)).runs(promptly)
				winner.runs(2 * time.Second)
				loser.isRefused(2*time.Second, c.losersWords)
				n.isLeftEmpty()
			})
		}
	}
}

func TestARivalThatWillBeRefusedHasNoneRefused(t *testing.T) {
	minter := addressIn(1, "minter")
	overQuota := &protocol.Refusal{Message: "over the quota", OfRun: true, Counted: uncounted{}}
	for name, c := range map[string]struct {
		signer  types.Signer
		refuses func(*evm.Result) bool
		isDown  bool // the rival's group
		words   string
	}{
		"it has no chain ID":                    {signer: types.HomesteadSigner{}, words: "replay-protected"},
		"its client has no quota":               {refuses: func(*evm.Result) bool { return true }, words: "over the quota"},
		"likewise, and its group is down":       {refuses: func(*evm.Result) bool { return true }, isDown: true},
		"it adds more state than is left to it": {refuses: func(r *evm.Result) bool { return protocol.AdditionOf(r.Growth()).StateBytes > 0 }, words: "over the quota"},
	} {
		for variant := range 4 {
			gateways, comesFirst := 1+variant%2, variant >= 2
			t.Run(fmt.Sprintf("%s, at %d gateways, first: %v", name, gateways, comesFirst), func(t *testing.T) {
				n := start(t, setup{gateways: gateways, contracts: map[common.Address]cluster.Account{minter: {Code: mint().Bytes()}}})
				g, other, a := n.gateways[0], n.gateways[gateways-1], n.newAccount()
				g.take(a.into(0, 0)).runs(promptly)
				n.down[1] = c.isDown
				other.refuses = func(client string, r *evm.Result) *protocol.Refusal {
					if client == "poor" && c.refuses != nil && c.refuses(r) {
						return overQuota
					}
					return nil
				}
				signer := cmp.Or(c.signer, types.LatestSignerForChainID(big.NewInt(cluster.DevChainID)))
				raw, _ := types.MustSignNewTx(a.key, signer, &types.LegacyTx{Nonce: 2, To: &minter, Gas: 200_000, GasPrice: big.NewInt(10)}).MarshalBinary()
				var waiting, rival *submission
				for _, isRival := range []bool{comesFirst, !comesFirst} {
					if isRival {
						rival = other.takeFrom("poor", &evm.Tx{Hash: crypto.Keccak256Hash(raw), Raw: raw})
					} else {
						waiting = g.take(a.biddingIn(0, 2, 1))
					}
					n.pass(time.Second)
				}
				if waiting.answered {
					t.Fatalf("the waiting transaction got: %v", waiting.err)
				}
				g.take(a.into(0, 1)).runs(promptly)
				waiting.runs(2 * time.Second)
				if rival.isRefused(2 * time.Second); gateways == 1 {
					rival.isRefused(0, c.words)
				}
				n.isLeftEmpty()
			})
		}
	}
}

type uncounted struct{}

func (uncounted) Withdraw() {}

// stuckInDryRun returns an account whose payments seem to lack their funds, and wait for a dry run, since its group has just stopped.
func (n *network) stuckInDryRun() account {
	g, a := n.gateways[0], n.newAccount()
	for g.GroupOf(a.address()) != 1 {
		a = n.newAccount()
	}
	g.take(a.into(0, 0)).runs(promptly)
	g.take(a.paying(0, 1, 0, 2)).isRefused(time.Second, "insufficient funds")
	n.down[1] = true
	return a
}

func TestARivalWhoseDryRunWaitsForAGroupHoldsNothingUp(t *testing.T) {
	n := start(t, setup{})
	g, a := n.gateways[0], n.stuckInDryRun()
	g.take(a.paying(0, 1, 10, 1))
	n.pass(promptly)
	g.take(a.biddingIn(0, 1, 1)).runs(4 * time.Second)
}

func TestAReplacedTransactionDoesNotRunThoughItsReplacementExpires(t *testing.T) {
	n := start(t, setup{})
	g, a := n.gateways[0], n.newAccount()
	n.down[1] = true
	old := g.take(a.bidding(0, 1))
	n.pass(200 * ms)
	g.takeBy(n.inBlocks(5), a.bidding(0, 2)).isRefused(2*time.Second, "deadline passed")
	n.down[1] = false
	n.isLeftEmpty()
	old.isRefused(0, "replaced")
}

// The old one does not come back, though its own group is up.
func TestADearerReplacementThatCannotRunLeavesItsNonceToAThird(t *testing.T) {
	n := start(t, setup{})
	g, a := n.gateways[0], n.newAccount()
	for g.GroupOf(a.address()) != 0 {
		a = n.newAccount()
	}
	g.take(a.into(0, 0)).runs(promptly)
	n.down[1] = true
	old := g.take(a.into(0, 2))
	n.pass(200 * ms)
	newer := g.take(a.bidding(2, 10))
	old.isRefused(time.Second, "replaced")
	g.take(a.into(0, 1)).runs(promptly)
	g.take(a.biddingIn(0, 2, 11)).runs(2 * time.Second)
	newer.isRefused(2 * time.Second)
}

func TestASavedTransactionIsNotReplaced(t *testing.T) {
	n := start(t, setup{})
	g, a := n.gateways[0], n.newAccount()
	n.down[1] = true
	tx := a.bidding(0, 1)
	n.leaveVoids(tx)
	saved := g.take(tx)
	g.take(a.bidding(0, 10)).isRefused(2*time.Second, "nonce too low")
	n.down[1] = false
	saved.runs(time.Second)
}

func TestARivalWithTheSamePriceThatCannotRunHoldsNothingUp(t *testing.T) {
	for name, replacement := range map[string]func(a account) *evm.Tx{
		"it is refused":     func(a account) *evm.Tx { return a.pay(2, addressIn(0, "payee"), 100, nil) },
		"its group is down": func(a account) *evm.Tx { return a.bidding(2, 0) },
	} {
		t.Run(name, func(t *testing.T) {
			n := start(t, setup{})
			g, a := n.gateways[0], n.newAccount()
			for g.GroupOf(a.address()) != 0 {
				a = n.newAccount()
			}
			g.take(a.into(0, 0)).runs(promptly)
			n.down[1] = true
			old := g.take(a.into(0, 2))
			n.pass(200 * ms)
			newer := g.take(replacement(a))
			n.pass(200 * ms)
			g.take(a.into(0, 1)).runs(promptly)
			old.runs(2 * time.Second)
			newer.isRefused(promptly)
		})
	}
}
