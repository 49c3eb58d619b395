package teamadmin_test

import (
	"crypto/ecdsa"
	"math/big"
	"sync"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/holiman/uint256"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/ops/roles"
	"weft.dev/weft/internal/platform/clocktest"
)

func addressOf(key *ecdsa.PrivateKey) common.Address { return crypto.PubkeyToAddress(key.PublicKey) }

// delegating returns a sender's first transaction, which has a wallet's authorization and goes to that wallet.
func delegating(sender, wallet *ecdsa.PrivateKey, walletNonce uint64, code common.Address, value uint64) hexutil.Bytes {
	authorization, _ := types.SignSetCode(wallet, types.SetCodeAuthorization{Address: code, Nonce: walletNonce})
	fields := &types.SetCodeTx{To: addressOf(wallet), Gas: 200_000, Value: uint256.NewInt(value), AuthList: []types.SetCodeAuthorization{authorization}}
	raw, _ := types.MustSignNewTx(sender, types.LatestSignerForChainID(big.NewInt(cluster.DevChainID)), fields).MarshalBinary()
	return raw
}

// Bug 617.
func TestAWalletIsSponsoredByAGatewayThatDoesNotKnowOfItsDelegation(t *testing.T) {
	if clocktest.Run(t, TestAWalletIsSponsoredByAGatewayThatDoesNotKnowOfItsDelegation) {
		return
	}
	n, shop := start(t), common.Address{7}
	team := n.dial("http", 1, n.addTeam(protocol.TeamChange{Name: "shop", Sponsor: []common.Address{shop}}))
	code := n.runs(team, sign(newSender(), 0, nil, program.New().ReturnViaCodeCopy(program.New().Call(nil, shop, 0, 0, 0, 0, 0).Bytes()).Bytes())).ContractAddress
	n.change(protocol.TeamChange{Name: cluster.Anonymous, GasPerSecond: new(int64(0))})
	client, early, returning, plain := n.dial("http", 0, ""), newSender(), newSender(), newSender()

	var second sync.WaitGroup
	second.Go(func() {
		if _, err := send(client, sign(early, 2, new(addressOf(early)), nil)); err != nil {
			t.Errorf("an operation that came before its wallet's first got %v", err)
		}
	})
	time.Sleep(100 * time.Millisecond)
	n.runs(client, delegating(early, early, 1, code, 0))
	second.Wait()

	n.runs(client, delegating(returning, returning, 1, code, 0))
	time.Sleep(2 * time.Second)
	gateway := n.File.WithRole(cluster.Gateway)[0].Name
	n.Stop(gateway)
	env := n.Start(gateway, roles.Run)
	n.eventually("the gateway is back", func() bool { return env.NotReady() == "" })
	n.runs(client, sign(returning, 2, new(addressOf(returning)), nil))
	n.refuses(client, sign(plain, 0, new(addressOf(plain)), nil), "the anonymous client")
}

// Bug 618.
func TestAVoucherGoesToTheFirstNoncesThoughTheyComeLast(t *testing.T) {
	if clocktest.Run(t, TestAVoucherGoesToTheFirstNoncesThoughTheyComeLast) {
		return
	}
	const paid = 10
	n, user := start(t), newSender()
	team := n.dial("http", 0, n.addTeam(protocol.TeamChange{Name: "payer"}))
	if err := team.Call(nil, "weft_sponsorSender", addressOf(user), paid*21_000, time.Now().Unix()+600); err != nil {
		t.Fatal(err)
	}
	n.change(protocol.TeamChange{Name: cluster.Anonymous, GasPerSecond: new(int64(0))})
	client := n.dial("http", 0, "")
	var sends sync.WaitGroup
	for nonce := range uint64(paid + 2) {
		sends.Go(func() {
			if nonce == 0 {
				time.Sleep(300 * time.Millisecond)
			}
			raw, _ := types.MustSignNewTx(user, types.LatestSignerForChainID(big.NewInt(cluster.DevChainID)), &types.LegacyTx{Nonce: nonce, To: &common.Address{7}, Gas: 21_000}).MarshalBinary()
			if _, err := send(client, raw); (err == nil) != (nonce < paid) {
				t.Errorf("nonce %d got %v", nonce, err)
			}
		})
	}
	sends.Wait()
}

// Bug 620.
func TestARefusalForFundsGivesTheSendersBalanceAndNotAnAuthoritys(t *testing.T) {
	if clocktest.Run(t, TestARefusalForFundsGivesTheSendersBalanceAndNotAnAuthoritys) {
		return
	}
	n, rich := start(t), cluster.DevKeys()[0]
	n.refuses(n.dial("http", 0, ""), delegating(newSender(), rich, 0, common.Address{1}, 100), "have 0 want 100")
}
