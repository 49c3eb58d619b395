package sim

import (
	"fmt"
	"math/big"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/holiman/uint256"

	"weft.dev/weft/internal/model/entry"
)

// hasWallets says which seeds have accounts that delegate (EIP-7702).
func hasWallets(seed uint64) bool { return seed%11 == 7 }

// planWallets has a few accounts delegate again and again. For most of their nonces, the account's own transaction races one or two
// of other accounts that carry its authorization with that nonce. The oracle refuses a log in which both use the nonce, or neither could.
func (c *clients) planWallets(start time.Duration) {
	const wallets, nonces = 4, 10
	w, cast := c.w, theCast()
	var all []*sender
	var addresses []common.Address
	for i := range wallets {
		s := c.newSender(fmt.Sprint("wallet-", i))
		all, addresses = append(all, s), append(addresses, cast.senders[s.account])
	}
	authorize := func(s *sender, nonce uint64) types.SetCodeAuthorization {
		delegate := pick(w, []common.Address{c.mix.knot(), c.mix.knot(), c.mix.knot(), c.mix.knot(), {}, pick(w, addresses)})
		signed, err := types.SignSetCode(cast.keys[s.account], types.SetCodeAuthorization{ChainID: *uint256.NewInt(chainID), Address: delegate, Nonce: nonce})
		must(err)
		return signed
	}
	send := func(at time.Duration, s *sender, nonce uint64, wallet int, list ...types.SetCodeAuthorization) {
		tx := c.mix.sign(s.account, nonce, func(tx *types.LegacyTx) {
			if pick(w, c.mix.kinds)(tx); tx.To == nil || w.chance(0.5) { // type 4 can't create
				tx.To = &addresses[wallet]
			}
		}, list...)
		c.at(at+w.between(0, pick(w, []time.Duration{0, 5 * ms, 20 * ms})), func() {
			if hasMakers(w.report.Seed) {
				c.withDeadline(tx)
			}
			c.send(s, tx)
		})
	}
	gap := pick(w, []time.Duration{2 * ms, 30 * ms, 200 * ms})
	for nonce := range uint64(nonces) {
		at := start + time.Duration(nonce)*gap
		for i, s := range all {
			var own []types.SetCodeAuthorization
			for n := nonce + 1; w.chance(0.2); n++ {
				own = append(own, authorize(s, n))
			}
			for w.chance(0.3) { // so that saved transactions could wait for each other
				own = append(own, authorize(pick(w, all), nonce+w.rand.Uint64N(3)))
			}
			send(at, s, nonce, i, own...)
			for range w.rand.IntN(3) {
				list := []types.SetCodeAuthorization{authorize(s, nonce), authorize(s, nonce+w.rand.Uint64N(2))}
				send(at, c.newSender("sponsor"), 0, i, list[:pick(w, []int{1, 1, 1, 2})]...)
			}
		}
	}
}

// withAuthorizations makes a transaction of type 4 out of a call.
func withAuthorizations(tx *types.LegacyTx, list []types.SetCodeAuthorization) types.TxData {
	if len(list) == 0 {
		return tx
	}
	value := new(big.Int)
	if tx.Value != nil {
		value = tx.Value
	}
	return &types.SetCodeTx{
		ChainID: uint256.NewInt(chainID), Nonce: tx.Nonce, GasFeeCap: uint256.MustFromBig(tx.GasPrice), Gas: tx.Gas,
		To: *tx.To, Value: uint256.MustFromBig(value), Data: tx.Data, AuthList: list,
	}
}

// markDelegations notes what has become of an entry's authorizations.
func (w *world) markDelegations(e *entry.Entry, verdict entry.Verdict) {
	if e.Delegations.SenderHasDelegated() {
		w.mark("sender has delegated", e.Position)
	}
	if last := w.log.attempt(e.Hash, e.Position-1); last != nil && last.Delegations != e.Delegations {
		w.mark("retry has other valid authorizations", e.Position)
	}
	for _, a := range e.Delegations.Authorizations() {
		switch {
		case !a.Valid:
			w.mark("authorization is skipped", e.Position)
		case verdict == entry.Void:
			w.mark("valid authorization is void", e.Position)
		default:
			w.mark("authorization uses a nonce", e.Position)
		}
	}
}
