package finish

import (
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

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

	// HostsTake is how long a healthy host may take to read an entry from the log, if it takes its entries in batches.
	HostsTake = 100 * time.Millisecond

	// previousAttempt is the claim of an input that is the verdict of the sender's previous attempt.
	previousAttempt = -1
)

// A resolver finds the real inputs of a finisher's ordered attempts.
type resolver struct {
	byPosition map[entry.Position]*result
	results    step.FIFO[*result]  // the same, roughly in order of position
	changed    step.FIFO[*Attempt] // those that may be able to go on
	runs       []*Run              // to hand over
	questions  []question
	askedAt    time.Duration
}

// ordered is the part of an attempt that has a position.
type ordered struct {
	entry    *entry.Entry // with its writers stamped
	result   *result
	placedAt time.Duration

	work    entry.Work // has each real input that has been found, and else the predicted one
	own     int        // inputs that wait for attempts of this finisher
	outside int        // and for other nodes' settlements
	run     *Run       // on work as it was when the attempt was placed
	running bool
	stage   stage
}

// A stage says where an ordered attempt's outcome is to come from.
type stage uint8

const (
	runHere stage = iota
	// Hosts are asked only once the attempts that it waits for here have ended. Otherwise they would have to run the whole
	// chain before it, from group to group, and all who take part in that would soon be too busy to answer.
	needsHosts
	askedHosts
	concluded
)

// A result is what later entries need of one of this finisher's. It outlives the attempt.
type result struct {
	position entry.Position
	verdict  entry.Verdict // 0 until it is final
	outputs  []entry.Change
	waiting  []input // until then
	delayed  bool    // it waits for hosts, itself or through an input. See noteDelay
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
	// Outcome is nil until it has been run, and if its code was not at hand or the EVM crashed.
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
	e := &entry.Entry{Place: admission.Place, Attempt: entry.Attempt{Claims: a.Claims, GasClaim: a.GasClaim, LogClaim: a.LogClaim}, Previous: admission.Previous}
	a.entry, a.result, a.placedAt = e, &result{position: e.Position}, f.clock.Now()
	a.work = entry.Work{Entry: e, Inputs: slices.Clone(a.Inputs)}
	f.byPosition[e.Position] = a.result
	f.results.Push(a.result)

	if a.ByHosts {
		a.stage = needsHosts
	}
	for i := range e.Claims {
		c := &e.Claims[i]
		if admission.Writers != nil {
			c.Writer = admission.Writers[i]
		}
		if c.Writer == 0 {
			a.work.Inputs[i] = c.Value
		} else if c.Kind == entry.Code { // no settlement has that
			a.stage = needsHosts
		}
	}
	asked := len(f.questions)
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
	if a.stage == runHere {
		a.run, a.running = f.newRun(a), true
		f.runs = append(f.runs, a.run)
	} else {
		f.changed.Push(a)
	}
}

func (f *Finisher) newRun(a *Attempt) *Run {
	f.Counts.Runs++
	r := &Run{attempt: a, work: a.work, library: f.config.Codes.Get}
	if a.own+a.outside > 0 {
		r.work.Inputs = slices.Clone(a.work.Inputs)
	}
	return r
}

func (f *Finisher) seek(in input, source protocol.Source) {
	switch a, writer := in.attempt, f.byPosition[source.Position]; {
	case writer == nil:
		a.outside++
		f.questions = append(f.questions, question{in, source})
	case writer.verdict == 0:
		a.own++
		writer.waiting = append(writer.waiting, in)
		if writer.delayed {
			f.noteDelay(a)
		}
	default:
		in.take(writer.output(in))
	}
}

// output returns what a final result has for an input. An outcome from a host's disk has no outputs.
func (r *result) output(in input) protocol.Output {
	if in.claim == previousAttempt {
		return protocol.Output{Verdict: r.verdict}
	}
	key := &in.attempt.Claims[in.claim].Key
	for i := range r.outputs {
		if output := &r.outputs[i]; output.Key == *key {
			return protocol.Output{Verdict: r.verdict, Value: output.After}
		}
	}
	return protocol.Output{}
}

// take gives an attempt an input or, if that is not known, leaves the attempt to its hosts.
func (in input) take(output protocol.Output) {
	switch a := in.attempt; {
	case output.Verdict == 0:
		a.stage = max(a.stage, needsHosts)
	case in.claim == previousAttempt:
		a.work.Doomed = output.Verdict == entry.Void
	default:
		a.work.Inputs[in.claim] = output.Value
	}
}

func (f *Finisher) flushRuns() {
	for runs := range slices.Chunk(f.runs, runsPerCore) {
		f.world.Execute(runs, func() {
			for _, r := range runs {
				r.attempt.running = false
				f.changed.Push(r.attempt)
			}
		})
	}
	f.runs = nil
}

