package membership_test

import (
	"cmp"
	"os"
	"path/filepath"
	"testing"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/ops/membership"
	"weft.dev/weft/internal/ops/roles/rolestest"
	"weft.dev/weft/internal/platform/certs"
	"weft.dev/weft/internal/platform/rpc"
	"weft.dev/weft/lab/known"
)

// A replacement reads no clock. Each certificate here is made, copied and lost, and must work until it is replaced.
func TestALostCertificateIsRevokedHoweverItWasMade(t *testing.T) {
	t.Parallel()
	c := rolestest.Start(t, cluster.Shape{})
	dir := certs.Beside(c.Path)
	lose := func() error { return os.Remove(filepath.Join(dir, "operator.crt")) }
	interrupt := func() error {
		serial, err := certs.OperatorSerial(dir)
		return cmp.Or(err, certs.IssueOperator(dir, certs.NextSerial(serial)))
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
		if err := cmp.Or(lose(), membership.ReplaceOperator(t.Context(), c.Path, t.Output())); err != nil {
			t.Fatal(err)
		}
		if err := call(); rpc.CodeOf(err) != rpc.Denied {
			t.Errorf("the lost certificate made by %s gave %v", made.by, err)
		}
	}
}

// "weft certs" makes such a certificate if the folder has none, and the log never hears of it.
func TestALostCertificateFromAClockThatWasAheadIsRevoked(t *testing.T) {
	t.Parallel()
	c := rolestest.Start(t, cluster.Shape{})
	dir := certs.Beside(c.Path)
	if err := certs.IssueOperator(dir, uint64(time.Now().Add(24*time.Hour).UnixNano())); err != nil {
		t.Fatal(err)
	}
	thief := c.Dial(certs.Operator)
	if err := cmp.Or(os.Remove(filepath.Join(dir, "operator.crt")), membership.ReplaceOperator(t.Context(), c.Path, t.Output())); err != nil {
		t.Fatal(err)
	}
	if _, err := protocol.Health.Call(t.Context(), thief.Member("sequencer-0").Peer, &protocol.None{}); rpc.CodeOf(err) != rpc.Denied {
		t.Errorf("the lost certificate gave %v", err)
	}
}

func TestANodeIsRemovedWithTheOperatorsCertificateAlone(t *testing.T) {
	t.Parallel()
	c := rolestest.Start(t, cluster.Shape{Relays: 1, Gateways: 1})
	path := filepath.Join(t.TempDir(), cluster.FileName)
	err := cmp.Or(c.File.Save(path), os.Mkdir(certs.Beside(path), 0o700))
	for _, name := range certs.Files(certs.Operator) {
		err = cmp.Or(err, os.Link(filepath.Join(certs.Beside(c.Path), name), filepath.Join(certs.Beside(path), name)))
	}
	if err != nil {
		t.Fatal(err)
	}
	e, err := membership.Open(t.Context(), path, t.Output())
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
	t.Parallel()
	for _, lost := range []string{"operator.crt", "operator.serial"} {
		if err := replaceAfterAnEarlierLog(t, lost); rpc.CodeOf(err) != rpc.Denied {
			t.Errorf("without %s, the old certificate gave %v", lost, err)
		}
	}
}

func TestACertificateFromAnEarlierLogIsRevokedThoughTheFolderHasForgottenIt(t *testing.T) {
	known.Bug(t, 270)
	if err := replaceAfterAnEarlierLog(t, "operator.crt", "operator.serial"); rpc.CodeOf(err) != rpc.Denied {
		t.Errorf("the old certificate gave %v", err)
	}
}

// replaceAfterAnEarlierLog returns what the old certificate gets after the loss of some files and a replacement.
func replaceAfterAnEarlierLog(t *testing.T, lost ...string) error {
	c := rolestest.Start(t, cluster.Shape{})
	dir := certs.Beside(c.Path)
	err := certs.IssueOperator(dir, certs.NextSerial(0)+3)
	holder := c.Dial(certs.Operator)
	for _, name := range lost {
		err = cmp.Or(err, os.Remove(filepath.Join(dir, name)))
	}
	if err := cmp.Or(err, membership.ReplaceOperator(t.Context(), c.Path, t.Output())); err != nil {
		t.Fatal(err)
	}
	_, err = protocol.Health.Call(t.Context(), holder.Member("sequencer-0").Peer, &protocol.None{})
	return err
}
