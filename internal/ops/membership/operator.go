package membership

import (
	"context"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/certs"
	"weft.dev/weft/internal/platform/health"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/sockets"
	"weft.dev/weft/internal/platform/wait"
)

// ReplaceOperator makes a new certificate for the operator beside a cluster file, and revokes all the earlier ones.
// It needs the authority's key, but not the old certificate.
func ReplaceOperator(ctx context.Context, over sockets.Network, path string, out io.Writer) error {
	dir := certs.Beside(path)
	roster, err := rosterAsAuthority(ctx, over, path, out)
	if err != nil {
		return fmt.Errorf("nothing is changed, and the old certificates still work: %w", err)
	}
	next := certs.NextSerial(roster.Log, roster.OldestOperator)
	if last := certs.LastSerial(dir); certs.SameSeries(last, next) {
		next = max(next, last) // the folder is ahead only if the log has gone back
	}
	// Otherwise no certificate of this series is ever written with a number above NextSerial of the log's.
	// An interrupted replacement may have left one with just that number, so it takes two steps to pass them all.
	// Each writes its certificate before it revokes the others.
	var e *Editor
	for range 2 {
		if err := certs.IssueOperator(dir, next); err != nil {
			return err
		}
		if e, err = OpenOver(ctx, over, path, out); err == nil {
			defer e.Close()
			roster, err = ask(ctx, e, protocol.ChangeNodes, &protocol.ChangeRequest{RevokeOperators: true})
		}
		if err != nil {
			return fmt.Errorf("%s has a new certificate, but the old ones may still work: run this again. %w", dir, err)
		}
		next = certs.NextSerial(roster.Log, roster.OldestOperator)
	}
	fmt.Fprintf(out, "%s has the operator's new certificate, and all earlier ones are revoked. Restart any tool that keeps running, such as \"weft backup\".\n", dir)
	e.awaitLeases(ctx, protocol.Roster{OldestOperator: roster.OldestOperator})
	return nil
}

// rosterAsAuthority asks the leader for the roster, though every certificate in the folder may be revoked.
func rosterAsAuthority(ctx context.Context, over sockets.Network, path string, out io.Writer) (*protocol.Roster, error) {
	file, err := cluster.Load(path)
	if err != nil {
		return nil, err
	}
	identity, err := certs.AsAuthority(certs.Beside(path))
	if err != nil {
		return nil, err
	}
	e := &Editor{File: file, out: out, network: peers.NewStrict(file, certs.Operator, identity).Over(over)}
	defer e.Close()
	return ask(ctx, e, protocol.ChangeNodes, &protocol.ChangeRequest{})
}

// awaitLeases returns once each node has a roster as new as that given, or has no lease on an older one. It names the latter.
func (e *Editor) awaitLeases(ctx context.Context, least protocol.Roster) {
	switch late := strings.Join(e.unaware(ctx, least), ", "); {
	case late == "":
	case ctx.Err() != nil:
		fmt.Fprintf(e.out, "These nodes did not confirm that, and may accept a revoked certificate for up to %v more: %s.\n", protocol.Lease, late)
	default:
		fmt.Fprintf(e.out, "These nodes did not confirm that, and serve no gateway and no state until they hear from the others: %s.\n", late)
	}
}

// unaware returns the nodes that do not confirm within a lease that their roster is as new as that given. It tells them of a new operator.
func (e *Editor) unaware(ctx context.Context, least protocol.Roster) (names []string) {
	ctx, cancel := context.WithTimeout(ctx, protocol.Lease+protocol.LeaseMargin)
	defer cancel()
	late := slices.Clone(e.network.Members())
	for len(late) > 0 && wait.For(ctx, pollInterval) {
		known := health.AskAll(late, protocol.WatchRoster, &protocol.Roster{Version: math.MaxUint64, OldestOperator: least.OldestOperator})
		late = slices.DeleteFunc(late, func(m *peers.Member) bool {
			r := known[m.Name]
			return r != nil && r.Version >= least.Version && r.OldestOperator >= least.OldestOperator
		})
	}
	for _, m := range late {
		names = append(names, m.Name)
	}
	return names
}
