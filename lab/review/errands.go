package review

import (
	"math/big"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/ethereum/go-ethereum/crypto"
)

func number(below int64) *big.Int { return big.NewInt(rand.N(below)) }

// holder is one of a few addresses that hold tokens and do nothing.
func holder() common.Address { return common.Address{0: 0x77, 19: byte(rand.N(32))} }

// stamp is creation code. Its contracts differ only in an immutable, which they add to a sum, and log with the sum.
// They also log the hash of the last block, and of an earlier one that the sum chooses.
func stamp() []byte {
	immutable := common.BigToHash(number(1 << 62))
	p := program.New().Op(vm.PUSH32).Append(immutable[:]).Op(vm.PUSH0, vm.SLOAD, vm.ADD, vm.DUP1, vm.PUSH0, vm.SSTORE)
	p.Push(33).Op(vm.PUSH0, vm.PUSH0, vm.CODECOPY).Push(33).Op(vm.PUSH0, vm.LOG1)
	p.Push(0xff).Op(vm.PUSH0, vm.SLOAD, vm.AND, vm.NUMBER, vm.SUB, vm.BLOCKHASH)
	p.Push(1).Op(vm.NUMBER, vm.SUB, vm.BLOCKHASH, vm.PUSH0, vm.PUSH0, vm.LOG2)
	return program.New().ReturnViaCodeCopy(p.Bytes()).Bytes()
}

// drawDeed favours the first knot, the hot contract.
func (c *client) drawDeed(s *sender) deed {
	if s.hot && rand.N(16) > 0 {
		return deed{&c.furnace, 0, append([]byte(burn), common.BigToHash(number(1e9)).Bytes()...)}
	}
	a, b, value := pick(c.knots), pick(c.knots), int64(0)
	if rand.N(3) == 0 {
		a = c.knots[0]
	}
	if s.rich {
		value = rand.N[int64](1e6)
	}
	switch n := rand.N(100); {
	case n < 25:
		return deed{&a, value, knot.Call("stir", number(1e9))}
	case n < 45:
		path := []common.Address{b, a, pick(c.knots), b}[:1+rand.N(4)]
		return deed{&a, value, knot.Call("hop", path, number(8))}
	case n < 50:
		return deed{&c.mint, 0, mint.Call("mint", number(3))}
	case n < 51:
		return deed{&c.factory, 0, factory.Call("make", pick([]common.Address{{}, holder(), holder()}))}
	case n < 53:
		return deed{&c.knots[1], 0, knot.Call("dispatch", c.knots[2:6])}
	case n < 59:
		return deed{&a, 0, knot.Call(pick([]string{"copy", "herald"}), b)}
	case n < 61:
		return deed{&a, 0, knot.Call("probe", pick([]common.Address{pick(c.wealthy), c.recent().from}))}
	case n < 63:
		return deed{&c.knots[6], 0, knot.Call(pick([]string{"tick", "tick", "mint", "spawn", "water"}))}
	case n < 75 && s.rich:
		return deed{new(pick(c.wealthy)), value, nil}
	case n >= 94:
		return deed{new(pick(c.stamps)), 0, []byte("mark")}
	}
	return deed{new(pick(c.tokens)), 0, token.Call("transfer", holder(), number(1e9))}
}

// drawErrand returns an errand and about how many transactions it runs. An errand says whether its sender's nonce is certain.
func (c *client) drawErrand() (errand func(*sender) bool, size int) {
	switch n := rand.N(200); {
	case n < 12:
		size = 2 + rand.N(5)
		if n == 0 { // a busy sender
			size *= 10
		}
		return func(s *sender) bool { return c.pipeline(s, size) }, size
	case n < 24:
		return c.duplicate, 1
	case n < 32:
		return c.rivals, 2
	case n < 42:
		return c.spare(c.walkAway), 1
	case n < 44:
		return c.spare(c.invalid), 0
	case n < 45:
		return c.spare(c.gap), 1
	case n < 51:
		return c.overdraw, 1
	case n < 61:
		return c.repeat, 1
	}
	return func(s *sender) bool { return c.settle(c.sign(s, c.drawDeed(s))) }, 1
}

