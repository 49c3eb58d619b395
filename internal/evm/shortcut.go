package evm

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/tracing"
	"github.com/ethereum/go-ethereum/params"

	"weft.dev/weft/internal/evm/compiled"
	"weft.dev/weft/internal/model/entry"
)

// Programs holds the straight-line programs of all the Machines in this process.
var Programs = compiled.NewCache(compiled.Careful)

// Run runs msg on state: by a straight-line program if there is one for the path that
// it takes, and otherwise on the interpreter. Neither the Result nor the
// questions that state is asked depend on which.
func (m *Machine) Run(env Env, msg *Message, state State) *Result {
	if env.Budget > 0 || !m.programs.On() || !m.shortcut.prepare(env, msg) {
		return m.Trace(env, msg, state, nil)
	}
	s, answers := &m.shortcut, &m.answers
	answers.reset(state)
	quick, check := m.runProgram(msg)
	if quick != nil && !check {
		return quick
	}

	answers.rewind()
	result := m.Trace(env, msg, answers, nil)
	switch {
	case !answers.repeated():
		m.programs.Fault(s.key, errors.New("a program asked for state that the interpreter did not"))
	case quick != nil:
		if !quick.equal(result) {
			m.programs.Fault(s.key, fmt.Errorf("a program's result differs from the interpreter's, for sender %v and nonce %d", msg.From, msg.Nonce))
		}
	case result.Aborted || result.Err != nil && result.Err != ErrExecutionReverted: // no program ends so
	case m.programs.Miss(s.key, result.PeakGas):
		if m.programs == Programs && recorders.Load() > 0 {
			recordLater(recording{m.chainID, env, *msg, slices.Clone(answers.given)})
		} else {
			m.record(env, msg)
		}
	}
	return result
}

// record repeats the run whose answers the machine holds. It is a run of its own,
// so that it can't touch the result and can stop at any point.
func (m *Machine) record(env Env, msg *Message) {
	s, answers := &m.shortcut, &m.answers
	answers.rewind()
	answers.state = nil
	m.programs.Record(s.key, &s.call, &m.world, func(hooks *tracing.Hooks) bool { return !m.Trace(env, msg, answers, hooks).Aborted })
}

// A recording is a finished run, to be repeated by the recorder.
type recording struct {
	chainID uint64
	env     Env
	msg     Message
	given   []answer
}

var (
	recordings = make(chan recording, 4)
	recorders  atomic.Int32
)

// Record records paths for Programs until done closes. Without it each Machine
// records its own, in line: a millisecond a path, which on a busy pool's chain is
// dozens of swaps, and a cold start has hundreds of paths.
func Record(done <-chan struct{}) {
	recorders.Add(1)
	defer recorders.Add(-1)
	var m *Machine
	for {
		select {
		case <-done:
			return
		case r := <-recordings:
			if m == nil || m.chainID != r.chainID {
				m = NewMachine(r.chainID)
			}
			m.answers = answers{given: r.given}
			// A path is usually missed several times before its recording is done.
			if m.shortcut.prepare(r.env, &r.msg) {
				if known, _ := m.runProgram(&r.msg); known == nil {
					m.record(r.env, &r.msg)
				}
			}
		}
	}
}

// recordLater drops the recording if the recorder is busy: a path that matters comes again.
func recordLater(r recording) {
	r.msg.Data = slices.Clone(r.msg.Data)
	select {
	case recordings <- r:
	default:
	}
}

func (r *Result) equal(other *Result) bool {
	return r.Aborted == other.Aborted && r.Err == other.Err && r.GasUsed == other.GasUsed && r.PeakGas == other.PeakGas &&
		bytes.Equal(r.Output, other.Output) && slices.Equal(r.Accesses, other.Accesses) && slices.EqualFunc(r.Code, other.Code, bytes.Equal) &&
		slices.EqualFunc(r.Logs, other.Logs, func(a, b entry.Log) bool {
			return a.Address == b.Address && slices.Equal(a.Topics, b.Topics) && bytes.Equal(a.Data, b.Data)
		})
}

// A shortcut is a Machine's means to run a message by a program.
type shortcut struct {
	runner   compiled.Runner
	call     compiled.Call
	key      compiled.Key
	floorGas uint64
}

