package main

import (
	"cmp"
	"fmt"
	"runtime"

	"github.com/spf13/cobra"

	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/platform/release"
)

func versionCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "version",
		Short: "Print this binary's version",
		Args:  cobra.NoArgs,
		Run: func(cmd *cobra.Command, _ []string) {
			fmt.Fprintf(cmd.OutOrStdout(), "weft %s\ncommit %s, %s, %s/%s\n", release.Version(), cmp.Or(release.Commit(), "unknown"), runtime.Version(), runtime.GOOS, runtime.GOARCH)
			for _, f := range []compat.Format{compat.Rules, compat.Wire} {
				fmt.Fprintf(cmd.OutOrStdout(), "%s: %v\n", f.Name, f.Span)
			}
		},
	}
}
