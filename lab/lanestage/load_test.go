package lanestage

import (
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/lab/workload"
)

const (
	chainID   = 1
	startTime = 1_800_000_000
	// inFlight is the transactions of 10 ms at 160,000 a second.
	inFlight = 1600
)

// A load is the lane's share of a workload, and the state before it.
type load struct {
	offers []offer
	slots  map[entry.Key]*slot               // of the offers' keys
	nonces map[common.Address]*atomic.Uint64 // each sender's next
	first  *state
}

type offer struct {
	protocol.Offered
	message *evm.Message
	outside [][]evm.Access // the writes of the payments that go straight to the log, since the offer before
}

// A slot is what the hosts and the log know of a key.
type slot struct {
	sync.Mutex
	entry.Witness                // its last settled write
	writer        entry.Position // only the log uses this
	isCode        bool
	cached        entry.Witness
	cachedAt      time.Duration
}

// A state is an evm.State on top of another, which may be nil.
type state struct {
	below  *state
	values map[entry.Key]common.Hash
	code   map[common.Hash][]byte
}

func (s *state) fork() *state { return &state{s, map[entry.Key]common.Hash{}, s.code} }

func (s *state) Get(k entry.Key) (common.Hash, bool) {
	if value, ok := s.values[k]; ok || s.below == nil {
		return value, true
	}
	return s.below.Get(k)
}

func (s *state) Code(_ common.Address, hash common.Hash) ([]byte, bool) { return s.code[hash], true }

func (s *state) apply(r *evm.Result) {
	for _, a := range r.Accesses {
		if a.After != a.Before {
			s.values[a.Key] = a.After
		}
	}
	for _, code := range r.Code {
		s.code[crypto.Keccak256Hash(code)] = code
	}
}

func setUp(plan *workload.Plan, machine *evm.Machine) *state {
	s := &state{values: map[entry.Key]common.Hash{{Address: plan.Treasury.Address, Kind: entry.Balance}: common.BigToHash(plan.Funding)}, code: map[common.Hash][]byte{}}
	for _, stage := range plan.Setup {
		for _, tx := range stage {
			s.apply(machine.Run(evm.Env{Time: startTime}, messageOf(&tx), s))
		}
	}
	return s
}

func messageOf(tx *workload.Tx) *evm.Message {
	m := &evm.Message{From: tx.From.Address, To: tx.To, Nonce: tx.Nonce, Gas: tx.Gas, Data: tx.Data}
	if tx.Value != nil {
		m.Value.SetFromBig(tx.Value)
	}
	return m
}

// draw returns the lane's share of so many transactions: all but the plain payments that meet no write in flight. If part is not empty, all are of that part.
func draw(b *testing.B, config workload.Config, part string, count int) *load {
	config.Seed, config.Rate, config.Duration, config.OldSlots = 47, 160_000, time.Hour, 1_000_000
	if testing.Short() { // the setup then takes a fifth of the time
		config.OldSlots /= 5
	}
	plan, err := workload.NewPlan(config)
	if err != nil {
		b.Fatal(err)
	}
	machine, env, parts := evm.NewMachine(chainID), evm.Env{Time: startTime, Budget: evm.NoLimit}, workload.Parts(config.Workload)
	l := &load{slots: map[entry.Key]*slot{}, nonces: map[common.Address]*atomic.Uint64{}, first: setUp(plan, machine)}
	current := l.first.fork()
	var outside [][]evm.Access
	var txs []*workload.Drawn
	writtenBy, nonces := map[entry.Key]int{}, map[common.Address]uint64{}
	for stream, i := plan.Stream(), 0; i < count; {
		d := stream.Next()
		if part != "" && parts[d.Part] != part {
			continue
		}
		i++
		d.Nonce = nonces[d.From.Address] + 1 // without the gaps that other transactions would leave
		r := machine.Run(env, messageOf(&d.Tx), current)
		current.apply(r)
		isContended := len(parts) == 0 || parts[d.Part] != "transfers"
		for _, a := range r.Accesses {
			isContended = isContended || writtenBy[a.Key] > max(i-inFlight, 0)
			if a.After != a.Before {
				writtenBy[a.Key] = i
			}
		}
		if isContended {
			nonces[d.From.Address]++
			txs = append(txs, d)
			l.add(d, r, outside)
			outside = nil
		} else {
			outside = append(outside, slices.DeleteFunc(r.Accesses, func(a evm.Access) bool { return a.After == a.Before }))
		}
	}
	for i, raw := range workload.SignAll(txs, chainID, common.Big0) {
		l.offers[i].Raw, l.offers[i].Hash = raw, crypto.Keccak256Hash(raw)
	}
	return l
}

// add makes an offer, but for its gateway's run.
func (l *load) add(d *workload.Drawn, r *evm.Result, outside [][]evm.Access) {
	o := offer{Offered: protocol.Offered{Ticket: uint64(len(l.offers)), Sender: d.From.Address, Flow: uint64(d.Part), Term: 1}, message: messageOf(&d.Tx), outside: outside}
	if l.nonces[o.Sender] == nil {
		l.nonces[o.Sender] = new(atomic.Uint64)
	}
	for _, a := range r.Accesses {
		if l.slots[a.Key] == nil {
			l.slots[a.Key] = l.newSlot(a.Key)
		}
	}
	l.offers = append(l.offers, o)
}

func (l *load) newSlot(k entry.Key) *slot {
	s := new(slot)
	if s.Value, _ = l.first.Get(k); k.Kind == entry.Code && s.Value != (common.Hash{}) {
		s.AsOf, s.isCode = entry.Forever, true
	}
	return s
}
