package txpool_test

import (
	"errors"
	"math"
	"math/big"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/gateway/draft"
	"weft.dev/weft/internal/gateway/txpool"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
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

// misread has a gateway spoil what it has recovered of the next transaction.
func (g *gateway) misread(spoil func(tx *evm.Tx)) {
	g.onTask = func(task *draft.Task) {
		spoil(task.Tx)
		g.onTask, task.Draft.Run, task.Draft.Reads = nil, nil, nil
	}
}

func TestAWrongSignerReachesNeitherTheLogNorARefusal(t *testing.T) {
	wrongSender := func(tx *evm.Tx) { tx.From[0]++ }
	withAuthority := func(authority common.Address) func(*evm.Tx) {
		return func(tx *evm.Tx) {
			tx.Delegations = entry.NewDelegations(false, []entry.Authorization{{Authority: authority, Valid: authority != common.Address{}}})
		}
	}
	for name, c := range map[string]struct {
		tx    func(a account) *evm.Tx
		spoil func(*evm.Tx)
	}{
		"a first nonce":               {func(a account) *evm.Tx { return a.call(0, idle, nil) }, wrongSender},
		"a first nonce, for the lane": {func(a account) *evm.Tx { return a.call(0, hot, nil) }, wrongSender},
		"a later nonce": {func(a account) *evm.Tx {
			a.n.gateways[1].take(a.call(0, idle, nil)).runs(promptly)
			return a.call(1, idle, nil)
		}, wrongSender},
		"another authority":            {func(a account) *evm.Tx { return a.sponsored(0, idle) }, withAuthority(common.Address{1})},
		"an authority that is skipped": {func(a account) *evm.Tx { return a.sponsored(0, idle) }, withAuthority(common.Address{})},
	} {
		t.Run(name, func(t *testing.T) {
			n := startHot(t, setup{gateways: 2})
			var suspects []string
			n.objects = func(o *protocol.Objection) { suspects = append(suspects, o.Suspect) }
			g, tx := n.gateways[0], c.tx(n.newAccount())
			g.misread(c.spoil)
			s := g.take(tx)
			if s.await(10 * time.Second); !errors.Is(s.err, txpool.ErrMisread) || len(n.attempts(tx.Hash, math.MaxUint64)) > 0 || !slices.Equal(suspects, []string{g.name}) {
				t.Fatalf("the answer is %+v, %v, and the suspects are %v", s.result.Outcome, s.err, suspects)
			}
			g.take(tx).runs(promptly)
		})
	}
}

func TestATransactionThatHasRunIsNotCalledInvalidOnOneMachinesWord(t *testing.T) {
	n := start(t, setup{gateways: 2})
	var suspects []string
	n.objects = func(o *protocol.Objection) { suspects = append(suspects, o.Suspect) }
	g, tx := n.gateways[0], n.newAccount().call(0, idle, nil)
	n.gateways[1].take(tx).runs(promptly)
	g.onTask = func(task *draft.Task) { g.onTask, task.Tx, task.Invalid = nil, nil, errors.New("invalid sender") }
	s := g.take(tx)
	if s.await(promptly); !errors.Is(s.err, txpool.ErrMisread) || !slices.Equal(suspects, []string{g.name}) {
		t.Errorf("the answer is %v, and the suspects are %v", s.err, suspects)
	}
	n.isLeftEmpty()
}

// The log knows nothing of the wrong sender, so the transaction seems not to have run.
func TestAMisreadDuplicateIsNotRefused(t *testing.T) {
	n := start(t, setup{gateways: 2})
	n.objects = func(*protocol.Objection) {}
	g, sender := n.gateways[0], n.newAccount()
	tx := sender.call(1, idle, nil)
	n.gateways[1].take(sender.call(0, idle, nil)).runs(promptly)
	n.gateways[1].take(tx).runs(promptly)
	g.quota = &protocol.Refusal{Message: "over quota"}
	g.misread(func(tx *evm.Tx) { tx.From[0]++ })
	s := g.take(tx)
	if s.await(promptly); !errors.Is(s.err, txpool.ErrMisread) {
		t.Errorf("the answer is %v", s.err)
	}
}