// spare keeps rich senders from an errand that uses its sender up.
func (c *client) spare(errand func(*sender)) func(*sender) bool {
	return func(s *sender) bool {
		if s.rich {
			errand(newSender(must(crypto.GenerateKey())))
		} else {
			errand(s)
		}
		return s.rich
	}
}

// settleAll sends everything at once, and returns how many ran.
func (c *client) settleAll(all ...*sending) int {
	var ran atomic.Int32
	each(len(all), len(all), func(i int) {
		if c.settle(all[i]) {
			ran.Add(1)
		}
	})
	return int(ran.Load())
}

func (c *client) pipeline(s *sender, size int) bool {
	all := make([]*sending, size)
	for i := range all {
		all[i] = c.sign(s, c.drawDeed(s))
	}
	return c.settleAll(all...) == len(all)
}

func (c *client) duplicate(s *sender) bool {
	t := c.sign(s, c.drawDeed(s))
	each(len(c.urls), len(c.urls), func(gateway int) { c.send(gateway, t, sendWait) })
	return c.settle(t)
}

// repeat sends to every gateway again, as soon as one has said that the transaction is saved.
func (c *client) repeat(s *sender) bool {
	t := c.sign(s, c.drawDeed(s))
	if !c.send(rand.N(len(c.urls)), t, time.Duration(1+rand.N(200))*time.Millisecond).saved() && !c.settle(t) {
		return false
	}
	each(len(c.urls), len(c.urls), func(gateway int) { c.send(gateway, t, sendWait) })
	return t.done.Load() || c.settle(t)
}

// rivals sends two transactions with one nonce, and the next nonce as soon as either has run.
func (c *client) rivals(s *sender) bool {
	first := c.sign(s, c.drawDeed(s))
	s.nonce--
	both := []*sending{first, c.sign(s, c.drawDeed(pick([]*sender{s, {}})))} // also a way out of the flood
	var next sync.Once
	certain := false
	each(len(both), len(both), func(i int) {
		if c.settle(both[i]) {
			next.Do(func() { certain = c.settle(c.sign(s, c.drawDeed(s))) })
		}
	})
	return certain
}

// walkAway sends once and never again: if the answer is "saved", the network has to finish alone.
func (c *client) walkAway(s *sender) {
	t := c.sign(s, pick([]deed{c.drawDeed(s), {&c.mint, 0, mint.Call("mint", big.NewInt(1))}}))
	if rand.N(4) == 0 {
		t.saved.Store(t.via.ask(sendWait+time.Second, sendPlain, t.raw).saved())
		return
	}
	c.send(rand.N(len(c.urls)), t, time.Duration(1+rand.N(30))*time.Millisecond)
}

func (c *client) invalid(s *sender) {
	signer, fields := c.signer, &types.DynamicFeeTx{Nonce: s.nonce, To: &c.mint, Gas: 1e5}
	switch rand.N(3) {
	case 0:
		signer = types.LatestSignerForChainID(big.NewInt(5))
	case 1:
		fields.Gas = 20_000
	default:
		fields.Gas = 1 << 25
	}
	c.send(rand.N(len(c.urls)), c.signAs(signer, s, fields), sendWait)
}

// gap fills a nonce only when the transaction after it has had its answer.
func (c *client) gap(s *sender) {
	first := c.sign(s, c.drawDeed(s))
	c.send(rand.N(len(c.urls)), c.sign(s, c.drawDeed(s)), sendWait)
	c.settle(first)
}

// overdraw has an empty account spend. If s can, it then pays it, and the account spends that twice.
func (c *client) overdraw(s *sender) bool {
	pauper := newSender(must(crypto.GenerateKey()))
	spend := func(value int64) *sending { return c.sign(pauper, deed{to: new(pick(c.wealthy)), value: value}) }
	c.send(rand.N(len(c.urls)), spend(500), sendWait)
	if !s.rich {
		return true
	}
	paid := c.settle(c.sign(s, deed{to: &pauper.address, value: 1000}))
	if pauper.nonce = 0; rand.N(2) == 0 {
		c.settleAll(spend(600), spend(700))
	}
	return paid
}
