package finish

import (
	"slices"
	"time"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/evm/execute"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/step"
)

const (
	// askEvery spaces the questions about other nodes' settlements.
	askEvery = time.Millisecond
	// runsPerCore is how many runs are handed over together, since waking a core takes as long as one.
	runsPerCore = 16

	// previousAttempt is the claim of an input that is the verdict of the sender's previous attempt.
	previousAttempt = -1
)

// A resolver finds the real inputs of a finisher's ordered attempts.
type resolver struct {
	byPosition map[entry.Position]*result
	results    step.FIFO[*result] // the same, roughly in order of position
	resolved   step.FIFO[*Attempt]
	runs       []*Run // to hand over
	questions  []question
	askedAt    time.Duration
}

// ordered is the part of an attempt that has a position.
type ordered struct {
	entry    *entry.Entry // with its writers stamped
	result   *result
	placedAt time.Duration

	work    entry.Work // has each real input that has been found, and else the predicted one
	open    int        // inputs that have not been found
	run     *Run       // on work as it was when the attempt was placed
	running bool
	byHosts bool // hosts have been asked, and nothing else matters any more
}

// A result is what later entries need of one of this finisher's. It outlives the attempt.
type result struct {
	position entry.Position
	verdict  entry.Verdict // 0 until it is final
	outputs  []entry.Change
	waiting  []input // until then
}

// An input is one that an attempt takes from an earlier entry.
type input struct {
	attempt *Attempt
	claim   int
}

// A question is about an input from another node's entry.
type question struct {
	input
	source protocol.Source
}

// A Run is an ordered entry with its inputs.
type Run struct {
	// Outcome is nil until it has been run, and if its code was not at hand.
	Outcome *entry.Outcome

	attempt *Attempt
	work    entry.Work
	library execute.Library
}

// Run may be called on any goroutine.
func (r *Run) Run(x *execute.Executor) { r.Outcome = x.Run(&r.work, &r.attempt.Tx.Message, r.library) }

// Follow waits for the outcome of an attempt that this finisher did not get placed.
func (f *Finisher) Follow(tx *evm.Tx, place *entry.Place, owner any) {
	a := &Attempt{Tx: tx, Owner: owner}
	a.entry, a.result = &entry.Entry{Place: *place}, new(result)
	f.askHosts(a)
}

// place takes an attempt's position, and the writer of each of its inputs.
func (f *Finisher) place(a *Attempt, admission *protocol.Admission) {
	e := &entry.Entry{Place: admission.Place, Attempt: entry.Attempt{Claims: a.Claims, GasClaim: a.GasClaim}, Previous: admission.Previous}
	a.entry, a.result, a.placedAt = e, &result{position: e.Position}, f.clock.Now()
	a.work = entry.Work{Entry: e, Inputs: slices.Clone(a.Inputs)}
	f.byPosition[e.Position] = a.result
	f.results.Push(a.result)

	byHosts := a.ByHosts
	for i := range e.Claims {
		c := &e.Claims[i]
		if admission.Writers != nil {
			c.Writer = admission.Writers[i]
		}
		if c.Writer == 0 {
			a.work.Inputs[i] = c.Value
		} else if c.Kind == entry.Code { // no settlement has that
			byHosts = true
		}
	}
	if byHosts {
		f.askHosts(a)
		return
	}

	asked := len(f.questions)
	a.running = true // so that nothing is concluded before all its inputs are counted
	for i := range e.Claims {
		if c := &e.Claims[i]; c.Writer != 0 {
			f.seek(input{a, i}, protocol.Source{Position: c.Writer, Key: c.Key})
		}
	}
	if e.Previous != 0 {
		f.seek(input{a, previousAttempt}, protocol.Source{Position: e.Previous, Key: protocol.SenderKey(a.Tx.From)})
	}
	if len(f.questions) > asked {
		f.Counts.Looked++
	}
	a.run = f.newRun(a)
	f.runs = append(f.runs, a.run)
}

func (f *Finisher) newRun(a *Attempt) *Run {
	f.Counts.Runs++
	r := &Run{attempt: a, work: a.work, library: f.config.Codes.Get}
	if a.open > 0 {
		r.work.Inputs = slices.Clone(a.work.Inputs)
	}
	return r
}

func (f *Finisher) seek(in input, source protocol.Source) {
	in.attempt.open++
	switch writer := f.byPosition[source.Position]; {
	case writer == nil:
		f.questions = append(f.questions, question{in, source})
	case writer.verdict == 0:
		writer.waiting = append(writer.waiting, in)
	default:
		f.takeFrom(writer, in)
	}
}

// takeFrom gives an attempt an input from a final result.
func (f *Finisher) takeFrom(writer *result, in input) {
	if in.claim == previousAttempt {
		f.take(in, protocol.Output{Verdict: writer.verdict})
		return
	}
	key := &in.attempt.Claims[in.claim].Key
	for i := range writer.outputs {
		if output := &writer.outputs[i]; output.Key == *key {
			f.take(in, protocol.Output{Verdict: writer.verdict, Value: output.After})
			return
		}
	}
	f.askHosts(in.attempt) // an outcome from a host's disk has no outputs
}