// advanceChanged takes attempts as far as they can go, and then those that have waited for them.
func (f *Finisher) advanceChanged() {
	for f.changed.Len() > 0 {
		switch a := f.changed.Pop(); {
		case a.own > 0:
		case a.stage == needsHosts:
			f.askHosts(a)
		case a.stage == runHere && a.outside == 0 && !a.running:
			f.concludeRun(a)
		}
	}
}

// concludeRun ends an attempt that has all its inputs. Its run counts only if it had the same.
func (f *Finisher) concludeRun(a *Attempt) {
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
		return
	}
	a.result.outputs = r.Outcome.Changes
	f.conclude(a, r.Outcome)
}

// blameVoid blames the keys that other nodes wrote behind a void attempt's back. If it is the first of a chain to go wrong, and
// several of those are one contract's, it blames the whole contract: that probably holds a structure. See Attempt.Structure.
func (f *Finisher) blameVoid(a *Attempt, o *entry.Outcome) {
	var structures []common.Address
	last, isFirst := (*entry.Claim)(nil), !a.Independent
	for i, value := range entry.Unpack(o.Inputs, len(a.Claims)) {
		switch c := &a.Claims[i]; {
		case value == a.Inputs[i]:
		case f.byPosition[c.Writer] != nil:
			isFirst = false
		default:
			f.blame(c.Key)
			if last != nil && last.Address == c.Address { // claims are sorted
				structures = append(structures, c.Address)
			}
			last = c
		}
	}
	if !isFirst {
		return
	}
	for _, address := range slices.Compact(structures) {
		f.blame(entry.Key{Address: address, Kind: entry.Code})
	}
}

// conclude takes an attempt's final outcome.
func (f *Finisher) conclude(a *Attempt, o *entry.Outcome) {
	if o.Verdict == entry.Void && !a.work.Doomed {
		f.blameVoid(a, o)
	}
	f.settle(o.Settlement(a.Tx.From, a.Tx.Nonce), o.Growth)
	f.events = append(f.events, Event{Kind: Ended, Attempt: a, Place: &a.entry.Place, Outcome: o})
	a.result.verdict = o.Verdict
	f.passOn(a)
}

// passOn gives an attempt's result to those that wait for it.
func (f *Finisher) passOn(a *Attempt) {
	for _, in := range a.result.waiting {
		in.take(a.result.output(in))
		in.attempt.own--
		if in.attempt.own == 0 {
			f.changed.Push(in.attempt)
		}
	}
	a.stage, a.result.waiting, a.run = concluded, nil, nil
}

// askHosts gives up on running an attempt here. Hosts need nobody's settlement, and do without a group that is down.
func (f *Finisher) askHosts(a *Attempt) {
	a.stage = askedHosts
	f.Counts.FromHosts++
	f.noteDelay(a)
	f.world.Outcome(&a.entry.Place, func(o *entry.Outcome, err error) {
		if err != nil {
			f.events = append(f.events, Event{Kind: Ended, Attempt: a, Place: &a.entry.Place, Err: err})
			delete(f.byPosition, a.result.position)
			f.passOn(a)
			return
		}
		for i, value := range entry.Unpack(o.Outputs, len(a.Claims)) {
			a.result.outputs = append(a.result.outputs, entry.Change{Key: a.Claims[i].Key, After: value})
		}
		f.conclude(a, o)
	})
}

// noteDelay tells the leader that an attempt waits for hosts, and with it all those here that wait for the attempt. Other
// finishers that need one of them then allow for that, where they would take this node for dead after a few round trips.
func (f *Finisher) noteDelay(a *Attempt) {
	for next := []*result{a.result}; len(next) > 0; next = next[1:] {
		if r := next[0]; !r.delayed && r.position != 0 {
			r.delayed, f.next.Delayed = true, append(f.next.Delayed, r.position)
			f.sendWithin(settleWithin)
			for _, in := range r.waiting {
				next = append(next, in.attempt.result)
			}
		}
	}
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
		})
	}
	f.questions, f.askedAt = nil, f.clock.Now()
	return step.Never
}

func (f *Finisher) answer(q question, output protocol.Output) {
	a := q.attempt
	if a.stage != runHere {
		return
	}
	patience := 2 * f.log.Overdue()
	if output.Delayed {
		patience += HostsTake
		f.noteDelay(a)
	}
	// It goes on asking while it waits for others here, since hosts could not be asked yet.
	if output.Pending && (a.own > 0 || f.clock.Now()-a.placedAt < patience) {
		f.questions = append(f.questions, q)
		return
	}
	if output.Pending {
		f.Counts.TimeOuts++
	}
	q.take(output)
	a.outside--
	f.changed.Push(a)
}

// forgetResults drops those that are older than any witness, since the sequencers stamp no such writer.
func (f *Finisher) forgetResults() {
	for f.results.Len() > 0 && f.results.Peek().position < f.log.Usable {
		delete(f.byPosition, f.results.Pop().position)
	}
}
