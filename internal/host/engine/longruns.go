package engine

import (
	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/evm/execute"
	"weft.dev/weft/internal/host/schedule"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/platform/workers"
)

const (
	// A run that passes lightGas is stopped, and starts again as a long one.
	lightGas       = 2_000_000
	longRunsAtOnce = 2
)

// longRuns has an element for each long run in progress. Go shares cores among goroutines 10 ms at
// a time, so if there could be any number of those, every other entry would wait for them all.
type longRuns chan struct{}

// run returns nil if the library gave up, or the EVM crashed.
func (l longRuns) run(x *execute.Executor, t *schedule.Task, reader *codeReader) *entry.Outcome {
	msg, library, running := t.Data.(*evm.Message), reader.code, &reader.engine.stalls.running
	running.Add(1)
	defer running.Add(-1)
	if !heavy(t) {
		return x.Run(&t.Work, msg, library)
	}
	workers.Spare()
	defer workers.EndSpare()
	if outcome, overBudget := x.RunWithin(lightGas, &t.Work, msg, library); !overBudget {
		return outcome
	}
	running.Add(-1)
	l <- struct{}{}
	running.Add(1)
	defer func() { <-l }()
	reader.leaveTurns()
	return x.Run(&t.Work, msg, library)
}

// heavy reports whether a task has the gas for a long run.
func heavy(t *schedule.Task) bool {
	msg := t.Data.(*evm.Message)
	return msg != nil && msg.Gas > lightGas && (t.Entry.GasClaim == 0 || t.Entry.GasClaim > lightGas)
}
