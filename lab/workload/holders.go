package workload

import (
	"encoding/binary"
	"math/big"
	"math/rand/v2"
	"sync"

	curve "github.com/consensys/gnark-crypto/ecc/secp256k1"
	"github.com/consensys/gnark-crypto/ecc/secp256k1/fp"
	"github.com/decred/dcrd/dcrec/secp256k1/v4"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
)

const (
	// holderStride is the length of Holders.steps, and the distance between two of Holders.starts.
	holderStride = 1 << 16
	// MostHolders keeps a holder's number within 32 bits.
	MostHolders = 1 << 31
	// holdersAtOnce is how many holders a stream draws together, since they then share one inversion.
	holdersAtOnce = 256
)

// Holders are accounts that have a balance of the hot token before a load begins: lab/holders puts those slots into the hosts' stores.
// They are a seed's senders, continued. There may be too many to keep, so each is derived when it is needed.
// Holders is safe for concurrent use.
type Holders struct {
	Token common.Address // where the seed's load will deploy its hot token

	deployer *Account
	firstKey secp256k1.ModNScalar
	// Holder i's public key is starts[i/holderStride] + steps[i%holderStride].
	starts, steps []curve.G1Affine

	mu sync.RWMutex
	// drawn has the first half of the slot of each holder that any stream has drawn. A slot does not tell whose it is.
	drawn map[[16]byte]struct{}
}

// NewHolders returns a seed's first count holders.
func NewHolders(seed uint64, count int) *Holders {
	h := &Holders{deployer: &deriveAccounts(seed, "hot token", 1)[0], firstKey: firstKeyOf(seed, "sender"), drawn: map[[16]byte]struct{}{}}
	h.Token = crypto.CreateAddress(h.deployer.Address, 0)
	g, _ := curve.Generators()
	h.steps = multiples(g, g, holderStride)
	var start, stride curve.G1Jac
	key := h.firstKey.Bytes()
	start.ScalarMultiplicationBase(new(big.Int).SetBytes(key[:])).SubAssign(&g)
	h.starts = multiples(start, *stride.FromAffine(&h.steps[holderStride-1]), count/holderStride+1)
	return h
}

// multiples returns first, first + step, and so on.
func multiples(first, step curve.G1Jac, n int) []curve.G1Affine {
	points := make([]curve.G1Jac, n)
	for i := range points {
		points[i] = first
		first.AddAssign(&step)
	}
	return curve.BatchJacobianToAffineG1(points)
}

// Accounts derives the holders with these numbers, each with one addition of affine points.
func (h *Holders) Accounts(numbers []int) []Account {
	runs := make([]fp.Element, len(numbers))
	for i, n := range numbers {
		runs[i].Sub(&h.steps[n%holderStride].X, &h.starts[n/holderStride].X)
	}
	accounts := make([]Account, len(numbers))
	var public [2 * fp.Bytes]byte
	for i, inverse := range fp.BatchInvert(runs) {
		n := numbers[i]
		start, step := &h.starts[n/holderStride], &h.steps[n%holderStride]
		var slope, x, y fp.Element
		slope.Sub(&step.Y, &start.Y).Mul(&slope, &inverse)
		x.Square(&slope).Sub(&x, &start.X).Sub(&x, &step.X)
		y.Sub(&start.X, &x).Mul(&y, &slope).Sub(&y, &start.Y)
		fp.BigEndian.PutElement((*[fp.Bytes]byte)(public[:]), x)
		fp.BigEndian.PutElement((*[fp.Bytes]byte)(public[fp.Bytes:]), y)
		key := new(secp256k1.ModNScalar).SetInt(uint32(n)).Add(&h.firstKey)
		accounts[i] = Account{common.BytesToAddress(crypto.Keccak256(public[:])), key.Bytes()}
	}
	return accounts
}

// BalanceSlot returns the slot in which a token keeps what an address has gained.
func BalanceSlot(holder common.Address) common.Hash {
	var preimage [2 * common.HashLength]byte
	copy(preimage[common.HashLength-common.AddressLength:], holder[:])
	return crypto.Keccak256Hash(preimage[:])
}

// OpeningValue returns what a holder's slot has before the load: about 400 million tokens, in 12 bytes that don't compress.
func OpeningValue(slot *common.Hash) (value common.Hash) {
	var noise rand.PCG
	noise.Seed(binary.BigEndian.Uint64(slot[:]), binary.BigEndian.Uint64(slot[8:]))
	binary.BigEndian.PutUint32(value[20:], 1<<24|uint32(noise.Uint64()>>40))
	binary.BigEndian.PutUint64(value[24:], noise.Uint64())
	return value
}

// Slot returns a slot's value before the load, for the oracle. It knows the holders that have been drawn so far.
func (h *Holders) Slot(address common.Address, slot common.Hash) common.Hash {
	if address != h.Token {
		return common.Hash{}
	}
	h.mu.RLock()
	defer h.mu.RUnlock()
	if _, isHolders := h.drawn[[16]byte(slot[:])]; !isHolders {
		return common.Hash{}
	}
	return OpeningValue(&slot)
}

func (h *Holders) noteDrawn(accounts []Account) {
	slots := make([]common.Hash, len(accounts))
	for i := range accounts {
		slots[i] = BalanceSlot(accounts[i].Address)
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	for i := range slots {
		h.drawn[[16]byte(slots[i][:])] = struct{}{}
	}
}

// holderDraws is the part of a Stream that draws its users from all the holders.
// A holder that is not among the plan's Accounts is a far sender. Far senders' indexes come after those of Stream.senders.
type holderDraws struct {
	number func() int // draws a holder
	coming []int      // senders that have been drawn, and not yet used
	// The accounts of the far senders in the last two batches. A transaction's users may be of both.
	latest, earlier map[int]*Account
	states          map[int]senderState // of the far senders that have sent
}

func (s *Stream) drawFromHolders() {
	p := s.plan
	s.user = s.nextHolder
	s.far = holderDraws{number: zipf(s.rand, p.Holders, flatUsers), states: map[int]senderState{}}
	if p.Even {
		s.far.number = func() int { return s.rand.IntN(p.Holders) }
	}
}

func (s *Stream) nextHolder() int {
	if len(s.far.coming) == 0 {
		s.drawHolders()
	}
	sender := s.far.coming[0]
	s.far.coming = s.far.coming[1:]
	return sender
}

func (s *Stream) drawHolders() {
	p, far := s.plan, &s.far
	var numbers []int // of the far senders
	for range holdersAtOnce {
		n := far.number()
		if n >= len(p.Accounts) {
			numbers = append(numbers, n)
			n += len(p.attackers)
		}
		far.coming = append(far.coming, n)
	}
	accounts := p.Held.Accounts(numbers)
	p.Held.noteDrawn(accounts)
	far.earlier, far.latest = far.latest, make(map[int]*Account, len(numbers))
	for i, n := range numbers {
		far.latest[n+len(p.attackers)] = &accounts[i]
	}
}
