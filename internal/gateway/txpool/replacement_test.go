package txpool_test

import (
	"math/big"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
)

// bidding returns a call of a new address in group 1.
func (a account) bidding(nonce uint64, price int64) *evm.Tx { return a.biddingIn(1, nonce, price) }

func (a account) biddingIn(g entry.Group, nonce uint64, price int64) *evm.Tx {
	to := addressIn(g, a.n.newName())
	fields := &types.LegacyTx{Nonce: nonce, To: &to, Gas: 21_000, GasPrice: big.NewInt(price)}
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
