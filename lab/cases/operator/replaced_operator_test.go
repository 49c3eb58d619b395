//go:build slow

package operator_test

import (
	"cmp"
	"context"
	"math"
	"os"
	"path/filepath"
	"testing"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/internal/platform/certs"
	"weft.dev/weft/internal/platform/peers"
)

// No network can revoke its own authority, but a recovery makes a new one, and keeps the state.
// Its first certificate has a lower number than any replacement's, so the old revocation must not be carried over.
func TestARecoveryShutsOutTheOldAuthorityAndAdmitsTheOperator(t *testing.T) {
	t.Parallel()
	n := start(t, devnet.Config{Shape: cluster.Shape{Sequencers: 1, Groups: 1, Replicas: 1}, Retention: 4 * time.Second})
	backup, recovered, counter := filepath.Join(t.TempDir(), "backup"), t.TempDir(), n.deployCounter()
	n.awaitSealed(n.count(counter))
	n.Weft("operator", "replace", "--cluster", n.ClusterFile)
	n.Weft("backup", "--cluster", n.ClusterFile, "--to", backup)
	n.Stop()
	stolen := t.TempDir() // a copy of the authority's key, and the newest certificate that it can make
	n.Must(cmp.Or(os.CopyFS(stolen, os.DirFS(certs.Beside(n.ClusterFile))), certs.RenewOperator(stolen, math.MaxUint64-1)))

	n.Weft("recover", "--from", backup, "--out", recovered)
	n.restoreAndStart(backup, recovered)
	identity, err := certs.Load(stolen, certs.Operator, cluster.Operator)
	n.Must(err)
	operator, err := certs.Load(certs.Beside(n.ClusterFile), certs.Operator, cluster.Operator)
	n.Must(err)
	identity.RootCAs = operator.RootCAs // which are public: it is the nodes that must refuse
	thief := peers.New(n.File, certs.Operator, identity)
	defer thief.Close()
	for _, member := range thief.Members() {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		if _, err := protocol.Health.Call(ctx, member.Peer, new(protocol.None)); err == nil {
			t.Errorf("%s answers a certificate of the old authority", member.Name)
		} else {
			t.Log(err)
		}
		cancel()
	}
	n.Weft("team", "add", "first", "--cluster", n.ClusterFile)
	n.Weft("operator", "replace", "--cluster", n.ClusterFile)
	n.Weft("team", "add", "second", "--cluster", n.ClusterFile)
}