func (f *Finisher) take(in input, output protocol.Output) {
	a := in.attempt
	if a.byHosts {
		return
	}
	if in.claim == previousAttempt {
		a.work.Doomed = output.Verdict == entry.Void
	} else {
		a.work.Inputs[in.claim] = output.Value
	}
	a.open--
	if a.open == 0 && !a.running {
		f.resolved.Push(a)
	}
}

func (f *Finisher) flushRuns() {
	for runs := range slices.Chunk(f.runs, runsPerCore) {
		f.world.Execute(runs, func() {
			for _, r := range runs {
				r.attempt.running = false
				if r.attempt.open == 0 {
					f.resolved.Push(r.attempt)
				}
			}
			f.concludeResolved()
		})
	}
	f.runs = nil
}

// concludeResolved ends the attempts that have all their inputs and have been run, and those that this resolves in turn.
func (f *Finisher) concludeResolved() {
	for f.resolved.Len() > 0 {
		a := f.resolved.Pop()
		if a.byHosts {
			continue
		}
		r := a.run
		if r.work.Doomed != a.work.Doomed || !slices.Equal(r.work.Inputs, a.work.Inputs) {
			// The next link of the chain is probably wrong too, so another core would cost two wake-ups for each.
			r = f.newRun(a)
			r.Run(f.executor)
			f.Counts.Repairs++
			if r.Outcome != nil {
				f.Counts.InlineGas += r.Outcome.GasUsed
			}
		}
		if r.Outcome == nil {
			f.askHosts(a)
		} else {
			a.result.outputs = r.Outcome.Changes
			f.conclude(a, r.Outcome)
		}
	}
}

// conclude takes an attempt's final outcome.
func (f *Finisher) conclude(a *Attempt, o *entry.Outcome) {
	if o.Verdict == entry.Void && !a.work.Doomed {
		for i, value := range entry.Unpack(o.Inputs, len(a.Claims)) {
			if c := &a.Claims[i]; value != a.Inputs[i] && f.byPosition[c.Writer] == nil {
				f.blame(c.Key)
			}
		}
	}
	f.settle(o.Settlement(a.Tx.From, a.Tx.Nonce))
	f.events = append(f.events, Event{Kind: Ended, Attempt: a, Place: &a.entry.Place, Outcome: o})
	r := a.result
	waiting := r.waiting
	r.verdict, r.waiting, a.run = o.Verdict, nil, nil
	for _, in := range waiting {
		f.takeFrom(r, in)
	}
}

// askHosts gives up on running an attempt here. Hosts need nobody's settlement, and do without a group that is down.
func (f *Finisher) askHosts(a *Attempt) {
	if a.byHosts {
		return
	}
	a.byHosts = true
	f.Counts.FromHosts++
	f.world.Outcome(&a.entry.Place, func(o *entry.Outcome, err error) {
		if err != nil {
			f.abandon(a, err)
			return
		}
		for i, value := range entry.Unpack(o.Outputs, len(a.Claims)) {
			a.result.outputs = append(a.result.outputs, entry.Change{Key: a.Claims[i].Key, After: value})
		}
		f.conclude(a, o)
		f.concludeResolved()
	})
}

// abandon ends an attempt whose outcome is not to be had.
func (f *Finisher) abandon(a *Attempt, err error) {
	f.events = append(f.events, Event{Kind: Ended, Attempt: a, Place: &a.entry.Place, Err: err})
	delete(f.byPosition, a.result.position)
	for _, in := range a.result.waiting {
		f.askHosts(in.attempt)
	}
	a.result.waiting = nil
}

// flushQuestions asks the leader for what other nodes' entries have written, again and again until they are settled.
func (f *Finisher) flushQuestions() time.Duration {
	if len(f.questions) == 0 {
		return step.Never
	}
	if due := f.askedAt + askEvery; due > f.clock.Now() {
		return due
	}
	for asked := range slices.Chunk(f.questions, entry.MaxClaims) {
		request := &protocol.OutputsRequest{Sources: make([]protocol.Source, len(asked))}
		for i := range asked {
			request.Sources[i] = asked[i].source
		}
		f.world.Outputs(request, func(reply *protocol.OutputsReply, err error) {
			for i, q := range asked {
				var output protocol.Output
				if err == nil {
					output = reply.Outputs[i]
				}
				f.answer(q, output)
			}
			f.concludeResolved()
		})
	}
	f.questions, f.askedAt = nil, f.clock.Now()
	return step.Never
}

func (f *Finisher) answer(q question, output protocol.Output) {
	switch a := q.attempt; {
	case a.byHosts:
	case output.Verdict != 0:
		f.take(q.input, output)
	case !output.Pending:
		f.askHosts(a)
	case f.clock.Now()-a.placedAt > 2*f.log.Overdue():
		f.Counts.TimeOuts++
		f.askHosts(a)
	default:
		f.questions = append(f.questions, q)
	}
}

// forgetResults drops those that are older than any witness, since the sequencers stamp no such writer.
func (f *Finisher) forgetResults() {
	for f.results.Len() > 0 && f.results.Peek().position < f.log.Usable {
		delete(f.byPosition, f.results.Pop().position)
	}
}