// prepare reports whether msg is a call that go-ethereum would start.
func (s *shortcut) prepare(env Env, msg *Message) bool {
	if msg.To == nil || msg.Gas > MaxTxGas && !msg.Call {
		return false
	}
	intrinsic, err := core.IntrinsicGas(msg.Data, msg.AccessList, nil, msg.From, msg.To, &msg.Value, osaka)
	if err != nil {
		return false
	}
	s.call = compiled.Call{From: msg.From, To: *msg.To, Value: msg.Value, Data: msg.Data, Gas: msg.Gas - intrinsic, Block: env.Block, Time: env.Time}
	s.floorGas, err = core.FloorDataGas(osaka, msg.From, msg.To, &msg.Value, msg.Data, msg.AccessList)
	return err == nil && msg.Gas >= max(intrinsic, s.floorGas)
}

// runProgram does what apply and core.ApplyMessage would. It returns nil to leave the run to them.
func (m *Machine) runProgram(msg *Message) (result *Result, check bool) {
	s, w := &m.shortcut, &m.world
	defer func() {
		// An abort too is left to the interpreter, which meets the same refusal.
		if r := recover(); r != nil && r != (abort{}) {
			if m.answers.asking {
				panic(r) // it is the caller's own, and no program's fault
			}
			m.programs.Fault(s.key, fmt.Errorf("running a program: %v", r))
		}
	}()
	s.key = compiled.Key{}
	w.reset(msg, &m.answers, nil)
	if !w.admit(msg) {
		return nil, false
	}
	w.Prepare(osaka, msg.From, common.Address{}, msg.To, nil, msg.AccessList)
	code := w.CodeAt(*msg.To)
	if code == nil {
		return nil, false
	}
	s.key = compiled.KeyOf(m.chainID, code, msg.Data)
	program := m.programs.Find(s.key)
	if program == nil || isPrecompile(*msg.To) {
		return nil, false
	}
	exit, ok := s.runner.Run(program, &s.call, w)
	if !ok {
		return nil, false
	}
	peak := msg.Gas - exit.GasLeft
	used := peak - min(w.refund, peak/params.RefundQuotientEIP3529)
	result = &Result{GasUsed: max(used, s.floorGas), PeakGas: max(peak, s.floorGas), Output: exit.Output, ReadNumber: true, ReadTime: true}
	if exit.Reverted {
		result.Err = ErrExecutionReverted
	}
	w.finish(result)
	return result, m.programs.Hit(exit)
}

// answers is a State that lets a message be run again without asking the real one twice.
type answers struct {
	state State // nil refuses anything new
	given []answer
	next  int // in given
	// strayed means that a run did not begin with the questions of the one before.
	strayed bool
	asking  bool // state has been called, and has not returned
}

type answer struct {
	question
	value common.Hash
	code  []byte
	ok    bool
}

type question struct {
	key    entry.Key // for code, its address and hash
	isCode bool
}

func (a *answers) reset(state State) { *a = answers{state: state, given: emptied(a.given)} }
func (a *answers) rewind()           { a.next = 0 }
func (a *answers) repeated() bool    { return !a.strayed && a.next == len(a.given) }

func (a *answers) Get(key entry.Key) (common.Hash, bool) {
	given := a.ask(question{key: key})
	return given.value, given.ok
}

func (a *answers) Code(address common.Address, hash common.Hash) ([]byte, bool) {
	given := a.ask(question{entry.Key{Address: address, Slot: hash}, true})
	return given.code, given.ok
}

func (a *answers) ask(q question) *answer {
	if a.next < len(a.given) {
		if a.given[a.next].question == q {
			a.next++
			return &a.given[a.next-1]
		}
		a.strayed = true
		for i := range a.given {
			if a.given[i].question == q {
				return &a.given[i]
			}
		}
	}
	fresh := answer{question: q}
	a.asking = true
	if a.state != nil && q.isCode {
		fresh.code, fresh.ok = a.state.Code(q.key.Address, q.key.Slot)
	} else if a.state != nil {
		fresh.value, fresh.ok = a.state.Get(q.key)
	}
	if a.asking = false; !a.strayed {
		a.next++
	}
	a.given = append(a.given, fresh)
	return &a.given[len(a.given)-1]
}
