package dryrun

import (
	"context"
	"errors"
	"fmt"
	"math"
	"runtime/debug"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/gateway/identity"
	"weft.dev/weft/internal/gateway/share"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/platform/fair"
)

const (
	// A call that chases pointers gains one key a round, until its guide has loaded them. After guessingRounds
	// it fetches firstWaits keys or codes as it goes before it guesses the rest, and twice as many each time after that.
	guessingRounds = 8
	firstWaits     = 16
	// Such a run keeps its memory while it waits, and gas can buy tens of megabytes. So only this
	// many wait at once, as far as their clients have memory to spare, and the others go on starting again.
	waitingRuns                = 32
	fastRunBytes, slowRunBytes = 12 << 20, 80 << 20

	// These are about what a result keeps of an access, and of a log besides its data.
	accessBytes, logBytes = 128, 256
)

// errAborted ends a run that was refused an input, but not by its view. No other round would get further.
var errAborted = errors.New("the run needs state that this gateway can't get")

// A Run runs the EVM once, with the machine, block and state that it is given.
type Run func(*evm.Machine, evm.Env, evm.State) *evm.Result

// Do calls run, again and again, until everything that it read was confirmed. Only the last call counts, and that was not aborted.
func (v *View) Do(ctx context.Context, env evm.Env, run Run) (*evm.Result, error) {
	c := &call{ctx: ctx, view: v, client: v.runner.cores.join(identity.Of(ctx))}
	defer v.runner.cores.leave(c.client)
	for round, waits, guessedWell := 0, firstWaits, true; ; round++ {
		c.round = round
		if round >= guessingRounds && (!guessedWell || v.chasesCode()) && c.mayWait() {
			c.waits, waits = waits, min(2*waits, 1<<16)
		}
		result := c.runOnce(env, run)
		if c.err != nil {
			return nil, c.err
		}
		overBudget := result.OverBudget
		if result, guessedWell, c.err = c.await(result, guessedWell); c.err != nil {
			return nil, c.err
		}
		switch {
		case !guessedWell, len(v.wantCode) > 0:
		case overBudget: // on true values: a wrong guess may lead into any loop
			v.slow = true
		case v.allowed < 0:
			v.bolder++
		case result != nil && result.Aborted:
			return nil, errAborted
		case result != nil:
			return result, nil
		}
	}
}

// await confirms what a run has guessed. That may take long, so its result is kept only if
// the client has memory to spare. Otherwise kept is nil, and the run is made again, with no need to wait.
func (c *call) await(result *evm.Result, guessedWellBefore bool) (kept *evm.Result, guessedWell bool, err error) {
	v := c.view
	if len(v.guesses) == 0 && len(v.wantCode) == 0 {
		return result, true, nil
	}
	defer v.dropGuesses()
	release, err := share.Hold(c.ctx, guessBytes*len(v.guesses))
	if err != nil {
		return nil, false, err
	}
	defer release()
	if release, ok := share.HoldSpare(c.ctx, bytesOf(result)); ok {
		defer release()
		kept = result
	}
	if err := v.runner.cores.payForKeys(c.ctx, c.client, len(v.guesses)); err != nil {
		return nil, false, err
	}
	if v.steered && !guessedWellBefore && len(v.guesses) > 0 {
		c.load(v.guesses[0].key)
	}
	guessedWell, err = v.confirm(c.ctx)
	return kept, guessedWell, err
}

func bytesOf(r *evm.Result) int {
	bytes := cap(r.Output) + accessBytes*cap(r.Accesses)
	for i := range r.Logs {
		bytes += logBytes + cap(r.Logs[i].Data)
	}
	for _, code := range r.Code {
		bytes += cap(code)
	}
	return bytes
}

// mayWait reports whether the next run may fetch keys and codes as it goes. If so, that run must call endWaits.
func (c *call) mayWait() bool {
	waiting, bytes := c.view.runner.waiting, fastRunBytes
	if c.view.slow {
		bytes = slowRunBytes
	}
	release, ok := share.HoldSpare(c.ctx, bytes)
	if !ok {
		return false
	}
	if !waiting.Take(c.client.name, 1) {
		release()
		return false
	}
	c.endWaits = func() {
		waiting.Return(c.client.name, 1)
		release()
	}
	return true
}

