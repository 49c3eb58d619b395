package main

import (
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"
)

// The clients of this file send authorizations (EIP-7702), from accounts that no other client uses.
// No delegate creates a contract, since Weft differs from go-ethereum there.

func (l *load) startDelegators() {
	c := l.client("delegator", false)
	l.every(&l.sending, l.stopped, 8*l.scale, func(r *rand.Rand) {
		wallet := l.fresh()
		for range 5 {
			if isClosed(l.stopped) || !l.useNonce(c, r, wallet) {
				return
			}
		}
	})
}

// useNonce has some transactions race for a wallet's next nonce, and reports whether that is known to be used.
func (l *load) useNonce(c *client, r *rand.Rand, wallet *account) (isUsed bool) {
	nonce := wallet.nonce
	authorize := func(nonce uint64) types.SetCodeAuthorization {
		delegate := pick(r, []common.Address{l.mints[0], l.mints[1], l.mints[1], l.knots[1], {}})
		return must(types.SignSetCode(wallet.key, types.SetCodeAuthorization{Address: delegate, Nonce: nonce}))
	}
	call := func() intent {
		return pick(r, []intent{
			invoke(wallet.address, "mint"), invoke(pick(r, l.mints[:]), "mint"), invoke(l.pool, "swap", 1+r.IntN(300), r.IntN(2)),
		}).reachingAny()
	}
	if r.IntN(3) == 0 { // an authorization that is early or stale must leave the wallet as it is
		invalid := pick(r, []uint64{nonce + 100, nonce + 100, nonce - 1})
		l.persist(c, r, l.fresh().signWith(call(), authorize(invalid)), l.one(r), 0)
	}
	var rivals []*signed
	switch r.IntN(5) {
	case 0:
		rivals = append(rivals, wallet.signWith(call(), authorize(nonce+1)))
		nonce++
	case 1:
		rivals = append(rivals, wallet.sign(r, call()))
	case 2:
		rivals = append(rivals, l.fresh().signWith(call(), authorize(nonce)), l.fresh().signWith(call(), authorize(nonce), authorize(nonce)))
	default:
		rivals = append(rivals, l.fresh().signWith(call(), authorize(nonce)), wallet.sign(r, call()))
	}
	wallet.nonce = nonce + 1
	var racing sync.WaitGroup
	hasRun := make([]bool, len(rivals))
	for i, tx := range rivals {
		own := fork(r)
		racing.Go(func() {
			time.Sleep(time.Duration(own.IntN(5000)) * time.Microsecond)
			hasRun[i] = l.persist(c, own, tx, l.one(own), 0)
		})
	}
	racing.Wait()
	for _, g := range l.gateways { // each may remember the wallet's last code
		if !isClosed(l.stopped) {
			c.call(g, Needs{Any: true}, pick(r, []string{"eth_getCode", "eth_getTransactionCount"}), wallet.address, pick(r, []any{"latest", "pending", atPosition(l.recent(r).position)}))
			c.call(g, Needs{Any: true}, "eth_call", object{"to": wallet.address, "data": hexutil.Bytes(invoke(wallet.address, "count").data)}, "latest")
		}
	}
	return slices.Contains(hasRun, true)
}

// signWith is sign for a transaction with authorizations.
func (a *account) signWith(i intent, list ...types.SetCodeAuthorization) *signed {
	gas := i.gas + uint64(len(list))*params.CallNewAccountGas
	tx := types.MustSignNewTx(a.key, signer, &types.SetCodeTx{Nonce: a.nonce, To: *i.to, Data: i.data, Gas: gas, AuthList: list})
	a.nonce++
	return &signed{raw: must(tx.MarshalBinary()), hash: tx.Hash(), from: a.address, needs: i.needs}
}

// readAuthorizations makes a transaction a rival for the nonce of each of its authorizations.
func (j *judge) readAuthorizations(s *story) {
	for _, a := range s.SetCodeAuthorizations() {
		if authority, err := a.Authority(); err == nil {
			wanted := nonceOf{authority, a.Nonce}
			j.byNonce[wanted], j.authorized[authority] = append(j.byNonce[wanted], s), append(j.authorized[authority], a.Nonce)
		}
	}
}

// authorizer returns the transaction whose authorization used a nonce that no transaction of the account's own has used, or nil.
func (j *judge) authorizer(account common.Address, nonce uint64) (first *story) {
	if j.authorized[account] == nil {
		return nil
	}
	var earliest uint64
	if nonce > 0 {
		if len(j.byNonce[nonceOf{account, nonce - 1}]) == 0 {
			return nil
		}
		before := j.winner(account, nonce-1)
		if before == nil {
			return nil
		}
		earliest = before.place.position
	}
	for _, s := range j.byNonce[nonceOf{account, nonce}] {
		if s.place != nil && s.place.position >= earliest && (first == nil || s.place.position < first.place.position) {
			first = s
		}
	}
	return first
}
