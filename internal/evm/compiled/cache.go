package compiled

import (
	"cmp"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/internal/model/entry"
)

// The bounds on memory.
const (
	// maxGenerationBytes is half of the cache. The largest contracts in use take about 1 MB each.
	maxGenerationBytes = 48 << 20
	// maxVersionedBytes stops recursion and the like from making versions of the same code for ever.
	maxVersionedBytes = 4 << 20
	// maxShapeBytes leaves the rest of a contract to the interpreter.
	maxShapeBytes = 8 << 20
)

// Estimates of memory.
const (
	shapeBytes       = 512
	hashBytes        = 96
	traceBytes       = 256
	joinBytes        = 96
	constantBytes    = 160 // so many that a shape's constants all have an operand
	instructionBytes = 16
	valueBytes       = 8
)

// Compiling is work that gas must pay for. Its unit is the time that one opcode takes to compile.
const (
	// gasPerWork is how much gas a run must have used for each unit. One that would need more gives
	// up, and the next goes further. It makes compiling no slower than the slowest opcodes are.
	gasPerWork = 4

	traceWork    = 12
	joinWork     = 4
	constantWork = 4
	wordsPerWork = 8  // of the stack, to copy or scan
	bytesPerWork = 16 // of bytecode, to hash and take apart
)

// A Cache holds compiled traces for any number of Runners.
type Cache struct {
	// Hits and Misses count the calls that returned or reverted, as traces and on the interpreter.
	Hits, Misses atomic.Uint64
	// Compiled counts traces, Checked the runs that the interpreter has repeated, and Faults those that differed.
	Compiled, Checked, Faults atomic.Uint64

	_           [64]byte // every run writes the line above, and reads the line below
	off         atomic.Bool
	generations atomic.Uint64 // that have been dropped

	// Code that is used moves from the old generation to the young. When that is full the old is dropped,
	// so a flood of new contracts can't push out those in use.
	mu         sync.RWMutex
	young, old generation
	youngBytes atomic.Int64
}

type generation struct {
	byHash map[common.Hash]*shape
	byCode map[string]*shape
}

func newGeneration() generation { return generation{map[common.Hash]*shape{}, map[string]*shape{}} }

// NewCache returns an empty cache.
func NewCache() *Cache { return &Cache{young: newGeneration()} }

// On reports whether traces may be used.
func (c *Cache) On() bool { return !c.off.Load() }

// TurnOff leaves all later runs to the interpreter.
func (c *Cache) TurnOff() { c.off.Store(true) }

// Fault reports a bug in this package, after which nothing in it is trusted.
func (c *Cache) Fault(err error) {
	c.TurnOff()
	c.Faults.Add(1)
	slog.Error("compiled traces are at fault, and are now off", "error", err)
}

// find returns nil if the code has yet to be added.
func (c *Cache) find(hash common.Hash) *shape {
	c.mu.RLock()
	young, old := c.young.byHash[hash], (*shape)(nil)
	if young == nil {
		old = c.old.byHash[hash]
	}
	c.mu.RUnlock()
	if old != nil {
		return c.keep(hash, old)
	}
	return young
}

// recentShapes spares a Runner the cache's lock, whose line would pass from core to core at every call.
// It holds only shapes of the young generation, so the cache still learns which code is in use.
type recentShapes struct {
	generation uint64
	entries    [64]struct {
		hash  common.Hash
		shape *shape
	}
}

func (r *recentShapes) find(c *Cache, hash *common.Hash) *shape {
	if now := c.generations.Load(); now != r.generation {
		*r = recentShapes{generation: now}
	}
	e := &r.entries[int(hash[0])%len(r.entries)]
	if e.shape == nil || !entry.SameHash(&e.hash, hash) {
		e.hash, e.shape = *hash, c.find(*hash)
	}
	return e.shape
}

// add returns nil for bytecode that belies its hash. Traces are shared,
// so one run's World must not be trusted about what a hash stands for.
func (c *Cache) add(hash common.Hash, bytecode []byte) *shape {
	if crypto.Keccak256Hash(bytecode) != hash {
		return nil
	}
	return c.keep(hash, newShape(bytecode))
}

// keep files a shape in the young generation, or an equal one that the cache already has, and returns it.
func (c *Cache) keep(hash common.Hash, s *shape) *shape {
	c.mu.Lock()
	bytes := hashBytes
	if young := c.young.byCode[s.code]; young != nil {
		s = young
	} else {
		s = cmp.Or(c.old.byCode[s.code], s)
		c.young.byCode[s.code] = s
		bytes += s.size()
	}
	c.young.byHash[hash] = s
	c.mu.Unlock()
	c.grow(bytes)
	return s
}

func (c *Cache) grow(bytes int) {
	if n := c.youngBytes.Add(int64(bytes)); n > maxGenerationBytes && c.youngBytes.CompareAndSwap(n, 0) {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.young, c.old = newGeneration(), c.young
		c.generations.Add(1)
	}
}
