package main

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"weft.dev/weft/lab/bench"
	"weft.dev/weft/lab/plot"
)

func plotCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "plot REPORT...",
		Short:   "Draw p99 against the offered load, and the rate held against cores, from files of --json output",
		Example: "  weft bench plot runs/*.json --out docs/pictures",
		Args:    cobra.MinimumNArgs(1),
	}
	out := cmd.Flags().String("out", ".", "the folder for p99-by-load.svg and rate-by-cores.svg")
	cmd.RunE = func(cmd *cobra.Command, paths []string) error {
		reports, err := readReports(paths)
		if err != nil {
			return err
		}
		if err := os.MkdirAll(*out, 0o755); err != nil {
			return err
		}
		write := func(name, svg string) error {
			path := filepath.Join(*out, name)
			err := os.WriteFile(path, []byte(svg), 0o644)
			if err == nil {
				fmt.Fprintln(cmd.OutOrStdout(), path)
			}
			return err
		}
		if err := write("p99-by-load.svg", plot.P99ByLoad(reports)); err != nil {
			return err
		}
		svg, ok := plot.RateByCores(reports)
		if !ok {
			return errors.New("rate-by-cores.svg was not drawn: it needs a run that was checked, and that counted the cores through --dir or --cluster")
		}
		return write("rate-by-cores.svg", svg)
	}
	return cmd
}

func readReports(paths []string) (all []*bench.Report, err error) {
	for _, path := range paths {
		text, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		reports, err := plot.Read(bytes.NewReader(text))
		if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		all = append(all, reports...)
	}
	return all, nil
}
