package main

import (
	"errors"
	"fmt"
	"math/big"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/tracing"
	"github.com/holiman/uint256"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/ops/launch"
	"weft.dev/weft/lab/mispredict"
)

// deadlines has makers send orders that expire and are replaced, while a group is paused and then the leader and a gateway are killed.
func deadlines(s *stage) {
	makers, stop := s.client("maker", false), make(chan struct{})
	defer close(stop)
	s.every(&s.sending, stop, 30, func(r *rand.Rand) { s.makeOrder(makers, r) })
	s.rest(1)

	const group = 1
	outlasting := paused
	outlasting.do = func(s *stage, names []string, d time.Duration) {
		s.do(launch.Pause, names...)
		s.wait(d / 2) // so that the gateways have no witness that is still good
		var ends sync.WaitGroup
		for i := range 6 {
			r := s.random()
			ends.Go(func() { s.expectEnd(makers, r, invoke(s.cells[group], "put", 5000+i, 1), i%2 == 0) })
		}
		ends.Wait()
		s.do(launch.Resume, names...)
	}
	s.strike(s.down(group), outlasting, 5)
	s.strike(minor(s.leader()...), killed, 1)
	s.strike(minor(s.gateways[1].name), killed, 1)
}

// lastSecond is the timestampMax of an order that is good for so long at least.
func lastSecond(d time.Duration) uint64 { return uint64(time.Now().Add(d).Unix()) }

func sendBy(c *client, g gateway, tx *signed, last uint64) *Call {
	return c.call(g, tx.needs, "eth_sendRawTransactionSync", tx.raw, patience.Milliseconds(), map[string]any{"timestampMax": hexutil.Uint64(last)})
}

// expectEnd sends an order to a group that stays down until the order has ended. One that is saved first, by a void attempt, must get a failed receipt.
func (s *stage) expectEnd(c *client, r *rand.Rand, order intent, isSaved bool) {
	tx, last := s.fresh().sign(r, order), lastSecond(2*time.Second)
	var saving sync.WaitGroup
	var notSaved error
	if isSaved {
		saving.Go(func() {
			notSaved = mispredict.SubmitBy(s.ctx, s.network.ClusterFile, entry.Deadline{Time: last + 1}, tx.raw)
		})
	}
	answer := sendBy(c, pick(r, s.gateways), tx, last)
	saving.Wait()
	hasExpired, isRefused := answer.answer().Get("expired").Bool(), answer.says("deadline passed")
	s.record.note("S11", isSaved && hasExpired || (!isSaved || notSaved != nil) && isRefused, "its group is down, and its deadline has passed (saved: %v, %v): %v", isSaved, notSaved, answer)
}

// makeOrder sends an order that is good for the present second, or the next. Some wait behind a gap, and are replaced at any gateway.
func (l *load) makeOrder(c *client, r *rand.Rand) {
	a, last := l.fresh(), lastSecond(time.Duration(r.IntN(1000))*time.Millisecond)
	order := func() intent { return invoke(pick(r, l.mints[:]), "mint") }
	send := func(tx *signed) {
		own := fork(r)
		l.sending.Go(func() {
			answer := sendBy(c, pick(own, l.gateways), tx, last)
			for ; !answer.found() && !isRefusal(answer) && l.sleep(200*time.Millisecond); answer = sendBy(c, pick(own, l.gateways), tx, last) {
			}
			if answer.found() {
				l.learn(own, tx, answer)
			}
		})
	}
	first := a.sign(r, order())
	if r.IntN(2) == 0 {
		for _, price := range []int64{100, pick(r, []int64{100, 105, 110, 50})} {
			a.nonce = 1
			send(a.signAt(big.NewInt(price), true, order()))
		}
		l.sleep(time.Duration(r.IntN(400)) * time.Millisecond)
	}
	send(first)
}

// isLateIn reports whether a block is past a send's deadline.
func isLateIn(c *Call, time uint64) bool {
	last := c.param(2).Get("timestampMax")
	return last.Exists() && time > number(last)
}

// judgeDeadline holds a transaction that has a position to the deadlines of its sends.
func (j *judge) judgeDeadline(s *story) {
	hasExpired := s.place.receipt.Get("expired").Bool()
	if hasExpired {
		j.totals["saved transactions that expired"]++
	} else if !slices.ContainsFunc(s.sends, func(c *Call) bool { return c.param(2).Exists() }) {
		return
	}
	j.right("S11", s.doneAt, slices.ContainsFunc(s.sends, func(c *Call) bool { return isLateIn(c, s.place.block.time) == hasExpired }),
		"%s is in a block of time %d, and has expired: %v. It was sent as %v", s.Hash(), s.place.block.time, hasExpired, s.sends[0])
}

func (j *judge) judgeLateRefusal(c *Call, s *story) {
	j.totals["refusals for a deadline"]++
	var block, time uint64
	_, err := fmt.Sscanf(c.Error.Message, "deadline passed: the log is at block %d, time %d", &block, &time)
	isTrue := err == nil && isLateIn(c, time) && (block >= uint64(len(j.blocks)) || j.blocks[block].time == time)
	hasOtherCopy := slices.ContainsFunc(s.sends, func(other *Call) bool { return other.param(2).Raw != c.param(2).Raw })
	j.right("S11", c.Ended, isTrue && (s.place == nil || hasOtherCopy), "its deadline had not passed, or it has a position: %v", c)
}

// judgeOutbid demands the rival that a refusal names, with a price that explains the refusal.
func (j *judge) judgeOutbid(c *Call, s *story) {
	j.totals["refusals for a rival's price"]++
	replaces := func(newer, old *story) bool {
		isBumped := func(a, b *big.Int) bool {
			least := new(big.Int).Mul(b, big.NewInt(110))
			return a.Cmp(b) > 0 && a.Cmp(least.Div(least, big.NewInt(100))) >= 0
		}
		return isBumped(newer.GasFeeCap(), old.GasFeeCap()) && isBumped(newer.GasTipCap(), old.GasTipCap())
	}
	j.right("S12", c.Ended, slices.ContainsFunc(j.byNonce[nonceOf{s.from, s.Nonce()}], func(rival *story) bool {
		isOutbid := replaces(rival, s) || c.says("underpriced") && !replaces(s, rival)
		return rival != s && c.says(rival.Hash().Hex()) && rival.sends[0].Began < c.Ended && isOutbid
	}), "no such rival was sent: %v", c)
}

// expire is apply for a call that was saved, and is past its deadline.
func (m *machine) expire(s *story) *core.ExecutionResult {
	rules, value := m.evm.ChainConfig().Rules(m.evm.Context.BlockNumber, true, m.evm.Context.Time), uint256.MustFromBig(s.Value())
	intrinsic := must(core.IntrinsicGas(s.Data(), s.AccessList(), s.SetCodeAuthorizations(), s.from, s.To(), value, rules))
	floor := must(core.FloorDataGas(rules, s.from, s.To(), value, s.Data(), s.AccessList()))
	m.db.SetNonce(s.from, s.Nonce()+1, tracing.NonceChangeEoACall)
	m.frames, m.kept = []*frame{{kind: "CALL", from: s.from, to: *s.To(), input: s.Data(), failed: true}}, 0
	return &core.ExecutionResult{UsedGas: max(intrinsic, floor), Err: errors.New("it has expired")}
}