// DoTraced is Do for a run with a tracer. That has no budget, so it is in the slow class.
func (v *View) DoTraced(ctx context.Context, env evm.Env, run Run) (*evm.Result, error) {
	v.slow = true
	return v.Do(ctx, env, run)
}

// A call is one Do in progress, and the state of its runs.
type call struct {
	ctx    context.Context
	view   *View
	client *client
	round  int
	waits  int   // how many more keys or codes this run is to fetch as it goes
	turn   *turn // nil while it has no core
	err    error

	endWaits func()
}

func (c *call) runOnce(env evm.Env, run Run) *evm.Result {
	v, r := c.view, c.view.runner
	if c.waits > 0 {
		defer c.endWaits()
	}
	if c.turn, c.err = r.cores.take(c.ctx, c.client, v.slow); c.err != nil {
		return nil
	}
	gas := v.mostGas()
	defer func() {
		if c.waits = 0; c.turn != nil {
			r.cores.end(c.turn, gas)
		}
	}()
	if !v.slow { // even on a slow turn, which a run that waits may not keep
		env.Budget = fair.GasBudget
	}
	v.startRound(c.round)
	machine := r.machines.Get().(*evm.Machine)
	result := onOwnStack(func() *evm.Result { return run(machine, env, c) })
	if r.machines.Put(machine); !v.slow && !result.Aborted && !result.OverBudget {
		gas = result.PeakGas
	}
	return result
}

// onOwnStack runs in another goroutine, and passes on its panic. Nested calls grow a stack to a megabyte or more.
// A caller would keep that through all its waits, since the collector only halves it each time.
func onOwnStack(run func() *evm.Result) (result *evm.Result) {
	crashed := make(chan string, 1)
	go func() {
		defer close(crashed)
		defer func() {
			if crash := recover(); crash != nil {
				crashed <- fmt.Sprintf("%v\n%s", crash, debug.Stack())
			}
		}()
		result = run()
	}()
	if crash, ok := <-crashed; ok {
		panic(crash)
	}
	return result
}

// mostGas is charged for a run that does not say what it used. A slow one pays for all its time.
func (v *View) mostGas() uint64 {
	if v.slow {
		return math.MaxUint32
	}
	return fair.GasBudget
}

func (c *call) load(k entry.Key) {
	if k.Kind == entry.Storage {
		c.view.runner.guide.Load(c.client.name, k.Address)
	}
}

func (c *call) Get(k entry.Key) (common.Hash, bool) {
	v := c.view
	if c.err != nil {
		return common.Hash{}, false
	}
	if !c.fetchesAsItGoes() {
		return v.value(k)
	}
	value, ok := v.certain(k)
	if ok {
		return value, true
	}
	ok = c.waitFor(func() (err error) {
		c.load(k)
		value, err = v.Get(c.ctx, k)
		return err
	})
	return value, ok
}

func (c *call) Code(address common.Address, hash common.Hash) ([]byte, bool) {
	v := c.view
	if c.err != nil {
		return nil, false
	}
	if !c.fetchesAsItGoes() {
		return v.codeAtHand(address, hash)
	}
	code, ok := v.runner.code.Get(hash)
	if ok {
		return code, true
	}
	ok = c.waitFor(func() (err error) {
		v.runner.guide.Load(c.client.name, address)
		code, err = v.awaitCode(c.ctx, address, hash)
		return err
	})
	return code, ok
}

// fetchesAsItGoes is true only while the run has seen nothing but the truth, so the call needs whatever it lacks.
func (c *call) fetchesAsItGoes() bool { return c.waits > 0 && len(c.view.wantCode) == 0 }

// waitFor gives up the run's core during a fetch. It reports whether the run can go on.
func (c *call) waitFor(fetch func() error) bool {
	v, cores := c.view, c.view.runner.cores
	cores.end(c.turn, v.mostGas())
	c.turn = nil
	c.waits--
	if c.err = fetch(); c.err == nil {
		c.turn, c.err = cores.take(c.ctx, c.client, v.slow)
	}
	v.startRound(c.round)
	return c.err == nil
}
