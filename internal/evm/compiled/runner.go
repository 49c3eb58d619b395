package compiled

import (
	"bytes"
	"math"
	"sync/atomic"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/holiman/uint256"
)

// A World is the state that the interpreter runs on, with shortcuts that look up an account once, and convert no key.
type World interface {
	vm.StateDB
	// Account takes the address from the low bits of a word.
	Account(address *uint256.Int) Account
	// Warm, Load and Store add their account or slot to the access list.
	Warm(Account) (wasCold bool)
	// Load reads a slot into value, which may be key.
	Load(_ Account, key, value *uint256.Int) (wasCold bool)
	// Store writes a slot, and takes its price and refund from StorePrice.
	Store(_ Account, key, value *uint256.Int) (price uint64, wasCold bool)
	// Code's hash is valid until the next call.
	Code(Account) (code []byte, hash *common.Hash)
	// Precompile returns nil for any other account.
	Precompile(Account) vm.PrecompiledContract
	// Calls is told of each CALL, as the interpreter's Transfer is.
	Calls(from, to *uint256.Int)
	// Log copies its arguments.
	Log(from Account, topics []uint256.Int, data []byte)
}

// An Account is a World's number for an address, during one run.
type Account = int32

// A Call is the inputs of a transaction's outermost frame. Its gas is free, and it has no blobs.
type Call struct {
	From, To common.Address
	Value    uint256.Int
	Data     []byte
	// Gas includes IntrinsicGas. The run stops soon after it has used more than Budget.
	Gas, IntrinsicGas, Budget uint64
}

// A Creation is a CREATE, or a CREATE2 if it has a Salt, once the opcode has been paid for.
type Creation struct {
	Creator common.Address
	Value   uint256.Int
	Code    []byte
	Salt    *uint256.Int
	Gas     uint64
	Waiting uint64 // the gas that the running frames hold back
}

// An Interpreter runs a creation on the World: a constructor runs once, so compiling it would not pay.
// The address is zero if it fails, and the output is only that of a REVERT.
type Interpreter func(*Creation) (created common.Address, reverted []byte, gasLeft uint64)

// An Exit is how a run ended.
type Exit struct {
	Status               Status
	Output               []byte
	GasLeft              uint64
	ReadNumber, ReadTime bool
}

// A Status says why a run ended. Under the last two the World is left half changed.
type Status uint8

// The statuses. As panics, the last two end a run from within any frame.
const (
	Returned Status = iota
	Reverted
	OverBudget
	GaveUp
)

// A Runner runs calls one at a time.
type Runner struct {
	cache     *Cache
	world     World
	interpret Interpreter
	block     *vm.BlockContext
	chainID   uint64

	origin   common.Address
	gas      int64 // that the transaction has
	floor    int64 // the least that all frames together may have left
	work     int64 // of compiling, so far
	gasLeft  int64 // in all frames, when the last run ended
	exit     Exit
	frames   []*frame // by depth, kept for later runs
	running  *frame
	deepest  int // of the frames that the run has used
	links    []link
	compiler compiler
	hashes   hashes
	shapes   recentShapes
}

// A link is a way into a trace that becomes a fast one if the run is confirmed.
type link struct {
	from *atomic.Pointer[trace]
	to   *trace
}

const (
	// maxDepth leaves deeper calls, and Ethereum's limit on them, to the interpreter.
	maxDepth = 64
	// maxCreatingGas is far too little to reach that limit from a constructor, whose depth the interpreter counts from zero.
	maxCreatingGas = 1 << 30
	// maxKeptFrames and maxKeptBytes stop one huge run from pinning memory in every Runner.
	maxKeptFrames = 12
	maxKeptBytes  = 32 << 10
	// maxLinks bounds the list of a long loop. What is left out is checked again by the next run.
	maxLinks = 1 << 14
)

// NewRunner returns a Runner for calls on world, in whatever block says at the time.
func NewRunner(cache *Cache, world World, interpret Interpreter, block *vm.BlockContext, chainID uint64) *Runner {
	return &Runner{cache: cache, world: world, interpret: interpret, block: block, chainID: chainID}
}

