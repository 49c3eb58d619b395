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

func TestALostCertificateIsRevokedWhateverTheClockSays(t *testing.T) {
	t.Parallel()
	c := rolestest.Start(t, cluster.Shape{})
	for _, wrong := range []time.Duration{-time.Hour, 24 * time.Hour, 0} {
		thief := c.Dial(certs.Operator)
		err := os.Remove(filepath.Join(certs.Beside(c.Path), "operator.crt"))
		if err := cmp.Or(err, membership.ReplaceOperatorAt(t.Context(), c.Path, func() time.Time { return time.Now().Add(wrong) }, t.Output())); err != nil {
			t.Fatalf("with a clock that is off by %v: %v", wrong, err)
		}
		if _, err := protocol.Health.Call(t.Context(), thief.Member("sequencer-0").Peer, &protocol.None{}); rpc.CodeOf(err) != rpc.Denied {
			t.Errorf("with a clock that is off by %v, the lost certificate gave %v", wrong, err)
		}
	}
}

// "weft certs" makes such a certificate if the folder has none, and the log never hears of it.
func TestALostCertificateFromAClockThatWasAheadIsRevoked(t *testing.T) {
	known.Bug(t, 260)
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
