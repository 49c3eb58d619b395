package workload

import (
	"cmp"
	"math"
	"math/big"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/lab/workload/protocols"
)

// Drawn is a transaction of the load.
type Drawn struct {
	Tx
	Index    int           // its place in the stream
	Previous int           // the Index of the sender's transaction before it, or -1
	At       time.Duration // when to send it, from the start of the load
	Part     uint8         // an index into the workload's Parts
	Attack   bool
	Setup    bool // it is of Plan.Setup, and not of a Stream
	Only     bool // the sender has no other transaction

	encode func() []byte // if it is set, Data is still to be made
}

// Stream draws a plan's load in the order of sending. Every stream of a plan draws the same.
type Stream struct {
	plan                     *Plan
	rand                     *rand.Rand
	user, token, pool, app   func() int
	nextWorkload, nextAttack time.Duration
	drawn, attacks           int
	senders                  []senderState // the plan's accounts, then its attackers
	far                      holderDraws

	// These three change with each Continue.
	load    Config
	earlier int           // how many transactions the loads before this one had
	elapsed time.Duration // and how long they lasted

	// For a workload of package protocols: what draws it, and what is left of the last arrival.
	arrive func(time.Duration) []protocols.Call
	due    []protocols.Call
	ahead  []*Drawn // drawn and encoded, and not yet returned
}

type senderState struct {
	nonce uint32
	drawn uint32 // how many transactions the stream had drawn after this sender's last; zero if it has none
}

// call is what a workload decides about a transaction.
type call struct {
	from  int // an index into senders
	to    common.Address
	value *big.Int
	gas   uint64 // zero for defaultGas
	data  []byte
	part  uint8

	trade   *trade
	payment *protocols.Payment

	encode func() []byte // in place of data
}

const (
	defaultGas = 600_000
	flatUsers  = 200 // the busiest users, who are about equally busy
)

// Stream returns a stream at its start.
func (p *Plan) Stream() *Stream {
	r := rand.New(rand.NewPCG(p.Seed, 1))
	s := &Stream{
		plan: p, load: p.Config, rand: r, nextAttack: math.MaxInt64,
		user: zipf(r, len(p.Accounts), flatUsers), token: zipf(r, len(p.Tokens), 1),
		pool: zipf(r, len(p.Pools)-1, 5), app: zipf(r, len(p.Apps), 20),
		senders: make([]senderState, len(p.Accounts)+len(p.attackers)),
	}
	if p.Held != nil {
		s.drawFromHolders()
	}
	if p.Attack.Kind != "" {
		s.nextAttack = p.Attack.At
	}
	if p.protocols != nil {
		s.arrive = p.protocols.Start(r)
		for account, nonce := range p.setupNonces {
			s.senders[account].nonce = nonce
		}
	}
	return s
}

// Continue begins another load like the last, at a new rate, once Next has returned nil. The nonces and the
// contracts' state go on from where they were. Index and At start from zero again.
func (s *Stream) Continue(rate float64) {
	s.load.Rate, s.earlier, s.elapsed, s.nextWorkload = rate, s.drawn, s.elapsed+s.load.Length(), 0
}

// Next returns the next transaction, or nil after the last.
func (s *Stream) Next() *Drawn {
	if s.arrive == nil {
		return s.draw()
	}
	if len(s.ahead) == 0 {
		if s.ahead = s.drawBatch(); len(s.ahead) == 0 {
			return nil
		}
	}
	d := s.ahead[0]
	s.ahead = s.ahead[1:]
	return d
}

// drawBatch draws in order, and then encodes on several cores what is too slow for one.
func (s *Stream) drawBatch() (batch []*Drawn) {
	const size, eachEncodes = 512, 128
	var slow []*Drawn
	for len(batch) < size {
		d := s.draw()
		if d == nil {
			break
		}
		if batch = append(batch, d); d.encode != nil {
			slow = append(slow, d)
		}
	}
	var encoders sync.WaitGroup
	for some := range slices.Chunk(slow, eachEncodes) {
		encoders.Go(func() {
			for _, d := range some {
				d.Data, d.encode = d.encode(), nil
			}
		})
	}
	encoders.Wait()
	return batch
}

