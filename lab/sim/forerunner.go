package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/evm/execute"
	"weft.dev/weft/internal/forerunner/ahead"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/sequencer/order"
)

// pageBatches is few, so that a forerunner that lags has many pages to read.
const pageBatches = 4

// A forerunner drives an ahead.Forerunner, and is its World.
type forerunner struct {
	*node
	core      *ahead.Forerunner
	loop      *loop
	codes     codeMap
	keptBytes int

	readDelay    time.Duration // added to each page
	isSlow       bool          // its cores are
	errs         bool          // it is to compute an entry wrongly
	hasEverErred bool
	hasErred     bool   // in this life
	wrongUntil   uint64 // its runs may be wrong while it has started again fewer times than this
	hasWholeLog  bool   // it began this life before the first entry
}

// A toldRun is what a forerunner has told of an entry while nothing was wrong with it.
type toldRun struct {
	by       *forerunner
	position entry.Position
	protocol.Forerun
}

type codeMap map[common.Hash][]byte

func (m codeMap) Get(hash common.Hash) ([]byte, bool) { return m[hash], m[hash] != nil }

func (m codeMap) Add(hash common.Hash, code []byte) (evicted bool) {
	m[hash] = code
	return false
}

func (w *world) newForerunner() {
	f := &forerunner{keptBytes: 64 << 20}
	f.node = w.newNode(fmt.Sprint("forerunner-", len(w.forerunners)), f)
	f.connects = true
	w.forerunners = append(w.forerunners, f)
}

func (f *forerunner) boot() {
	*f = forerunner{node: f.node, keptBytes: f.keptBytes, hasEverErred: f.hasEverErred, codes: codeMap{}}
	f.loop = newLoop(f.node, func() time.Duration { return f.core.Flush() })
	f.core = ahead.New(ahead.Config{Codes: f.codes, Cores: f.w.cores, KeptBytes: f.keptBytes}, &f.loop.clock, f)
	f.spawn(f.follow)
}

func (f *forerunner) halt() {
	c := f.core.Counts
	for what, count := range map[string]uint64{
		"runs an entry": c.Ran, "runs a heavy entry": c.Heavy, "skips an entry": c.Skipped, "finds an entry settled before its turn": c.Late,
		"leaves out a backlog": c.Gaps, "gives up on its queue": c.Overloads, "corrects itself": c.Differences,
	} {
		if count > 0 {
			f.w.report.Marks["forerunner "+what] += int(count)
		}
	}
}

func (f *forerunner) starts() uint64 {
	return f.core.Counts.Gaps + f.core.Counts.Overloads + f.core.Counts.Differences
}

func (f *forerunner) follow() {
	w := f.w
	head := readLeader(f.node, (*order.Machine).Head)
	f.hasWholeLog = head.Position == 0
	for cursor := ahead.CursorAt(head.Seq); ; f.sleep(f.readDelay) {
		for uint64(len(w.log.packed)) <= cursor.After { // in place of a relay that holds the request
			f.sleep(2 * ms)
		}
		end := insist(f.node, w.sequencers, func(s *sequencer) (uint64, status) {
			if s.order == nil || s.order.Head().Seq <= cursor.After {
				return 0, silent
			}
			return s.order.Head().Seq, answered
		})
		page := w.log.packed[cursor.After:min(end, cursor.After+pageBatches)]
		cursor.Advance(w.now, len(page), end)
		for _, packed := range page {
			b, err := ahead.Decode(packed, f.codes)
			must(err)
			f.loop.post(func() {
				f.core.Take(b)
				var wanted []protocol.WantedRun
				for _, e := range packed.Entries {
					wanted = append(wanted, protocol.WantedRun{Position: e.Position(), Detail: protocol.WithOutcome})
				}
				f.observe(wanted)
			})
		}
	}
}

// observe notes the forerunner's runs of some entries, for checkForerunners.
func (f *forerunner) observe(wanted []protocol.WantedRun) {
	if len(wanted) == 0 {
		return
	}
	f.core.Ask(&protocol.RunsRequest{Wanted: wanted}, func(reply *protocol.RunsReply) {
		var pending []protocol.WantedRun
		for i, run := range reply.Runs {
			switch {
			case run.State == protocol.RunPending:
				pending = append(pending, wanted[i])
			case run.State == protocol.RunDone && f.starts() >= f.wrongUntil:
				f.w.history.foreruns = append(f.w.history.foreruns, toldRun{f, wanted[i].Position, run})
			}
		}
		if len(pending) > 0 {
			f.loop.post(func() { f.observe(pending) })
		}
	})
}

