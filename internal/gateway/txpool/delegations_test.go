package txpool_test

import (
	"math/big"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
)

// sponsored returns a new account's call, which carries a wallet's authorization.
func (wallet account) sponsored(nonce uint64, to common.Address) *evm.Tx {
	return wallet.delegating(hot, nonce, to)
}

func (wallet account) delegating(code common.Address, nonce uint64, to common.Address) *evm.Tx {
	sponsor := wallet.n.newAccount()
	authorization, _ := types.SignSetCode(wallet.key, types.SetCodeAuthorization{Address: code, Nonce: nonce})
	fields := &types.SetCodeTx{To: to, Gas: 1_000_000, AuthList: []types.SetCodeAuthorization{authorization}}
	raw, _ := types.MustSignNewTx(sponsor.key, types.LatestSignerForChainID(big.NewInt(cluster.DevChainID)), fields).MarshalBinary()
	return &evm.Tx{Message: evm.Message{From: sponsor.address(), To: &to}, Hash: crypto.Keccak256Hash(raw), Raw: raw}
}

// Bug 374.
func TestABacklogOfRacingAuthorizationsIsSoonGone(t *testing.T) {
	for name, rival := range map[string]func(wallet account) *evm.Tx{
		"the wallet's own call":     func(wallet account) *evm.Tx { return wallet.call(0, hot, nil) },
		"its call outside the lane": func(wallet account) *evm.Tx { return wallet.into(0, 0) },
		"another sponsor":           func(wallet account) *evm.Tx { return wallet.sponsored(0, hot) },
		"an early authorization":    func(wallet account) *evm.Tx { return wallet.sponsored(100, hot) },
	} {
		t.Run(name, func(t *testing.T) {
			n := startHot(t, setup{gateways: 2})
			others := n.stream(2*ms, hot, nil)
			var sponsors, rivals []*submission
			for i := range 300 {
				wallet := n.newAccount()
				sponsors = append(sponsors, n.gateways[i%2].take(wallet.sponsored(0, hot)))
				rivals = append(rivals, n.gateways[1-i%2].take(rival(wallet)))
			}
			longest := longestOf(sponsors)
			for _, s := range rivals {
				if s.await(time.Minute); s.err != nil {
					s.isRefused(0, "nonce too low")
				}
				longest = max(longest, s.took)
			}
			others()
			atMost(n, "the longest wait", longest, time.Second)
			n.isLeftEmpty()
		})
	}
}

func TestACallOfAWalletThatHasJustDelegatedWaitsForNoHost(t *testing.T) {
	n := startHot(t, setup{})
	n.hostsTake = time.Second
	wallet := n.newAccount()
	n.heat(entry.Key{Address: wallet.address(), Kind: entry.Code})
	first := n.gateways[0].take(wallet.sponsored(0, hot))
	n.until("the lane has the authorization", promptly, func() bool { return n.lane.Status().Unfinished > 0 })
	call := n.gateways[0].take(n.newAccount().call(0, wallet.address(), nil))
	position := first.runs(promptly)
	call.runs(promptly)
	if !slices.ContainsFunc(call.attempts()[0].Claims, func(c entry.Claim) bool { return c.Kind == entry.Code && c.Writer == position }) {
		t.Fatal("the call had a witness of the new pointer")
	}
}

func TestALaneWaitsForNoHostAfterADelegationOutsideIt(t *testing.T) {
	n := startHot(t, setup{})
	g, wallet := n.gateways[0], n.newAccount()
	g.take(n.newAccount().call(0, wallet.address(), nil)).runs(promptly)
	n.hostsTake = time.Second
	first := g.take(wallet.sponsored(0, wallet.address()))
	sender := n.newAccount()
	var chain []*submission
	for nonce := range uint64(20) {
		chain = append(chain, g.take(sender.call(nonce, wallet.address(), nil)))
		n.pass(hop)
	}
	position := first.runs(promptly)
	atMost(n, "the longest wait", longestOf(chain), 4*promptly)
	followsIt := func(s *submission) bool {
		return slices.ContainsFunc(s.attempts()[0].Claims, func(c entry.Claim) bool { return c.Kind == entry.Code && c.Writer == position })
	}
	if !slices.ContainsFunc(chain, followsIt) {
		t.Fatal("every call had a witness of the new pointer")
	}
}