func (s *Stream) draw() *Drawn {
	p := s.plan
	for s.arrive != nil && len(s.due) == 0 && s.nextWorkload < p.Length() {
		if s.due = s.arrive(s.elapsed + s.nextWorkload); len(s.due) == 0 {
			s.nextWorkload = s.arrivalAfter(s.nextWorkload)
		}
	}
	d := &Drawn{Index: s.drawn - s.earlier, At: min(s.nextWorkload, s.nextAttack), Attack: s.nextAttack < s.nextWorkload}
	if d.At >= p.Length() {
		return nil
	}
	var c call
	if d.Attack {
		c = attacks[p.Attack.Kind](s)
		d.Only = p.Attack.Kind == "overload" && len(p.attackers) < maxAttackers
		s.attacks++
		if s.nextAttack += s.gap(p.Attack.Rate); s.nextAttack >= p.Attack.At+p.Attack.For {
			s.nextAttack = math.MaxInt64
		}
	} else {
		c = s.nextCall()
		if len(s.due) == 0 {
			s.nextWorkload = s.arrivalAfter(s.nextWorkload)
		}
	}
	sender := s.countSent(c.from)
	d.From, d.Previous = s.account(c.from), max(int(sender.drawn)-s.earlier, 0)-1
	d.Nonce, d.To, d.Value, d.Gas, d.Data = uint64(sender.nonce), &c.to, c.value, cmp.Or(c.gas, defaultGas), c.data
	d.trade, d.payment, d.Part, d.encode = c.trade, c.payment, c.part, c.encode
	return d
}

// countSent notes that a sender has one more transaction, and returns its state before that.
func (s *Stream) countSent(sender int) (before senderState) {
	s.drawn++
	if sender >= len(s.senders) {
		before = s.far.states[sender]
		s.far.states[sender] = senderState{before.nonce + 1, uint32(s.drawn)}
	} else {
		before = s.senders[sender]
		s.senders[sender] = senderState{before.nonce + 1, uint32(s.drawn)}
	}
	return before
}

func (s *Stream) account(sender int) *Account {
	switch p := s.plan; {
	case sender < len(p.Accounts):
		return &p.Accounts[sender]
	case sender < len(s.senders):
		return &p.attackers[sender-len(p.Accounts)]
	}
	return cmp.Or(s.far.latest[sender], s.far.earlier[sender])
}

func (s *Stream) nextCall() call {
	if s.arrive == nil {
		return workloads[s.plan.Workload](s)
	}
	c := s.due[0]
	s.due = s.due[1:]
	if !protocols.Guessable(c.Part) {
		c.Payment = nil
	}
	return call{from: c.From, to: *c.To, value: c.Value, gas: c.Gas, data: c.Data, part: c.Part, payment: c.Payment, encode: c.Encode}
}

// arrivalAfter draws the time of the workload's next arrival.
func (s *Stream) arrivalAfter(last time.Duration) time.Duration {
	p := &s.load
	next := last + s.gap(p.RateAt(last))
	if p.ThenFor > 0 && last < p.Duration && next >= p.Duration {
		return p.Duration + s.gap(p.ThenRate) // the process has no memory, so it may start afresh at the new rate
	}
	return next
}

// gap draws the time between two arrivals of a Poisson process.
func (s *Stream) gap(rate float64) time.Duration {
	return time.Duration(s.rand.ExpFloat64() / rate * float64(time.Second))
}

// DistinctReads is the period after which Read repeats itself.
const DistinctReads = payers

// Read returns the nth of a series of read-only calls. Each reads the hot pool, its tokens and their fee contract.
func (p *Plan) Read(n int) Tx {
	from := &p.Accounts[n%DistinctReads]
	data := lens.Call("look", p.Pools[0].Address, p.Tokens[0], p.Tokens[1], p.Fees[0], from.Address)
	return Tx{From: from, To: &p.lens, Gas: defaultGas, Data: data, trade: p.hotPoolOnly()}
}
