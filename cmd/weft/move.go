package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/spf13/cobra"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/sequencer/mover"
)

const leaderTimeout = 30 * time.Second

func moveCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "move [ADDRESS[..ADDRESS] (--to GROUP | --cancel)]",
		Short: "Move a contract, or a range of addresses, to a group; alone, list the moves",
		Long: `Move a contract, or a range of addresses, to a group while it is in use.

The address need not exist yet: move it first, and a contract that is deployed
there starts in that group. The network finishes a move by itself; this command
only watches. Without an address it lists what has been moved and is being moved.`,
		Args: cobra.MaximumNArgs(1),
	}
	to := cmd.Flags().Uint16("to", 0, "the group that is to host it")
	cancel := cmd.Flags().Bool("cancel", false, "undo a move that is still copying")
	detach := cmd.Flags().Bool("detach", false, "return as soon as the request is in the log")
	cmd.MarkFlagsMutuallyExclusive("to", "cancel")
	cmd.PreRunE = func(cmd *cobra.Command, args []string) error {
		if (len(args) == 1) != (*cancel || cmd.Flags().Changed("to")) {
			return errors.New("give an address together with --to or --cancel, or neither")
		}
		return nil
	}
	return onNetwork(cmd, func(ctx context.Context, n *peers.Network, args []string) (err error) {
		if len(args) == 0 {
			return listMoves(ctx, cmd.OutOrStdout(), n)
		}
		request := &protocol.MoveRequest{To: entry.Group(*to), Cancel: *cancel}
		if request.Range, err = parseRange(args[0]); err != nil {
			return err
		}
		if err := mover.Request(ctx, n, request); err != nil || *detach {
			return err
		}
		return watchMove(cmd.Context(), cmd.OutOrStdout(), n, request)
	})
}

func parseRange(text string) (entry.Range, error) {
	first, last, isRange := strings.Cut(text, "..")
	if !isRange {
		last = first
	}
	if !common.IsHexAddress(first) || !common.IsHexAddress(last) {
		return entry.Range{}, fmt.Errorf("%q is neither an address nor two with .. between them", text)
	}
	return entry.Range{First: common.HexToAddress(first), Last: common.HexToAddress(last)}, nil
}

func listMoves(ctx context.Context, w io.Writer, n *peers.Network) error {
	moves, err := n.Moves(ctx)
	for _, p := range n.Placement().Placements() {
		fmt.Fprintf(w, "%v went to group %d at position %d\n", p.Range, p.Group, p.Since)
	}
	for _, move := range moves {
		fmt.Fprintf(w, "%v to group %d: %s\n", move.Range, move.To, move.Describe())
	}
	return err
}

// watchMove prints the move's progress every second until it has ended.
func watchMove(ctx context.Context, w io.Writer, n *peers.Network, request *protocol.MoveRequest) error {
	for printed, shown := (time.Time{}), ""; ; time.Sleep(50 * time.Millisecond) {
		move, err := mover.Find(ctx, n, request.Range)
		if err != nil {
			return fmt.Errorf("the move goes on unwatched: %w", err)
		}
		if move == nil {
			break
		}
		switch now := move.Describe(); {
		case now != shown && time.Since(printed) >= time.Second:
			fmt.Fprintln(w, now)
			printed, shown = time.Now(), now
		case time.Since(printed) >= 10*time.Second:
			fmt.Fprintf(w, "no progress: see weft status for groups %d and %d\n", move.Groups[move.Scanned], move.To)
			printed = time.Now()
		}
	}
	switch groups := n.Placement().GroupsOf(request.Range); {
	case request.Cancel:
		fmt.Fprintf(w, "%v stays where it was\n", request.Range)
	case len(groups) == 1 && groups[0] == request.To:
		fmt.Fprintf(w, "group %d hosts %v\n", request.To, request.Range)
	default:
		return errors.New("the move was cancelled")
	}
	return nil
}