// Run runs a call on a world that has been prepared for it. It lets the world's panics through.
func (r *Runner) Run(call *Call) (exit Exit) {
	if call.Gas > math.MaxInt64/2 {
		return Exit{Status: GaveUp}
	}
	clear(r.links)
	r.origin, r.gas, r.floor = call.From, int64(call.Gas), int64(call.Gas-min(call.Gas, call.Budget))
	r.work, r.exit, r.links = 0, Exit{}, r.links[:0]
	defer func() {
		r.gasLeft, r.running = r.running.waiting+r.running.gas, nil
		r.release()
		if p := recover(); p != nil {
			status, ours := p.(Status)
			if !ours {
				panic(p)
			}
			exit = Exit{Status: status}
		}
	}()
	f := r.frame(0)
	f.scope = scope{value: call.Value, input: call.Data, gas: int64(call.Gas - call.IntrinsicGas)}
	f.caller.SetBytes20(call.From[:])
	f.account = r.world.Account(f.self.SetBytes20(call.To[:]))
	r.running = f
	source, _ := r.sourceOf(f.account) // the outermost call pays nothing for that
	output, reverted := r.enter(f, f.account, source, !call.Value.IsZero())
	if r.exit.Output, r.exit.GasLeft = bytes.Clone(output), uint64(f.gas); reverted {
		r.exit.Status = Reverted
	}
	return r.exit
}

// GasLeft returns about how much gas the last run had when it ended, even by a panic of the world's.
func (r *Runner) GasLeft() uint64 { return uint64(max(r.gasLeft, 0)) }

// Unchecked reports whether the last run entered a trace by a way that no confirmed run has taken.
func (r *Runner) Unchecked() bool { return len(r.links) > 0 }

// Confirm says that the interpreter has given the same result as the last run.
func (r *Runner) Confirm() {
	for _, l := range r.links {
		l.from.Store(l.to)
	}
}

func (r *Runner) frame(depth int) *frame {
	if depth == maxDepth {
		panic(GaveUp)
	}
	if depth == len(r.frames) {
		r.frames = append(r.frames, &frame{depth: depth})
	}
	r.deepest = max(r.deepest, depth)
	return r.frames[depth]
}

func (r *Runner) release() {
	for i, f := range r.frames[:r.deepest+1] {
		if f.input, f.bytecode, f.shape = nil, nil, nil; i >= maxKeptFrames {
			r.frames[i] = nil
		}
		if cap(f.memory)+cap(f.returned) > maxKeptBytes {
			f.memory, f.returned = nil, nil
		}
	}
	r.frames, r.deepest = r.frames[:min(len(r.frames), maxKeptFrames)], 0
}

// mayCompile gives up unless the gas used so far has paid for the compiling done so far.
func (r *Runner) mayCompile(f *frame) {
	if r.work*gasPerWork > r.gas-f.waiting-f.gas {
		panic(GaveUp)
	}
}

func (r *Runner) shape(f *frame, hash *common.Hash) *shape {
	s := r.shapes.find(r.cache, hash)
	if s == nil {
		r.mayCompile(f)
		r.work += int64(len(f.bytecode) / bytesPerWork)
		if s = r.cache.add(*hash, f.bytecode); s == nil {
			panic(GaveUp)
		}
	}
	return s
}

// follow returns the trace behind an exit that has no fast link yet.
func (r *Runner) follow(f *frame, e *exit) *trace {
	t, grown := r.resolve(f, e)
	if grown > 0 {
		r.cache.Compiled.Add(1)
		r.cache.grow(grown)
	}
	if len(r.links) < maxLinks {
		r.links = append(r.links, link{e.link, t})
	}
	return t
}

func (r *Runner) resolve(f *frame, e *exit) (t *trace, grown int) {
	s := f.shape
	s.mu.Lock()
	defer s.mu.Unlock()
	if e.join != nil {
		e = e.join.shared
	}
	if e.trace == nil {
		if r.mayCompile(f); s.bytes > maxShapeBytes {
			panic(GaveUp)
		}
		e.trace, grown = r.compiler.compile(s, e.from), r.compiler.bytes
		s.bytes, r.work = s.bytes+grown, r.work+int64(r.compiler.work)
	}
	return e.trace, grown
}

// jump returns the trace at the target of t's computed jump.
func (r *Runner) jump(f *frame, t *trace, target *uint256.Int) *trace {
	if !target.IsUint64() || !f.shape.isJumpDest(target[0]) {
		panic(GaveUp)
	}
	found, _ := t.exits.computed.Load(target[0])
	if found == nil {
		if r.mayCompile(f); f.shape.size() > maxShapeBytes {
			panic(GaveUp)
		}
		e := &exit{link: new(atomic.Pointer[trace]), from: t.exits.sides[0].from}
		e.from.pc = int(target[0])
		found, _ = t.exits.computed.LoadOrStore(target[0], e)
	}
	e := found.(*exit)
	if next := e.link.Load(); next != nil {
		return next
	}
	return r.follow(f, e)
}
