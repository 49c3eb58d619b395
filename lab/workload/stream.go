package workload

import (
	"cmp"
	"math"
	"math/big"
	"math/rand/v2"
	"time"

	"github.com/ethereum/go-ethereum/common"
)

// Drawn is a transaction of the load.
type Drawn struct {
	Tx
	Index    int           // its place in the stream
	Previous int           // the Index of the sender's transaction before it, or -1
	At       time.Duration // when to send it, from the start of the load
	Part     uint8         // an index into the workload's Parts
	Attack   bool
	Only     bool // the sender has no other transaction
}

// Stream draws a plan's load in the order of sending. Every stream of a plan draws the same.
type Stream struct {
	plan                     *Plan
	rand                     *rand.Rand
	user, token, pool, app   func() int
	nextWorkload, nextAttack time.Duration
	drawn, attacks           int
	senders                  []senderState // the plan's accounts, then its attackers
}

type senderState struct{ nonce, lastIndex uint32 }

// call is what a workload decides about a transaction.
type call struct {
	from  int // an index into senders
	to    common.Address
	value *big.Int
	gas   uint64 // zero for defaultGas
	data  []byte
	trade *trade
	part  uint8
}

const defaultGas = 600_000

// Stream returns a stream at its start.
func (p *Plan) Stream() *Stream {
	r := rand.New(rand.NewPCG(p.Seed, 1))
	s := &Stream{
		plan: p, rand: r, nextAttack: math.MaxInt64,
		user: zipf(r, len(p.Accounts), 200), token: zipf(r, len(p.Tokens), 1),
		pool: zipf(r, len(p.Pools)-1, 5), app: zipf(r, len(p.Apps), 20),
		senders: make([]senderState, len(p.Accounts)+len(p.attackers)),
	}
	if p.Attack.Kind != "" {
		s.nextAttack = p.Attack.At
	}
	return s
}

// Next returns the next transaction, or nil after the last.
func (s *Stream) Next() *Drawn {
	p := s.plan
	d := &Drawn{Index: s.drawn, Previous: -1, At: min(s.nextWorkload, s.nextAttack), Attack: s.nextAttack < s.nextWorkload}
	if d.At >= p.Duration {
		return nil
	}
	var c call
	if d.Attack {
		c = attacks[p.Attack.Kind](s)
		d.From = &p.attackers[c.from-len(p.Accounts)]
		d.Only = p.Attack.Kind == "overload" && len(p.attackers) < maxAttackers
		s.attacks++
		if s.nextAttack += s.gap(p.Attack.Rate); s.nextAttack >= p.Attack.At+p.Attack.For {
			s.nextAttack = math.MaxInt64
		}
	} else {
		c = workloads[p.Workload](s)
		d.From = &p.Accounts[c.from]
		s.nextWorkload += s.gap(p.Rate)
	}
	sender := &s.senders[c.from]
	if sender.nonce > 0 {
		d.Previous = int(sender.lastIndex)
	}
	d.Nonce, d.To, d.Value, d.Gas, d.Data = uint64(sender.nonce), &c.to, c.value, cmp.Or(c.gas, defaultGas), c.data
	d.trade, d.Part = c.trade, c.part
	*sender = senderState{sender.nonce + 1, uint32(s.drawn)}
	s.drawn++
	return d
}

// gap draws the time between two arrivals of a Poisson process.
func (s *Stream) gap(rate float64) time.Duration {
	return time.Duration(s.rand.ExpFloat64() / rate * float64(time.Second))
}

// Read returns the nth of a series of read-only calls. Each reads the hot pool, its tokens and their fee contract.
func (p *Plan) Read(n int) Tx {
	from := &p.Accounts[n%payers]
	data := lens.Call("look", p.Pools[0].Address, p.Tokens[0], p.Tokens[1], p.Fees[0], from.Address)
	return Tx{From: from, To: &p.lens, Gas: defaultGas, Data: data, trade: p.hotPoolOnly()}
}
