package main

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/ops/teamadmin"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/lab/hostile"
)

// These two clients bring their waits on themselves, so those are not judged. What they are told is.
const (
	attacker = "attacker"
	tenant   = "tenant" // a team that asks for more than its quota
)

// repeat does something at a rate for a time, and returns when all of it has ended.
func (s *stage) repeat(perSecond, seconds float64, do func(*rand.Rand)) {
	var running sync.WaitGroup
	stop := make(chan struct{})
	s.every(&running, stop, perSecond, do)
	s.rest(seconds)
	close(stop)
	s.sending.Go(running.Wait)
	s.record.note("L5", finishes(&running), "a client's requests had not ended %v after its last", patience)
}

func attacks(s *stage) {
	const lasts = 7
	c := s.client(attacker, false)
	attack := func(what string, do func(context.Context)) {
		s.during(Fault{What: "one client sends " + what, Class: tolerated, Hostile: true}, func() {
			ctx, hangUp := context.WithTimeout(s.ctx, (lasts+1)*time.Second)
			defer hangUp()
			do(ctx)
		})
		s.rest(1)
	}
	// The answers to these are too many or too large to keep.
	pelt := func(what string, perSecond float64, body []byte) {
		attack(what, func(ctx context.Context) {
			poster := &client{ctx: ctx, http: c.http}
			s.repeat(perSecond, lasts, func(r *rand.Rand) { _, _ = poster.post(pick(r, s.gateways), body) })
		})
	}
	pelt("simulations of a million empty calls", 4,
		[]byte(`{"jsonrpc":"2.0","id":1,"method":"eth_simulateV1","params":[{"blockStateCalls":[{"calls":[`+strings.Repeat("{},", 1_000_000)+`{}]}]}]}`))
	pelt("batches of what is no call", 200, []byte("["+strings.Repeat("0,", 999)+"0]"))
	pelt("heavy calls", 60, hostile.Request("eth_call", object{"to": s.burner, "data": hexutil.Bytes(burn(s.burner, 100_000).data)}, "latest"))

	attack("questions about old nonces", func(context.Context) {
		s.repeat(400, lasts, func(r *rand.Rand) {
			tx := s.earlier(r)
			c.call(pick(r, s.gateways), Needs{Accounts: []common.Address{tx.from}}, "eth_getTransactionCount", tx.from, atPosition(tx.position-1))
		})
	})
	attack("one transaction with a gap before it, again and again", func(context.Context) {
		a := s.fresh()
		a.nonce = 5000
		tx, end := s.usual(s.r, a), time.Now().Add((lasts+1)*time.Second)
		s.repeat(500, lasts, func(*rand.Rand) {
			c.call(s.gateways[0], tx.needs, "eth_sendRawTransactionSync", tx.raw, max(1, time.Until(end).Milliseconds()))
		})
	})
	attack("subscriptions with long lists that match nothing", func(ctx context.Context) {
		topics := make([][]common.Hash, 4)
		for n := range 4000 {
			topics[n%4] = append(topics[n%4], common.Hash(words(1<<40+n)))
		}
		unheard := newClient(ctx, new(Record), attacker, int(s.clients.Add(1)), false)
		s.repeat(25, lasts, func(r *rand.Rand) {
			unheard.call(pick(r, s.gateways), Needs{}, "eth_subscribe", "logs", object{"topics": topics})
		})
	})
}

// operate does what a command of the operator's would.
func (s *stage) operate(promise, what string, within time.Duration, do func(context.Context, *peers.Network) error) {
	ctx, cancel := context.WithTimeout(s.ctx, within)
	defer cancel()
	operator := s.dial()
	defer operator.Close()
	s.operated(promise, do(ctx, operator), what)
}

// addTenant returns the new team's key.
func (s *stage) addTenant(gasPerSecond int64, mayDeploy bool) string {
	key := teamadmin.NewKey()
	s.operate("T2", "a new team", patience, func(ctx context.Context, operator *peers.Network) error {
		_, err := teamadmin.Change(ctx, operator, &protocol.TeamChange{Name: tenant, Add: true, NewKeys: []common.Hash{protocol.KeyDigest(key)}, GasPerSecond: &gasPerSecond, Deploy: &mayDeploy})
		return err
	})
	return key
}

func (g gateway) with(key string) gateway { return gateway{g.name, g.addr + "/?key=" + key} }

// overspend has a team ask for more gas than its quota for some seconds, and send others' transactions again.
func (s *stage) overspend(key string, gasPerSecond, lasts float64, mayDeploy bool) {
	// teams.md allows the burst, half a second at each gateway and for each that is killed, and what is unfinished.
	const ahead = 10 * time.Second
	c, began := s.client(tenant, true), time.Now()
	var gas, refusals atomic.Uint64
	s.repeat(60, lasts, func(r *rand.Rand) {
		a := s.fresh()
		i := s.draw(r, a.address)
		if i.value != 0 { // in place of a payment, a duplicate
			s.submit(c, pick(r, s.gateways).with(key), s.earlier(r).signed)
			return
		}
		tx := a.sign(r, i)
		if answer := s.submit(c, pick(r, s.gateways).with(key), tx); answer.found() {
			s.learn(r, tx, answer)
			gas.Add(number(answer.answer().Get("gasUsed")))
			deploys := i.to == nil || bytes.HasPrefix(i.data, compiled.Selectors["make"])
			s.record.note("T2", mayDeploy || !deploys || number(answer.answer().Get("status")) == 0, "the team may not deploy: %v", answer)
		} else if answer.says("quota exceeded") {
			refusals.Add(1)
		}
	})
	if took := time.Since(began); s.ctx.Err() == nil {
		text := fmt.Sprintf("the team used %d gas in %s, with a quota of %.0f a second, and was refused %d times", gas.Load(), seconds(took), gasPerSecond, refusals.Load())
		s.record.note("T2", gas.Load() > 0 && refusals.Load() > 0 && float64(gas.Load()) <= gasPerSecond*(took+ahead).Seconds(), "%s", text)
		fmt.Fprintf(s.out, "%8s  %s\n", seconds(s.record.now()), text)
	}
}

func quotas(s *stage) {
	const gasPerSecond = 1_000_000
	key := s.addTenant(gasPerSecond, false)
	s.rest(1)
	together(
		func() { s.overspend(key, gasPerSecond, 24, false) },
		func() {
			s.rest(5)
			s.strike(minor(s.leader()...), killed, 1)
			s.rest(3)
			s.strike(minor(s.some(1, s.role(cluster.Gateway))...), killed, 1)
			s.rest(3)
			s.strike(minor(s.lane()...), paused, 2)
		},
	)
	if s.ctx.Err() != nil {
		return
	}
	s.record.add(func() { s.record.Revoked = s.record.now() })
	s.operate("X3", "a revocation", patience+protocol.Lease, func(ctx context.Context, operator *peers.Network) error {
		_, err := teamadmin.Revoke(ctx, operator, tenant, []common.Hash{protocol.KeyDigest(key)})
		return err
	})
	c := s.client(tenant, true)
	for _, g := range s.gateways {
		answer := c.call(g.with(key), Needs{}, "weft_position")
		s.record.note("X3", !answer.found(), "the key had been revoked: %v", answer)
	}
}
