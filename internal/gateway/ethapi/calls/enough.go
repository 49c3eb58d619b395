package calls

import (
	"context"
	"slices"

	"github.com/ethereum/go-ethereum/core/tracing"

	"weft.dev/weft/internal/evm"
)

// A gasJudge says whether a call does with less gas what it does with the most. Only what merely records the gas may differ.
// Such a record may hide a choice that was made by the gas, so a run that differs at all is judged by its evm.Choices too.
type gasJudge struct {
	s      *Simulation
	most   uint64
	wanted effects // with the most gas

	// These are set when the first try differs.
	path    evm.Path   // with the most gas
	steered *gasProber // of runs that are kept on that path
	// These are of true runs, without and with their choices. They find dice, which fall otherwise with hardly less gas. Two amounts
	// that a contract asks for would look the same to probes that passed both.
	plain, free *gasProber
	wanting     []effects // of the tries that were not enough
}

// diceSpan is the part of the gas, as a divisor, within which dice must show.
const diceSpan = 1024

func (j *gasJudge) isEnough(ctx context.Context, gas uint64) (bool, error) {
	got, err := j.run(ctx, gas)
	if err != nil {
		return false, err
	}
	if got.equals(&j.wanted) || !got.isLike(&j.wanted) || slices.ContainsFunc(j.wanting, func(e effects) bool { return e.equals(&got) }) {
		return got.equals(&j.wanted), nil
	}
	isEnough, err := j.differsOnlyByItsGas(ctx, gas, &got)
	if !isEnough {
		j.wanting = append(j.wanting, effects{shape: got.shape, digest: got.digest})
	}
	return isEnough, err
}

// differsOnlyByItsGas needs runs with a tracer, which are slow.
func (j *gasJudge) differsOnlyByItsGas(ctx context.Context, gas uint64, plain *effects) (bool, error) {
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
	if steered.equals(&got) {
		if isEnough, err := j.steered.isEnough(&steered); isEnough || err != nil {
			return isEnough, err
		}
	}
	if isEnough, err := j.plain.isEnough(plain); !isEnough || err != nil {
		return false, err
	}
	return j.free.isEnough(&got)
}

func (j *gasJudge) prepare(ctx context.Context) error {
	if j.free != nil {
		return nil
	}
	all, err := j.trace(ctx, j.most, j.path.Hooks)
	if err != nil {
		return err
	}
	// Every reading is scaled, so that the gas of a call under a cap varies too.
	j.steered = newGasProber(j.most, j.most/2, all, func(gas uint64) (effects, error) { return j.steer(ctx, j.path.Scaled(gas, j.most)) })
	j.plain = newGasProber(j.most, j.most/diceSpan, j.wanted, func(gas uint64) (effects, error) { return j.run(ctx, gas) })
	j.free = newGasProber(j.most, j.most/diceSpan, all, func(gas uint64) (effects, error) {
		if got, err := j.run(ctx, gas); err != nil || !got.hasDone(&all) { // it would not count, so it needs no slow run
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
	var made *evm.Choices
	result, err := j.s.observeAgain(ctx, func() *tracing.Hooks {
		made = new(evm.Choices)
		return made.Hooks(newTracer())
	})
	if err != nil {
		return effects{}, err
	}
	got := effectsOf(result)
	got.parts = append(got.parts, made[:]...)
	return got, nil
}
