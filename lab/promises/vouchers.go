package main

import (
	"math/rand/v2"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/cluster"
)

// vouchers has a team sponsor some senders, who show no key, while the leader and each gateway are killed. Each voucher's use must be its receipts' gas.
func vouchers(s *stage) {
	const senders, gas = 12, 1 << 40
	key, team, users := s.addTenant(cluster.Unlimited, true), s.client(tenant, true), s.client("user", false)
	var accounts []*account
	var granting, sending sync.WaitGroup
	for i := range senders {
		a := s.fresh()
		accounts = append(accounts, a)
		granting.Go(func() {
			answer := team.call(s.gateways[i%len(s.gateways)].with(key), Needs{}, "weft_sponsorSender", a.address, gas, time.Now().Add(time.Hour).Unix())
			s.record.note("T7", answer.found(), "%v", answer)
		})
	}
	granting.Wait()
	s.rest(1)

	used, stop := make([]uint64, senders), make(chan struct{})
	for i, a := range accounts {
		r := s.random()
		sending.Go(func() {
			for !isClosed(stop) && s.sleep(100*time.Millisecond) {
				used[i] += s.gasOf(users, r, a.sign(r, invoke(pick(r, s.mints[:]), "mint")))
			}
		})
	}
	s.strike(minor(s.leader()...), killed, 1)
	for _, name := range s.role(cluster.Gateway) {
		s.strike(minor(name), killed, 1)
	}
	close(stop)
	sending.Wait()

	for _, g := range s.gateways {
		told, isExact := map[common.Address]uint64{}, false
		for deadline := time.Now().Add(patience); !isExact && time.Now().Before(deadline) && s.sleep(200*time.Millisecond); {
			for _, voucher := range team.call(g.with(key), Needs{}, "weft_quota").answer().Get("senders").Array() {
				told[addressIn(voucher.Get("address"))] = voucher.Get("used").Uint()
			}
			isExact = len(told) == senders
			for i, a := range accounts {
				isExact = isExact && used[i] > 0 && told[a.address] == used[i]
			}
		}
		s.record.note("T7", isExact, "the senders' receipts have %v gas, and %s says %v", used, g.name, told)
	}
}

// gasOf sends a transaction to any gateways until it has a receipt.
func (s *stage) gasOf(c *client, r *rand.Rand, tx *signed) uint64 {
	for {
		if answer := s.submit(c, pick(r, s.gateways), tx); answer.found() {
			s.learn(r, tx, answer)
			return number(answer.answer().Get("gasUsed"))
		} else if !s.sleep(50 * time.Millisecond) {
			return 0
		}
	}
}
