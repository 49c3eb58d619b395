//go:build slow

package operator_test

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/internal/ops/launch"
	"weft.dev/weft/internal/platform/certs"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/lab/testnet"
)

// These are the steps of "Replacing the authority" in docs/nodes.md.
func TestAStolenAuthorityIsShutOutOfARunningNetwork(t *testing.T) {
	n := testnet.Start(t, devnet.Config{Shape: cluster.Shape{Sequencers: 3, Gateways: 1, Groups: 1, Replicas: 1}})
	read := func(dir, name string) []byte {
		data, err := os.ReadFile(filepath.Join(dir, name))
		n.Must(err)
		return data
	}
	write := func(dir, name string, data []byte) { n.Must(os.WriteFile(filepath.Join(dir, name), data, 0o600)) }
	saves := func() bool {
		_, err := n.Client(0).Try("eth_sendRawTransactionSync", testnet.Call(common.Address{1}, nil))
		return err == nil
	}
	inUse := certs.Beside(n.ClusterFile)
	n.Weft("operator", "replace", "--cluster", n.ClusterFile) // as the thief may have
	stolen, err := certs.AsAuthority(inUse)
	n.Must(err)

	newFile := filepath.Join(t.TempDir(), cluster.FileName)
	write(filepath.Dir(newFile), cluster.FileName, read(filepath.Split(n.ClusterFile)))
	n.Weft("certs", "--cluster", newFile)
	if tokens, _ := filepath.Glob(filepath.Join(filepath.Dir(newFile), "machines", "*", "founding", "sequencer-*")); tokens != nil {
		t.Errorf("the new files would let a second log be founded: %v", tokens)
	}
	fresh := certs.Beside(newFile)
	restartInTurn := func(before func(name string)) {
		for _, member := range n.File.Nodes {
			before(member.Name)
			n.Restart(member.Name)
			n.Until("a transaction is saved", saves)
		}
	}
	write(inUse, "ca.crt", slices.Concat(read(inUse, "ca.crt"), read(fresh, "ca.crt")))
	restartInTurn(func(string) {})
	restartInTurn(func(name string) {
		write(inUse, name+".crt", read(fresh, name+".crt"))
		write(inUse, name+".key", read(fresh, name+".key"))
	})
	stolen.RootCAs.AppendCertsFromPEM(read(fresh, "ca.crt")) // which is no secret
	answering := func() (count int) {
		thief := peers.New(n.File, certs.Operator, stolen)
		defer thief.Close()
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		for _, m := range thief.Members() {
			if _, err := protocol.Health.Call(ctx, m.Peer, new(protocol.None)); err == nil {
				count++
			}
		}
		return count
	}
	n.Until("every node still answers the thief", func() bool { return answering() == len(n.File.Nodes) })
	write(inUse, "ca.crt", read(fresh, "ca.crt"))
	restartInTurn(func(string) {})
	n.AwaitReady(launch.All)

	if count := answering(); count > 0 {
		t.Errorf("%d nodes answer the thief", count)
	}
	n.Weft("operator", "replace", "--cluster", newFile)
	n.Weft("team", "list", "--cluster", newFile)
}
