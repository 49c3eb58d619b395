package evm

import (
	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"weft.dev/weft/internal/evm/compiled"
	"weft.dev/weft/internal/model/entry"
)

// A Recording repeats a run, in the same block, on other values of some keys, by doing again only what depends on them.
// So a chain of runs on one hot key can do most of its work side by side. A Recording never changes.
type Recording struct {
	slice *compiled.Slice
	// Of the keys that may vary, the run has used some behind the recorder's back, and so these are pinned to their first values.
	// Others it has overwritten with last values that depend on nothing.
	pinned, overwritten []accessValue
}

type accessValue struct {
	access int
	value  common.Hash
}

// Record runs msg, which needs a Budget, and records what depends on the keys that vary. It returns nothing if the
// run does not end by STOP, RETURN or REVERT, if it needs the interpreter or crashes the EVM, or if too much depends on those keys.
func (m *Machine) Record(env Env, msg *Message, state State, varies func(*entry.Key) bool) (*Recording, *Result) {
	c := cells{world: &m.world, varies: varies}
	result := m.runSafely(env, msg, state, &c)
	if result == nil || result.Crashed() || !m.traces.On() {
		return nil, nil
	}
	inSlice := make([]struct{ isInput, isOutput bool }, len(result.Accesses))
	for _, cell := range c.slice.Inputs() {
		inSlice[accessOf(cell)].isInput = true
	}
	for cell := range c.slice.Outputs {
		inSlice[accessOf(cell)].isOutput = true
	}
	rec := &Recording{slice: c.slice}
	for i, use := range inSlice {
		switch access := &result.Accesses[i]; {
		case use.isInput && !use.isOutput:
			rec.overwritten = append(rec.overwritten, accessValue{i, access.After})
		case !use.isInput && varies(&access.Key):
			rec.pinned = append(rec.pinned, accessValue{i, access.Before})
		}
	}
	return rec, result
}

// Replay reads the first value of each key that may vary, and writes the last value of each that may then differ. Both go by their numbers
// among the recorded run's accesses. It reports whether a whole run would have the recorded result, but for those values, its Output, and its
// logs' topics and data. It does not if the run would take another branch, use another key or cost other gas, and what it has written then means nothing.
// Nor does it after a panic: the whole run is made then, and reports that if it crashes too.
func (m *Machine) Replay(rec *Recording, read func(access int) *common.Hash, write func(access int, after common.Hash)) (holds bool) {
	defer func() { holds = recover() == nil && holds }()
	for _, p := range rec.pinned {
		if *read(p.access) != p.value {
			return false
		}
	}
	for _, o := range rec.overwritten {
		write(o.access, o.value)
	}
	return m.traces.On() && m.runner.Replay(rec.slice,
		func(cell compiled.Cell, word *uint256.Int) { word.SetBytes32(read(accessOf(cell))[:]) },
		func(cell compiled.Cell, word *uint256.Int) { write(accessOf(cell), word.Bytes32()) })
}

// cells shows a world to a recording run. Accesses have the even numbers, and transient slots the odd.
type cells struct {
	world  *world
	varies func(*entry.Key) bool
	slice  *compiled.Slice // what the run recorded
}

func accessOf(cell compiled.Cell) int { return int(cell / 2) }
func cellOf(r ref) compiled.Cell      { return compiled.Cell(2 * (r - 1)) }

func (c *cells) Slot(a compiled.Account, key *uint256.Int) compiled.Cell {
	i := c.world.findSlotOf(a, key)
	c.world.fetchSlot(i)
	return cellOf(c.world.slots[i].value)
}

func (c *cells) Transient(a compiled.Account, key *uint256.Int) compiled.Cell {
	return compiled.Cell(2*c.world.findSlotOf(a, key) + 1)
}

func (c *cells) Balance(a common.Address) compiled.Cell {
	row := c.world.account(a)
	c.world.fetch(&row.balance, a, entry.Balance)
	return cellOf(row.balance)
}

func (c *cells) Values(cell compiled.Cell) (original, current uint256.Int) {
	access := &c.world.accesses[accessOf(cell)]
	original.SetBytes32(access.Before[:])
	current.SetBytes32(access.After[:])
	return original, current
}

func (c *cells) Varies(cell compiled.Cell) bool {
	return c.varies(&c.world.accesses[accessOf(cell)].Key)
}
