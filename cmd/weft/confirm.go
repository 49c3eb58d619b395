package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"weft.dev/weft/internal/ops/confirm"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/internal/platform/health"
	"weft.dev/weft/internal/platform/node"
)

const answerTime = 10 * time.Second

func confirmCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "confirm [QUESTION...]",
		Short: "List what the nodes ask the operator, or answer questions with yes",
		Long: "A node that can't tell whether it is safe to go on stops, and asks. With no argument, this lists the open\n" +
			"questions. Given their IDs, it answers them with yes. An answer counts only for that very question, and\n" +
			"needs no leader, though without one it needs certs/ca.key. If the answer is no, do what the question offers instead.",
	}
	var target checkedNetwork
	target.addFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, ids []string) error {
		n, err := node.Dial(cmp.Or(target.path(), devnet.ClusterFile(defaultDevDir)))
		if err != nil {
			return err
		}
		defer n.Close()
		asked, silent := health.Questions(n.Members())
		if _, err := confirm.Find(asked, ids); err != nil || len(ids) == 0 {
			listing, cancel := context.WithTimeout(cmd.Context(), listTime)
			defer cancel()
			if n.UpdateNodes(listing) == nil { // the file may be from before a change of nodes, but is all there is without a leader
				asked, silent = health.Questions(n.Members())
			}
		}
		if len(silent) == len(n.Members()) {
			return errors.New(`no node answers: "weft status" says why`)
		}
		if len(ids) == 0 {
			printQuestions(cmd.OutOrStdout(), asked, silent)
			return nil
		}
		found, err := confirm.Find(asked, ids)
		if err != nil {
			return err
		}
		for _, q := range found {
			ctx, cancel := context.WithTimeout(cmd.Context(), answerTime)
			err := confirm.Answer(ctx, n, q)
			if cancel(); err != nil {
				return fmt.Errorf("question %s: %w", q.ID, err)
			}
			fmt.Fprintf(cmd.OutOrStdout(), "%s has taken your answer to question %s.\n", q.Node, q.ID)
		}
		return nil
	}
	return cmd
}

func printQuestions(w io.Writer, asked []health.Question, silent []string) {
	for _, q := range asked {
		fmt.Fprintf(w, "%s (%s): %s can't tell %s.\n  To say yes, run: weft confirm %[1]s\n  If that is wrong, %[5]s.\n  Or else %s.\n\n",
			q.ID, q.Topic, q.Node, q.Unknown, q.Risk, q.Instead)
	}
	if len(asked) == 0 {
		fmt.Fprintln(w, "No question is open.")
	}
	if len(silent) > 0 {
		fmt.Fprintf(w, "These nodes do not answer, and may have questions: %s.\n", strings.Join(silent, ", "))
	}
}
