package main

import (
	"errors"
	"fmt"
	"maps"
	"runtime"
	"slices"

	"github.com/spf13/cobra"

	"weft.dev/weft/lab/sim"
)

func simCommand() *cobra.Command {
	var seed uint64
	var seeds, parallel int
	var trace bool
	cmd := &cobra.Command{
		Use:   "sim",
		Short: "Simulate networks under faults, each replayable from its seed",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			out := cmd.OutOrStdout()
			if trace {
				return sim.Run(seed, out).Err
			}
			if seeds < 1 || parallel < 1 {
				return errors.New("--seeds and --parallel must be at least 1")
			}
			done := 0
			summary := sim.Sweep(cmd.Context(), seed, seeds, parallel, func(r sim.Report) {
				if r.Err != nil {
					fmt.Fprintf(out, "FAILED weft-lab sim --trace --seed %d: %v\n", r.Seed, r.Err)
				}
				if done++; done%500 == 0 {
					fmt.Fprintf(cmd.ErrOrStderr(), "%d of %d seeds\n", done, seeds)
				}
			})
			for _, what := range slices.Sorted(maps.Keys(summary.Marks)) {
				fmt.Fprintf(out, "%9d  %s\n", summary.Marks[what], what)
			}
			fmt.Fprintf(out, "deepest recomputation: %d with one group paused, %d under any faults\n", summary.OutageDepth, summary.Depth)
			if len(summary.Failures) > 0 {
				return fmt.Errorf("%d of %d seeds failed", len(summary.Failures), summary.Seeds)
			}
			fmt.Fprintf(out, "%d seeds passed\n", summary.Seeds)
			return cmd.Context().Err()
		},
	}
	cmd.Flags().Uint64Var(&seed, "seed", 1, "the first seed")
	cmd.Flags().IntVar(&seeds, "seeds", 100, "how many seeds to run")
	cmd.Flags().IntVar(&parallel, "parallel", runtime.GOMAXPROCS(0), "how many to run at once")
	cmd.Flags().BoolVar(&trace, "trace", false, "run only the first seed, and print what happens")
	return cmd
}
