package sim

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"
)

// A Summary adds up the reports of many seeds.
type Summary struct {
	Seeds    int
	Failures []Report // by seed
	Marks    map[string]int
	// The longest chains of recomputation: with one group paused and all else well, and under any faults.
	OutageDepth, Depth int
}

// Sweep runs count seeds from first, several at a time, unless the context ends.
// It shows each report to watch, one at a time.
func Sweep(ctx context.Context, first uint64, count, parallel int, watch func(Report)) *Summary {
	s := &Summary{Marks: map[string]int{}}
	var mu sync.Mutex
	var runs errgroup.Group
	runs.SetLimit(parallel)
	for i := 0; i < count && ctx.Err() == nil; i++ {
		runs.Go(func() error {
			r := Run(first+uint64(i), nil)
			mu.Lock()
			defer mu.Unlock()
			s.add(r)
			watch(r)
			return nil
		})
	}
	_ = runs.Wait() // failures are in the summary
	slices.SortFunc(s.Failures, func(a, b Report) int { return cmp.Compare(a.Seed, b.Seed) })
	return s
}

func (s *Summary) add(r Report) {
	s.Seeds++
	if r.Err != nil {
		s.Failures = append(s.Failures, r)
	}
	for what, n := range r.Marks {
		s.Marks[what] += n
	}
	if s.Depth = max(s.Depth, r.Depth); scenarioOf(r.Seed) == outage {
		s.OutageDepth = max(s.OutageDepth, r.Depth)
	}
}
