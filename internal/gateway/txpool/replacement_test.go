package txpool_test

import (
	"math/big"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/model/cluster"
)

// bidding returns a call of a new address in group 1.
func (a account) bidding(nonce uint64, price int64) *evm.Tx {
	to := addressIn(1, a.n.newName())
	fields := &types.LegacyTx{Nonce: nonce, To: &to, Gas: 21_000, GasPrice: big.NewInt(price)}
	raw, _ := types.MustSignNewTx(a.key, types.LatestSignerForChainID(big.NewInt(cluster.DevChainID)), fields).MarshalBinary()
	return &evm.Tx{Message: evm.Message{From: a.address(), To: &to, Nonce: nonce}, Hash: crypto.Keccak256Hash(raw), Raw: raw}
}

func TestAWaitingTransactionCanBeReplaced(t *testing.T) {
	for name, c := range map[string]struct {
		prices        [2]int64
		winner        int
		waitsForGroup bool
	}{
		"behind a gap, at a higher price": {[2]int64{1, 10}, 1, false},
		"behind a gap, at the same price": {[2]int64{0, 0}, 1, false},
		"but not at a lower price":        {[2]int64{10, 1}, 0, false},
		"while both wait for a group":     {[2]int64{1, 10}, 1, true},
	} {
		t.Run(name, func(t *testing.T) {
			n := start(t, setup{})
			g, a, nonce := n.gateways[0], n.newAccount(), uint64(2)
			g.take(a.into(0, 0)).runs(promptly)
			if n.down[1] = c.waitsForGroup; c.waitsForGroup {
				nonce = 1
			}
			var both [2]*submission
			for i, price := range c.prices {
				both[i] = g.take(a.bidding(nonce, price))
				n.pass(200 * ms)
			}
			if c.waitsForGroup {
				g.awaitWaiting(1, 2)
				n.down[1] = false
			} else {
				g.take(a.into(0, 1)).runs(promptly)
			}
			both[c.winner].runs(time.Second)
			both[1-c.winner].isRefused(promptly, "nonce too low")
			n.isLeftEmpty()
		})
	}
}

func TestAReplacementThatCannotRunHoldsNothingUp(t *testing.T) {
	for name, replacement := range map[string]func(a account) *evm.Tx{
		"it is refused":     func(a account) *evm.Tx { return a.pay(2, addressIn(0, "payee"), 100, nil) },
		"its group is down": func(a account) *evm.Tx { return a.bidding(2, 10) },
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
