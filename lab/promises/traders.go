package main

import (
	"cmp"
	"errors"
	"math/big"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/lab/workload"
	"weft.dev/weft/lab/workload/protocols"
)

// clients says who joins the usual senders, readers and listeners.
type clients struct {
	scale                  float64 // of the rates of all but the traders
	rovers, probes, abuser bool
	workload               workload.Config // of the traders, who stay away if its name is empty
	// all adds the delegators and the explorer. Every run has them but the short runs of the slow tests, for which CI has no more time.
	all bool
}

// with adds the clients that the command line asks for.
func (c clients) with(more clients) clients {
	c.scale, c.rovers, c.probes, c.abuser = cmp.Or(c.scale, 1)*more.scale, c.rovers || more.rovers, c.probes || more.probes, c.abuser || more.abuser
	c.all = more.all
	c.workload.Workload, c.workload.Rate, c.workload.Cache = cmp.Or(more.workload.Workload, c.workload.Workload), more.workload.Rate, more.workload.Cache
	return c
}

// trader is the client that sends one of weft bench's workloads. The judge finds out what each transaction needed: see learnNeeds.
const trader = "trader"

// fund pays accounts from a dev account. Loads that share a network need seeds with different last digits.
func (l *load) fund(amounts map[common.Address]*big.Int) bool {
	key := cluster.DevKeys()[l.record.Seed%10]
	c, funder := l.client("funder", false), &workload.Account{Address: crypto.PubkeyToAddress(key.PublicKey), Key: [32]byte(crypto.FromECDSA(key))}
	nonce := number(c.call(l.gateways[0], Needs{Any: true}, "eth_getTransactionCount", funder.Address, "latest").answer())
	var payments []workload.Tx
	for to, amount := range amounts {
		payments = append(payments, workload.Tx{From: funder, Nonce: nonce + uint64(len(payments)), To: &to, Value: amount, Gas: params.TxGas})
	}
	return l.runAll(c, payments)
}

func signDrawn(tx *workload.Tx) *signed {
	raw := tx.Sign(signer, new(big.Int))
	return &signed{raw: raw, hash: crypto.Keccak256Hash(raw), from: tx.From.Address, needs: Needs{Any: true}}
}

// runAll reports whether all the transactions ran.
func (l *load) runAll(c *client, txs []workload.Tx) bool {
	var failed atomic.Bool
	inParallel(64, len(txs), func(i int) {
		r := l.random()
		failed.CompareAndSwap(false, !l.persist(c, r, signDrawn(&txs[i]), l.one(r), 0))
	})
	return !failed.Load()
}

// setUpTraders deploys a workload's contracts, and returns the function that starts its transactions.
func (l *load) setUpTraders(config workload.Config) (start func(), err error) {
	config.Seed, config.ChainID, config.Duration = l.record.Seed, l.record.ChainID, 24*time.Hour
	config.Senders, config.Contracts = max(int(10*config.Rate), 100), 100
	if protocols.Has(config.Workload) {
		config.Senders, config.Contracts, config.OldSlots = 10_000, 1000, 50_000
	}
	plan, err := workload.NewPlan(config)
	if err != nil {
		return nil, err
	}
	c, vandal := l.client(trader, false), l.client(attacker, false)
	if !l.fund(map[common.Address]*big.Int{plan.Treasury.Address: plan.Funding}) || slices.ContainsFunc(plan.Setup, func(txs []workload.Tx) bool { return !l.runAll(c, txs) }) {
		return nil, errors.New("a transaction of the workload's set-up was refused")
	}
	var deployed uint64 // before this position a call of the workload's contracts may rightly revert
	l.mu.Lock()
	for _, tx := range l.ran {
		deployed = max(deployed, tx.position)
	}
	l.mu.Unlock()
	trade := func(d *workload.Drawn) {
		r, tx := l.random(), signDrawn(&d.Tx)
		switch n := r.IntN(20); {
		case d.Attack:
			l.persist(vandal, r, tx, l.one(r), 0)
		case n < 2:
			l.persist(c, r, tx, l.gateways, 0)
		case n < 5 && isLeftToRun(c.call(pick(r, l.gateways), tx.needs, "eth_sendRawTransactionSync", tx.raw, 1+r.IntN(20))): // the network must finish it alone
		case l.persist(c, r, tx, l.one(r), 0) && n < 8 && d.To != nil:
			position, look := l.recent(r).position, plan.Read(r.IntN(64))
			c.call(pick(r, l.gateways), Needs{Accounts: []common.Address{*d.To}}, "eth_getStorageAt", d.To, common.Hash(words(r.IntN(4))), atPosition(position))
			c.call(pick(r, l.gateways), Needs{Any: true}, "eth_call", object{"to": look.To, "data": hexutil.Bytes(look.Data)}, pick(r, []any{atPosition(max(position, deployed)), "latest"}))
		}
	}
	return func() {
		l.sending.Go(func() {
			began, stream := time.Now(), plan.Stream()
			for d := stream.Next(); l.sleep(d.At-time.Since(began)) && !isClosed(l.stopped); d = stream.Next() {
				l.sending.Go(func() { trade(d) })
			}
		})
	}, nil
}

// learnNeeds adds the accounts that the machine's last run reached to those that a trader's transaction needs.
func (s *story) learnNeeds(m *machine) {
	if s.sends[0].Client != trader {
		return
	}
	if s.needs.Any = false; s.Value().Sign() > 0 {
		s.needs.Accounts = append(s.needs.Accounts, s.from)
	}
	for _, f := range m.frames {
		if !slices.Contains(vm.PrecompiledAddressesOsaka, f.to) {
			s.needs.Accounts = append(s.needs.Accounts, f.to)
		}
	}
}

// foresee tries the traders' transactions that still wait at the end of an outage, on the state of that time.
// One that would have reached the group then was right to wait, wherever it went later.
func (j *judge) foresee(m *machine, f *Fault) {
	for _, p := range j.log[j.floor(f.undone()):] {
		if s := p.story; s != nil && s.sends[0].Client == trader && s.sends[0].Began < f.undone() {
			before := m.db.Snapshot()
			_, _ = m.apply(s.from, s.To(), s.Value(), s.Gas(), s.Data()) // a failure has calls too
			s.learnNeeds(m)
			m.db.RevertToSnapshot(before)
		}
	}
}

// startProbes adds clients that meet a transaction's duplicates at the worst moments.
func (l *load) startProbes() {
	c := l.client("repeater", false)
	toAll := func(tx *signed) {
		inParallel(len(l.gateways), len(l.gateways), func(i int) { l.submit(c, l.gateways[i], tx) })
	}
	// This one touches no busy key, so a gateway that has not met the account submits it without asking. Only the sequencer stands in its way.
	l.every(&l.sending, l.stopped, 3, func(r *rand.Rand) {
		a, g := l.fresh(), l.one(r)
		i := payment(a.address, l.fresh().address, 0)
		if first, last := a.sign(r, i), a.sign(r, i); l.persist(c, r, first, g, 0) && l.persist(c, r, last, g, 0) && l.sleep(300*time.Millisecond) {
			toAll(last)
		}
	})
	// This one comes again as soon as it is said to be saved.
	l.every(&l.sending, l.stopped, 5, func(r *rand.Rand) {
		tx := l.usual(r, l.fresh())
		if answer := c.call(pick(r, l.gateways), tx.needs, "eth_sendRawTransactionSync", tx.raw, 1+r.IntN(20)); saysWillRun(answer) {
			toAll(tx)
		}
	})
}
