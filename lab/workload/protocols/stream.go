package protocols

import (
	"math"
	"math/big"
	"math/rand/v2"
	"time"

	"github.com/ethereum/go-ethereum/common"
)

var (
	zero  = new(big.Int)
	never = big.NewInt(math.MaxInt64) // as a deadline
)

func number(n int) *big.Int { return big.NewInt(int64(n)) }

// whole rounds down, to an integer of any size.
func whole(x float64) *big.Int {
	n, _ := big.NewFloat(x).Int(nil)
	return n
}

type random struct{ *rand.Rand }

func (r random) chance(p float64) bool { return r.Float64() < p }

// around draws from a log-normal distribution, as the sizes of trades are, and stops at 50 times the median.
func (r random) around(median float64) float64 {
	return median * min(math.Exp(1.2*r.NormFloat64()), 50)
}

// zipf draws from [0, n), low values most often. The first flat values are about equally likely.
func (r random) zipf(n int, flat float64) func() int {
	z := rand.NewZipf(r.Rand, 1.05, flat, uint64(n-1))
	return func() int { return int(z.Uint64()) }
}

// stream is what the traffics of one load share while it is drawn.
type stream struct {
	random
	now  time.Duration
	due  []Call
	part uint8
}

func (s *stream) send(from int, to common.Address, gas uint64, data []byte) {
	s.add(Call{From: from, To: &to, Gas: gas, Data: data})
}

func (s *stream) add(call Call) {
	call.Part = s.part
	s.due = append(s.due, call)
}

// share is how often one kind of transaction is drawn, compared with the others of its mix.
type share struct {
	weight float64
	draw   func()
}

func (s *stream) mix(shares ...share) func() {
	var total float64
	for _, kind := range shares {
		total += kind.weight
	}
	return func() {
		x, i := s.Float64()*total, 0
		for ; i < len(shares)-1 && x >= shares[i].weight; i++ {
			x -= shares[i].weight
		}
		shares[i].draw()
	}
}

// maxBurst is the most transactions that a bot sends at one instant.
const maxBurst = 256

// bursts calls send for many transactions at once, and then does nothing for as many arrivals, which keeps the rate.
func (s *stream) bursts(send func(count int)) func() {
	ahead := s.IntN(maxBurst / 2)
	return func() {
		if ahead == 0 {
			before := len(s.due)
			send(maxBurst/8 + s.IntN(maxBurst*7/8+1))
			ahead = len(s.due) - before
		}
		ahead--
	}
}
