package dryrun

import (
	"context"
	"time"
)

// Stalled says that a view has given up on a fetch. See SetPatience.
type Stalled struct {
	// Await waits for what was needed, and keeps it for the view's next run. The patience must first be set to zero.
	Await func(context.Context) error
}

func (Stalled) Error() string { return "the state that this call needs is slow to come" }

// SetPatience has runs fail with Stalled if one fetch takes so long. Zero means never.
// It is for a caller that has something to give back before a long wait.
func (v *View) SetPatience(d time.Duration) { v.patience = d }

// inTime calls fetch within the view's patience. If that runs out, it returns a Stalled with await.
func inTime[T any](ctx context.Context, v *View, fetch func(context.Context) (T, error), await func(context.Context) error) (T, error) {
	if v.patience == 0 {
		return fetch(ctx)
	}
	brief, cancel := context.WithCancel(ctx)
	defer cancel()
	defer time.AfterFunc(v.patience, cancel).Stop()
	got, err := fetch(brief)
	if err != nil && brief.Err() != nil && ctx.Err() == nil {
		err = Stalled{await}
	}
	return got, err
}
