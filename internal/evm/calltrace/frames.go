package calltrace

import (
	"errors"
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/tracing"
	"github.com/ethereum/go-ethereum/core/vm"
)

// A Frame is a call, a creation or a self-destruction.
type Frame struct {
	Number   int // among all the run's frames, in the order of their beginnings
	Depth    int
	Kind     vm.OpCode
	From, To common.Address // a creation has its address even if it fails
	Value    *big.Int       // nil for a STATICCALL. A DELEGATECALL has its caller's
	Gas      uint64         // without the transaction's intrinsic gas
	Input    []byte
	Path     []int // for it and each caller but the first, the index among its caller's frames

	// The rest is known only when it has ended.
	Children int
	GasUsed  uint64
	Output   []byte // nil if it has failed other than by a revert
	Err      error
	IsUndone bool // it or one of its callers has failed
}

// IsCreation reports whether the frame is one.
func (f *Frame) IsCreation() bool { return f.Kind == vm.CREATE || f.Kind == vm.CREATE2 }

// HasResult reports whether the frame has succeeded or reverted, and not halted.
func (f *Frame) HasResult() bool { return f.Err == nil || errors.Is(f.Err, vm.ErrExecutionReverted) }

// Pays reports whether the frame moves value, unless it fails.
func (f *Frame) Pays() bool { return f.Kind != vm.DELEGATECALL && f.Value != nil && f.Value.Sign() > 0 }

// JSONBytes is about the most that a format makes of the frame.
func (f *Frame) JSONBytes() int { return 650 + 4*len(f.Path) + 2*len(f.Input) + 2*len(f.Output) }

// A Selection says which of a run's frames to keep. Gas does not bound them all: each call may have the same megabyte as its input.
// A run is repeatable, so what does not fit is taken from another run, whose selection begins where this one has ended.
type Selection struct {
	// Hides names frames without children that the format does not have. They count neither in Path nor in Children. It may be nil.
	Hides func(*Frame) bool
	// Wants is asked when a frame begins, and again after the run if it said yes. It sees no Input the first time. Nil wants all.
	Wants       func(*Frame) bool
	First       int // the least Number
	JSONBytes   int // the most for all frames. One that is alone may have more
	WithoutData bool
}

// A Collector keeps the selected frames of one run, and never holds more than those and the open ones.
type Collector struct {
	selection Selection
	kept      []*Frame // by Number. They are all the wanted ones from selection.First up to next
	bytes     int      // of kept
	next      int      // zero until a frame has not fitted
	begun     int
	open      []*Frame
	path      []int
}

// Collect returns a collector, and the hooks for its run.
func Collect(selection Selection) (*Collector, *tracing.Hooks) {
	c := &Collector{selection: selection}
	return c, &tracing.Hooks{OnEnter: c.enter, OnExit: c.exit}
}

// Frames is for after the run. next is the Number at which another run must go on, or zero if these are the last.
func (c *Collector) Frames() (_ []*Frame, next int) {
	return slices.DeleteFunc(c.kept, func(f *Frame) bool { return !c.wants(f) }), c.next
}

func (c *Collector) wants(f *Frame) bool { return c.selection.Wants == nil || c.selection.Wants(f) }

func (c *Collector) enter(depth int, kind byte, from, to common.Address, input []byte, gas uint64, value *big.Int) {
	f := &Frame{Number: c.begun, Depth: depth, Kind: vm.OpCode(kind), From: from, To: to, Value: value, Gas: gas}
	c.begun++
	c.open = append(c.open, f)
	if c.selection.Hides != nil && c.selection.Hides(f) {
		return
	}
	if depth > 0 {
		caller := c.open[depth-1]
		c.path = append(c.path[:depth-1], caller.Children)
		caller.Children++
	}
	if f.Number < c.selection.First || c.next != 0 || !c.wants(f) {
		return
	}
	if !c.selection.WithoutData {
		f.Input, f.Path = slices.Clone(input), slices.Clone(c.path)
	}
	c.kept = append(c.kept, f)
	c.grow(f.JSONBytes())
}

func (c *Collector) exit(depth int, output []byte, gasUsed uint64, err error, _ bool) {
	f := c.open[depth]
	c.open, f.GasUsed, f.Err = c.open[:depth], gasUsed, err
	i, isKept := slices.BinarySearchFunc(c.kept, f.Number, func(kept *Frame, number int) int { return kept.Number - number })
	if err != nil {
		for _, within := range c.kept[i:] {
			within.IsUndone = true
		}
	}
	if isKept && f.HasResult() && !c.selection.WithoutData {
		f.Output = slices.Clone(output)
		c.grow(2 * len(output))
	}
}

// grow leaves the last frames to the next run, until the others fit.
func (c *Collector) grow(bytes int) {
	for c.bytes += bytes; c.bytes > c.selection.JSONBytes && len(c.kept) > 1; {
		last := c.kept[len(c.kept)-1]
		c.kept, c.bytes, c.next = slices.Delete(c.kept, len(c.kept)-1, len(c.kept)), c.bytes-last.JSONBytes(), last.Number
	}
}
