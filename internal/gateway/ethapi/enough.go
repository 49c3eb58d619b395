package ethapi

import (
	"context"

	"github.com/ethereum/go-ethereum/core/tracing"

	"weft.dev/weft/internal/evm"
)

// A gasJudge says whether a call does with less gas what it does with the most. Only what merely records the gas may differ.
// Such a record may hide a choice that was made by the gas, so a run that differs at all is judged by its evm.Choices too.
type gasJudge struct {
	s      *simulation
	most   uint64
	wanted effects // with the most gas

	// These are set when the first try differs.
	path          evm.Path   // with the most gas
	steered, free *gasProber // of runs that are kept on that path, and of true runs
}

func (j *gasJudge) isEnough(ctx context.Context, gas uint64) (bool, error) {
	j.s.message.Gas = gas
	result, err := j.s.run(ctx)
	if err != nil {
		return false, err
	}
	if got := effectsOf(result); got.equals(&j.wanted) || !got.isLike(&j.wanted) {
		return got.equals(&j.wanted), nil
	}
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
	j.steered = newGasProber(j.most, all, func(gas uint64) (effects, error) { return j.steer(ctx, j.path.Scaled(gas, j.most)) })
	j.free = newGasProber(j.most, all, func(gas uint64) (effects, error) {
		j.s.message.Gas = gas
		result, err := j.s.run(ctx)
		if err != nil || !new(effectsOf(result)).hasDone(&all) { // it would not count, so it needs no slow run
			return effects{}, err
		}
		return j.trace(ctx, gas, func() *tracing.Hooks { return nil })
	})
	return nil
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
	j.s.message.Gas = gas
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
