package membership

import (
	"context"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/certs"
	"weft.dev/weft/internal/platform/health"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/wait"
)

// confirmTime is how long the nodes get to hear of a revocation.
const confirmTime = 3 * time.Second

// ReplaceOperator makes a new certificate for the operator beside a cluster file, and revokes all the earlier ones.
// It needs the authority's key, but not the old certificate.
func ReplaceOperator(ctx context.Context, path string, out io.Writer) error {
	return replaceOperator(ctx, path, time.Now, out)
}

func replaceOperator(ctx context.Context, path string, clock func() time.Time, out io.Writer) error {
	dir := certs.Beside(path)
	serial, err := nextSerial(ctx, path, clock, out)
	if err != nil {
		return fmt.Errorf("nothing is changed, and the old certificates still work: %w", err)
	}
	if err := certs.IssueOperator(dir, serial); err != nil {
		return err
	}
	notRevoked := func(err error) error {
		return fmt.Errorf("%s has a new certificate, but the old ones may still work: run this again. %w", dir, err)
	}
	e, err := Open(ctx, path, out)
	if err != nil {
		return notRevoked(err)
	}
	defer e.Close()
	roster, err := ask(ctx, e, protocol.ChangeNodes, &protocol.ChangeRequest{RevokeOperators: true})
	if err != nil {
		return notRevoked(err)
	}
	fmt.Fprintf(out, "%s has the operator's new certificate, and all earlier ones are revoked. Restart any tool that keeps running, such as \"weft backup\".\n", dir)
	if late := e.unaware(ctx, func(r *protocol.Roster) bool { return r.OldestOperator >= roster.OldestOperator }); len(late) > 0 {
		fmt.Fprintf(out, "These nodes did not confirm that, and will refuse the old ones once they hear from the others: %s.\n", strings.Join(late, ", "))
	}
	return nil
}

// nextSerial returns a serial number above those of all earlier certificates, since only lower ones are revoked. Those are
// the times of their making. The last may be lost and this clock behind, so the log and the authority are asked too.
func nextSerial(ctx context.Context, path string, clock func() time.Time, out io.Writer) (uint64, error) {
	file, err := cluster.Load(path)
	if err != nil {
		return 0, err
	}
	identity, founded, err := certs.AsAuthority(certs.Beside(path))
	if err != nil {
		return 0, err
	}
	e := &Editor{File: file, out: out, network: peers.NewStrict(file, certs.Operator, identity)}
	defer e.Close()
	roster, err := ask(ctx, e, protocol.ChangeNodes, &protocol.ChangeRequest{})
	if err != nil {
		return 0, err
	}
	asking, cancel := context.WithTimeout(ctx, changeTimeout)
	defer cancel()
	head, err := e.network.Latest(asking)
	if err != nil {
		return 0, err
	}
	now := clock()
	for _, past := range []time.Time{founded, time.Unix(int64(head.Time), 0)} {
		if now.Before(past) {
			now = past.Add(time.Minute) // both are rounded down, and the first certificate is made a moment after the authority
		}
	}
	old, _ := certs.OperatorSerial(certs.Beside(path)) // it may be lost
	return max(uint64(now.UnixNano()), old+1, roster.OldestOperator+1), nil
}

// unaware returns the nodes that do not confirm in time that their roster has a change.
func (e *Editor) unaware(ctx context.Context, has func(*protocol.Roster) bool) (names []string) {
	ctx, cancel := context.WithTimeout(ctx, confirmTime)
	defer cancel()
	late := slices.Clone(e.network.Members())
	for len(late) > 0 && wait.For(ctx, pollInterval) {
		known := health.AskAll(late, protocol.WatchRoster, &protocol.Roster{Version: math.MaxUint64})
		late = slices.DeleteFunc(late, func(m *peers.Member) bool { return known[m.Name] != nil && has(known[m.Name]) })
	}
	for _, m := range late {
		names = append(names, m.Name)
	}
	return names
}