// runs serves protocol.Runs.
func (f *forerunner) runs(request *protocol.RunsRequest, reply func(*protocol.RunsReply, status)) {
	f.loop.post(func() {
		f.core.Ask(request, func(runs *protocol.RunsReply) { f.loop.later(func() { reply(runs, answered) }) })
	})
}

func (f *forerunner) Code(code protocol.CodeRef, done func(error)) {
	f.loop.later(func() {
		f.spawn(func() {
			found, s := ask(f.node, f.w.sequencers, relay(0, func(protocol.Head) []byte { return f.w.log.code[code.Hash] }))
			var err error
			if s == answered && found != nil {
				f.w.mark("forerunner fetches code", f)
				f.codes[code.Hash] = found
			} else {
				err = errPlanted
			}
			f.loop.post(func() { done(err) })
		})
	})
}

func (f *forerunner) Execute(worker *ahead.Worker) {
	w := f.w
	f.loop.later(func() {
		f.spawn(func() {
			for worker.Next(func() { f.loop.post(func() {}) }) {
				var gas uint64
				w.withExecutor(func(x *execute.Executor) { gas = worker.Run(unreliable{x, f}) })
				took := runTime + time.Duration(gas)*min(w.gasTime, slowestHostGas)
				if f.isSlow {
					took += 300 * ms
				}
				f.sleep(took)
			}
		})
	})
}

// unreliable is an executor that gets a write wrong when its forerunner errs.
type unreliable struct {
	*execute.Executor
	f *forerunner
}

func (x unreliable) Draft(budget uint64, work *entry.Work, msg *evm.Message, library execute.Library) (*entry.Outcome, bool) {
	o, overBudget := x.Executor.Draft(budget, work, msg, library)
	f := x.f
	if !f.errs || o == nil || o.Verdict == entry.Void {
		return o, overBudget
	}
	wrong := slices.IndexFunc(o.Changes, func(c entry.Change) bool { return c.Key.Kind == entry.Storage })
	if wrong < 0 {
		return o, false
	}
	f.w.mark("fault: a forerunner computes wrongly", f, o.Position)
	f.errs, f.hasErred, f.hasEverErred, f.wrongUntil = false, true, true, f.starts()+1
	o.Changes[wrong].After[31] ^= 1 << slices.Index(f.w.forerunners, f) // no two are wrong in the same way
	return o, false
}

// strikeForerunner has one restart, freeze, lag, lose its memory or its code, or compute wrongly.
func (w *world) strikeForerunner() {
	if len(w.forerunners) == 0 {
		return
	}
	f := pick(w, w.forerunners)
	pick(w, []func(){
		func() { w.crash("a forerunner", f.node) },
		func() { w.pause("a forerunner", f.node) },
		func() {
			w.mark("fault: a forerunner reads slowly", f)
			f.readDelay = w.between(10*ms, 200*ms)
			w.later(func() { f.readDelay = 0 })
		},
		func() {
			w.mark("fault: a forerunner's cores are slow", f)
			f.isSlow = true
			w.later(func() { f.isSlow = false })
		},
		func() {
			f.keptBytes = 32 << 10
			w.crash("a forerunner, which returns with little memory", f.node)
		},
		func() { clear(f.codes) },
		func() { f.errs = true },
	})()
}

// checkForerunners holds each run of a sound forerunner to the hosts' outcome, on the inputs that the hosts' earlier outcomes give.
func (w *world) checkForerunners() {
	var summer entry.Summer
	for _, told := range w.history.foreruns {
		e, want := w.log.entries[told.position-1], w.history.outcomes[told.position]
		work := &entry.Work{Entry: e}
		for _, c := range e.Claims {
			if c.Writer != 0 {
				c.Value = w.history.outcomes[c.Writer].Find(&c.Key).After
			}
			work.Inputs = append(work.Inputs, c.Value)
		}
		sum := summer.Sum(work, want)
		if told.Sum != sum {
			failf("P1: %v has told the checksum %x of entry %d, whose run has %x", told.by, told.Sum, e.Position, sum)
		}
		toldWork, err := told.Inputs.Unpack(e)
		must(err)
		o, err := told.Outcome.Unpack(toldWork)
		if must(err); summer.Sum(toldWork, o) != sum {
			failf("P1: %v has told another run of entry %d than that of its checksum", told.by, e.Position)
		}
	}
	for _, f := range w.forerunners {
		switch c := f.core.Counts; {
		case c.Differences > 0 && !f.hasErred:
			failf("P1: the settlement of entry %d differs from the run of %v, which is sound", f.core.Differed, f)
		case w.scenario != storm && f.hasWholeLog && c.Skipped+f.starts() > 0:
			failf("%v has skipped %d entries and started again %d times, without a fault of its own", f, c.Skipped, f.starts())
		}
	}
}
