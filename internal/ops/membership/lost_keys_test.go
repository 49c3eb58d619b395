package membership_test

import (
	"cmp"
	"math"
	"os"
	"path/filepath"
	"testing"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/ops/membership"
	"weft.dev/weft/internal/ops/roles/rolestest"
	"weft.dev/weft/internal/platform/certs"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/rpc"
)

// A replacement reads no clock. Each certificate here is made, copied and lost, and must work until it is replaced.
func TestALostCertificateIsRevokedHoweverItWasMade(t *testing.T) {
	if clocktest.Run(t, TestALostCertificateIsRevokedHoweverItWasMade) {
		return
	}
	c := rolestest.Start(t, cluster.Shape{})
	dir := certs.Beside(c.Path)
	lose := func() error { return os.Remove(filepath.Join(dir, "operator.crt")) }
	interrupt := func() error {
		roster, _, err := peers.AskLeader(t.Context(), c.Dial(certs.Operator), protocol.ChangeNodes, &protocol.ChangeRequest{})
		if err != nil {
			return err
		}
		return certs.IssueOperator(dir, certs.NextSerial(roster.Log, roster.OldestOperator))
	}
	for _, made := range []struct {
		by   string
		make func() error
	}{
		{"a first replacement that was interrupted", interrupt},
		{"a replacement", func() error { return nil }},
		{"a later replacement that was interrupted", interrupt},
		{"weft certs after a replacement", func() error { return cmp.Or(lose(), certs.Make(dir, nil)) }},
		{"weft certs after an interruption", func() error { return cmp.Or(interrupt(), lose(), certs.Make(dir, nil)) }},
	} {
		if err := made.make(); err != nil {
			t.Fatal(err)
		}
		holder := c.Dial(certs.Operator)
		call := func() error {
			_, err := protocol.Health.Call(t.Context(), holder.Member("sequencer-0").Peer, &protocol.None{})
			return err
		}
		if err := call(); err != nil {
			t.Fatalf("the certificate made by %s does not work: %v", made.by, err)
		}
		if err := cmp.Or(lose(), membership.ReplaceOperator(t.Context(), clocktest.Sockets(), c.Path, t.Output())); err != nil {
			t.Fatal(err)
		}
		if err := call(); rpc.CodeOf(err) != rpc.Denied {
			t.Errorf("the lost certificate made by %s gave %v", made.by, err)
		}
	}
}

// "weft certs" makes such a certificate if the folder has none, and the log never hears of it.
func TestALostCertificateFromAClockThatWasAheadIsRevoked(t *testing.T) {
	if clocktest.Run(t, TestALostCertificateFromAClockThatWasAheadIsRevoked) {
		return
	}
	c := rolestest.Start(t, cluster.Shape{})
	dir := certs.Beside(c.Path)
	if err := certs.IssueOperator(dir, uint64(time.Now().Add(24*time.Hour).UnixNano())); err != nil {
		t.Fatal(err)
	}
	thief := c.Dial(certs.Operator)
	if err := cmp.Or(os.Remove(filepath.Join(dir, "operator.crt")), membership.ReplaceOperator(t.Context(), clocktest.Sockets(), c.Path, t.Output())); err != nil {
		t.Fatal(err)
	}
	if _, err := protocol.Health.Call(t.Context(), thief.Member("sequencer-0").Peer, &protocol.None{}); rpc.CodeOf(err) != rpc.Denied {
		t.Errorf("the lost certificate gave %v", err)
	}
}

func TestANodeIsRemovedWithTheOperatorsCertificateAlone(t *testing.T) {
	if clocktest.Run(t, TestANodeIsRemovedWithTheOperatorsCertificateAlone) {
		return
	}
	c := rolestest.Start(t, cluster.Shape{Relays: 1, Gateways: 1})
	path := filepath.Join(t.TempDir(), cluster.FileName)
	err := cmp.Or(c.File.Save(path), os.Mkdir(certs.Beside(path), 0o700))
	for _, name := range certs.Files(certs.Operator) {
		err = cmp.Or(err, os.Link(filepath.Join(certs.Beside(c.Path), name), filepath.Join(certs.Beside(path), name)))
	}
	if err != nil {
		t.Fatal(err)
	}
	e, err := membership.OpenOver(t.Context(), clocktest.Sockets(), path, t.Output())
	if err != nil {
		t.Fatal(err)
	}
	defer e.Close()
	if err := e.Remove(t.Context(), "relay-0", false); err != nil {
		t.Fatal(err)
	}
	if saved, err := cluster.Load(path); err != nil || len(saved.WithRole(cluster.Relay)) > 0 {
		t.Errorf("the cluster file was not brought up to date: %v", err)
	}
}

// The folder has served an earlier log, so its certificate has a number that this log has never heard of.
func TestACertificateFromAnEarlierLogIsRevoked(t *testing.T) {
	if clocktest.Run(t, TestACertificateFromAnEarlierLogIsRevoked) {
		return
	}
	for _, lost := range []string{"operator.crt", "operator.serial"} {
		replaceAfterAnEarlierLog(t, lost)
	}
}

func TestACertificateFromAnEarlierLogIsRevokedThoughTheFolderHasForgottenIt(t *testing.T) {
	if clocktest.Run(t, TestACertificateFromAnEarlierLogIsRevokedThoughTheFolderHasForgottenIt) {
		return
	}
	replaceAfterAnEarlierLog(t, "operator.crt", "operator.serial")
	replaceAfterAnEarlierLog(t, "operator.key", "operator.serial")
}

// replaceAfterAnEarlierLog loses some files, and replaces the certificates of two earlier logs, whose numbers lie on either side of this one's.
func replaceAfterAnEarlierLog(t *testing.T, lost ...string) {
	c := rolestest.Start(t, cluster.Shape{})
	dir := certs.Beside(c.Path)
	var holders []*peers.Network
	for _, log := range []uint64{1, math.MaxUint64 - 1<<32} {
		for _, count := range []uint64{1, 9} {
			if err := certs.IssueOperator(dir, certs.NextSerial(log, 0)+count); err != nil {
				t.Fatal(err)
			}
			holders = append(holders, c.Dial(certs.Operator))
		}
	}
	// If this log took up that number, a replacement would count on from it, and stay below the same holder's next.
	if _, _, err := peers.AskLeader(t.Context(), holders[2], protocol.ChangeNodes, &protocol.ChangeRequest{RevokeOperators: true}); rpc.CodeOf(err) != rpc.Invalid {
		t.Errorf("a revocation by a certificate of another log gave %v", err)
	}
	for _, name := range lost {
		if err := os.Remove(filepath.Join(dir, name)); err != nil {
			t.Fatal(err)
		}
	}
	if err := membership.ReplaceOperator(t.Context(), clocktest.Sockets(), c.Path, t.Output()); err != nil {
		t.Fatal(err)
	}
	call := func(n *peers.Network) error {
		_, err := protocol.Health.Call(t.Context(), n.Member("sequencer-0").Peer, &protocol.None{})
		return err
	}
	for i, holder := range holders {
		if err := call(holder); rpc.CodeOf(err) != rpc.Denied {
			t.Errorf("without %v, old certificate %d gave %v", lost, i, err)
		}
	}
	if err := call(c.Dial(certs.Operator)); err != nil {
		t.Errorf("without %v, the new certificate gave %v", lost, err)
	}
}
