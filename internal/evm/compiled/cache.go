package compiled

import (
	"errors"
	"hash/maphash"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/tracing"
	"github.com/holiman/uint256"
)

const selectorBytes = 4

// A Key is all that a program takes for granted without a guard.
type Key struct {
	shape     uint256.Int
	chainID   uint64
	selector  [selectorBytes]byte
	dataBytes uint32
}

// KeyOf returns the key of a call to a contract with the given code.
func KeyOf(chainID uint64, code *Code, data []byte) Key {
	key := Key{shape: code.shape, chainID: chainID, dataBytes: uint32(len(data))}
	copy(key.selector[:], data)
	return key
}

// A Policy says how much effort goes into recording and checking. It changes no result.
type Policy struct {
	RecordAfter int32  // misses of a key
	RetryAfter  int32  // more misses, if a recording came to nothing
	GasPerWork  int64  // how much gas the interpreter must run to earn a unit of recording; 0 makes it free
	CheckFirst  uint64 // uses of each path
	CheckEvery  uint64 // uses after that; 0 is never
}

// Careful is the policy of a node.
var Careful = Policy{RecordAfter: 8, RetryAfter: 128, GasPerWork: 1024, CheckFirst: 16, CheckEvery: 256}

const (
	maxCacheBytes  = 32 << 20
	maxPathsPerKey = 1024
	maxCredit      = 1 << 20 // units of work, which a process also starts with
	leastWork      = 500     // what a recording costs before its first opcode
)

// A Cache holds programs for any number of Runners.
type Cache struct {
	// Hits and Misses count the calls that a program did and did not finish.
	Hits, Misses, Recorded, Checked, Faults atomic.Uint64

	policy Policy
	off    atomic.Bool
	debt   atomic.Int64 // work recorded and not yet earned
	// misses counts by hash, so that calls to ever new keys take no memory.
	misses [4096]atomic.Int32
	seed   maphash.Seed
	codes  codes

	mu    sync.RWMutex
	trees map[Key]*tree
	bytes int
}

type tree struct {
	root         *Program
	paths, bytes int
}

// NewCache returns an empty cache.
func NewCache(policy Policy) *Cache {
	return &Cache{policy: policy, seed: maphash.MakeSeed(), trees: map[Key]*tree{}}
}

// On reports whether programs may be used.
func (c *Cache) On() bool { return !c.off.Load() }

// TurnOff leaves all later runs to the interpreter.
func (c *Cache) TurnOff() { c.off.Store(true) }

// Fault reports a bug in this package, after which nothing in it is trusted.
func (c *Cache) Fault(key Key, err error) {
	c.TurnOff()
	c.Faults.Add(1)
	slog.Error("straight-line programs are at fault, and are now off", "error", err,
		"shape", key.shape.Hex(), "selector", common.Bytes2Hex(key.selector[:]), "calldata_bytes", key.dataBytes)
}

// Code takes bytecode apart, unless it belies its hash: then it returns nil.
func (c *Cache) Code(hash common.Hash, bytecode []byte) *Code { return c.codes.get(hash, bytecode) }

// Find returns nil if there is no program.
func (c *Cache) Find(key Key) *Program {
	c.mu.RLock()
	defer c.mu.RUnlock()
	if t := c.trees[key]; t != nil {
		return t.root
	}
	return nil
}

// Hit counts a run that a program finished, and reports whether to check it against the interpreter.
func (c *Cache) Hit(exit Exit) (check bool) {
	c.Hits.Add(1)
	if check = exit.Uses <= c.policy.CheckFirst || c.policy.CheckEvery > 0 && exit.Uses%c.policy.CheckEvery == 0; check {
		c.Checked.Add(1)
	}
	return check
}

// Miss counts a run that was left to the interpreter, and reports whether to record it.
func (c *Cache) Miss(key Key, gasUsed uint64) (record bool) {
	c.Misses.Add(1)
	if c.policy.GasPerWork > 0 && c.debt.Load() > 0 && c.debt.Add(-int64(gasUsed)/c.policy.GasPerWork) > maxCredit {
		return false
	}
	misses := c.missesOf(key)
	n := misses.Add(1)
	return n >= c.policy.RecordAfter && misses.CompareAndSwap(n, 0)
}

func (c *Cache) missesOf(key Key) *atomic.Int32 {
	return &c.misses[maphash.Comparable(c.seed, key)%uint64(len(c.misses))]
}

// Record adds the path of a call, if it can be recorded. trace must run the call
// on world with the given hooks, let their panics through, and report whether the run ended.
func (c *Cache) Record(key Key, call *Call, world World, trace func(*tracing.Hooks) bool) {
	path, work, err := record(call, world, trace)
	c.debt.Add(int64(leastWork + work))
	if err != nil && !errors.As(err, new(unrecordable)) {
		c.Fault(key, err)
	} else if err != nil || !c.add(key, path) {
		c.missesOf(key).Store(-c.policy.RetryAfter)
	}
}

func (c *Cache) add(key Key, path []instruction) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	var added *Program
	t := c.trees[key]
	if t != nil {
		if added = t.root.graft(path); added == nil {
			return false
		}
	}
	if t == nil || t.paths == maxPathsPerKey { // starting afresh makes room for the paths of today
		c.drop(key)
		added = newProgram(0, path)
		t = &tree{root: added}
		c.trees[key] = t
	}
	bytes := added.bytes()
	t.paths, t.bytes, c.bytes = t.paths+1, t.bytes+bytes, c.bytes+bytes
	c.Recorded.Add(1)
	for victim := range c.trees { // in random order
		if c.bytes <= maxCacheBytes {
			break
		}
		c.drop(victim)
	}
	return true
}

func (c *Cache) drop(key Key) {
	if t := c.trees[key]; t != nil {
		c.bytes -= t.bytes
		delete(c.trees, key)
	}
}
