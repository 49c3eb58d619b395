package main

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/ops/teamadmin"
	"weft.dev/weft/internal/platform/node"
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
			s.repeat(perSecond, lasts, func(r *rand.Rand) {
				post := must(http.NewRequestWithContext(ctx, http.MethodPost, "http://"+pick(r, s.gateways).addr, bytes.NewReader(body)))
				post.Header.Set("Content-Type", "application/json")
				if response, err := c.http.Do(post); err == nil {
					_, _ = io.Copy(io.Discard, response.Body) // it may be cut short
					response.Body.Close()
				}
			})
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

func quotas(s *stage) {
	const (
		gasPerSecond, lasts = 1_000_000, 24
		// teams.md allows the burst, half a second at each gateway and for each that is killed, and what is unfinished.
		ahead = 10 * time.Second
	)
	operator, err := node.Dial(s.network.ClusterFile)
	if s.check(err); err != nil {
		return
	}
	defer operator.Close()
	key := teamadmin.NewKey()
	digests := []common.Hash{protocol.KeyDigest(key)}
	adding, cancel := context.WithTimeout(s.ctx, patience)
	defer cancel()
	_, err = teamadmin.Change(adding, operator, &protocol.TeamChange{Name: tenant, Add: true, NewKeys: digests, GasPerSecond: new(int64(gasPerSecond)), Deploy: new(false)})
	s.operated("T2", err, "a change of the team")
	s.rest(1)

	c, began := s.client(tenant, true), time.Now()
	keyed := func(g gateway) gateway { return gateway{g.name, g.addr + "/?key=" + key} }
	var gas atomic.Uint64
	send := func(r *rand.Rand) {
		a := s.fresh()
		i := s.draw(r, a.address)
		if i.value != 0 { // in place of a payment, a duplicate
			s.submit(c, keyed(pick(r, s.gateways)), s.earlier(r).signed)
			return
		}
		tx := a.sign(r, i)
		if answer := s.submit(c, keyed(pick(r, s.gateways)), tx); answer.found() {
			s.learn(r, tx, answer)
			gas.Add(number(answer.answer().Get("gasUsed")))
			deploys := i.to == nil || bytes.HasPrefix(i.data, compiled.Selectors["make"])
			s.record.note("T2", !deploys || number(answer.answer().Get("status")) == 0, "the team may not deploy: %v", answer)
		}
	}
	together(
		func() { s.repeat(60, lasts, send) },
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
	took := time.Since(began)
	s.record.note("T2", gas.Load() > 0 && float64(gas.Load()) <= gasPerSecond*(took+ahead).Seconds(), "the team used %d gas in %s, with a quota of %d a second", gas.Load(), seconds(took), gasPerSecond)
	fmt.Fprintf(s.out, "%8s  the team has used %d gas in %s\n", seconds(s.record.now()), gas.Load(), seconds(took))

	revoking, cancel := context.WithTimeout(s.ctx, patience+protocol.KeyLease)
	defer cancel()
	_, err = teamadmin.Revoke(revoking, operator, tenant, digests)
	s.operated("X3", err, "a revocation")
	for _, g := range s.gateways {
		answer := c.call(keyed(g), Needs{}, "weft_position")
		s.record.note("X3", !answer.found(), "the key had been revoked: %v", answer)
	}
}
