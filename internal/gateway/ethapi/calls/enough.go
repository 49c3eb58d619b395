package calls

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/core/tracing"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/gateway/dryrun"
	"weft.dev/weft/internal/gateway/identity"
	"weft.dev/weft/internal/gateway/share"
)

// A gasJudge says whether a call does with less gas what it does with the most. Only what merely records the gas may differ.
// Such a record may hide a choice that was made by the gas, so a run that differs at all is judged by its evm.Choices too.
//
// That takes dozens of runs, and the cores take all of a client's calls in turn. So until a try differs a judge keeps only summaries,
// and it then waits for one of its client's few turns. It gives that back before a long wait for state. The caller must call end.
type gasJudge struct {
	s      *Simulation
	most   uint64
	wanted summary // with the most gas
	stalls int     // how often it has given its turn back

	// These are set when the first try differs.
	ends    []func() // give back its turn and its memory
	choices *choiceList
	path    evm.Path   // with the most gas
	steered *gasProber // of runs that are kept on that path
	// These are of true runs, without and with their choices. They find dice, which fall otherwise with hardly less gas. Two amounts
	// that a contract asks for would look the same to probes that passed both.
	plain, free *gasProber
	wanting     []summary // of the tries that were not enough
}

// diceSpan is the part of the gas, as a divisor, within which dice must show.
const diceSpan = 1024

const (
	// A judge keeps at most so many effects at once, and so many paths.
	keptEffects, keptPaths = 10, 3
	// partBytes is what a part of those effects takes, with the spare room of its list.
	partBytes = 5
)

// firstPatience is how long a judge keeps its turn while it waits for state. That doubles each time, so distant hosts cost it only a few fresh starts.
const firstPatience = 50 * time.Millisecond

// judging is the source, as in share.Work, whose turns the judges take.
type judging struct{}

func (j *gasJudge) end() {
	for _, end := range j.ends {
		end()
	}
	j.s.View.SetPatience(0)
	*j = gasJudge{s: j.s, most: j.most, wanted: j.wanted, stalls: j.stalls, wanting: j.wanting}
}

func (j *gasJudge) isEnough(ctx context.Context, gas uint64) (bool, error) {
	for {
		isEnough, err := j.try(ctx, gas)
		stalled, ok := errors.AsType[dryrun.Stalled](err)
		if !ok {
			return isEnough, err
		}
		j.end()
		j.stalls++
		if err := stalled.Await(ctx); err != nil {
			return false, err
		}
	}
}

func (j *gasJudge) try(ctx context.Context, gas uint64) (bool, error) {
	ran, err := j.run(ctx, gas)
	if err != nil {
		return false, err
	}
	got := ran.summary
	if got.equals(j.wanted) || !got.isLike(j.wanted) || slices.ContainsFunc(j.wanting, got.equals) {
		return got.equals(j.wanted), nil
	}
	isEnough, err := j.differsOnlyByItsGas(ctx, gas)
	if !isEnough && err == nil {
		j.wanting = append(j.wanting, got)
	}
	return isEnough, err
}

// differsOnlyByItsGas needs runs with a tracer, which are slow.
func (j *gasJudge) differsOnlyByItsGas(ctx context.Context, gas uint64) (bool, error) {
	if err := j.prepare(ctx); err != nil {
		return false, err
	}
	var path evm.Path
	got, err := j.trace(ctx, gas, path.Hooks)
	if err != nil {
		return false, err
	}
	// If a run that keeps to the wanted path has the try's effects, the try's own turns don't matter, as when it passes on all its gas in place of a cap.
	steered, err := j.steer(ctx, &path)
	if err != nil {
		return false, err
	}
	if steered.equals(got.summary) {
		if isEnough, err := j.steered.isEnough(&steered); isEnough || err != nil {
			return isEnough, err
		}
	}
	plain, err := j.run(ctx, gas)
	if err != nil {
		return false, err
	}
	if isEnough, err := j.plain.isEnough(&plain); !isEnough || err != nil {
		return false, err
	}
	return j.free.isEnough(&got)
}

func (j *gasJudge) prepare(ctx context.Context) error {
	if j.free != nil {
		return nil
	}
	endTurn, err := j.s.Engine.Work.Begin(ctx, identity.Of(ctx), judging{})
	if err != nil {
		return err
	}
	j.ends = append(j.ends, func() { endTurn(0) }) // the cores charge for its runs
	j.s.View.SetPatience(firstPatience << j.stalls)
	j.choices = new(choiceList)
	all, err := j.trace(ctx, j.most, j.path.Hooks)
	if err != nil {
		return err
	}
	release, err := share.Hold(ctx, keptEffects*partBytes*(all.shape.parts+len(j.choices.made))+keptPaths*j.path.Bytes())
	if err != nil {
		return err
	}
	j.ends = append(j.ends, release)
	plain := effects{all.summary, all.parts[:all.shape.parts]} // without its choices
	// Every reading is scaled, so that the gas of a call under a cap varies too.
	j.steered = newGasProber(j.most, j.most/2, all, func(gas uint64) (effects, error) { return j.steer(ctx, j.path.Scaled(gas, j.most)) })
	j.plain = newGasProber(j.most, j.most/diceSpan, plain, func(gas uint64) (effects, error) { return j.run(ctx, gas) })
	j.free = newGasProber(j.most, j.most/diceSpan, all, func(gas uint64) (effects, error) {
		if got, err := j.run(ctx, gas); err != nil || !got.hasDone(all.summary) { // it would not count, so it needs no slow run
			return effects{}, err
		}
		return j.trace(ctx, gas, func() *tracing.Hooks { return nil })
	})
	return nil
}

func (j *gasJudge) run(ctx context.Context, gas uint64) (effects, error) {
	j.s.Message.Gas = gas
	result, err := j.s.Run(ctx)
	if err != nil {
		return effects{}, err
	}
	return effectsOf(result), nil
}

// steer runs with the most gas and on its path, but tells the contracts the gas of another run. A run that leaves the path counts as failed.
func (j *gasJudge) steer(ctx context.Context, gasOf *evm.Path) (effects, error) {
	var followed func() bool
	got, err := j.trace(ctx, j.most, func() (hooks *tracing.Hooks) {
		hooks, followed = j.path.Steer(gasOf)
		return hooks
	})
	if err != nil || !followed() {
		return effects{}, err
	}
	return got, nil
}

// trace returns the effects and choices with an amount of gas that has had its plain run.
func (j *gasJudge) trace(ctx context.Context, gas uint64, newTracer func() *tracing.Hooks) (effects, error) {
	j.s.Message.Gas = gas
	result, err := j.s.observeAgain(ctx, func() *tracing.Hooks {
		clear(j.choices.made[:])
		return j.choices.made.Hooks(newTracer())
	})
	if err != nil {
		return effects{}, err
	}
	got := effectsOf(result)
	got.parts = j.choices.appendTo(got.parts)
	return got, nil
}
