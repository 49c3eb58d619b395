//go:build slow

package operator_test

import (
	"context"
	"crypto/tls"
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
	n.Until("every node still answers the thief", func() bool { return answering(n, stolen) == len(n.File.Nodes) })
	write(inUse, "ca.crt", read(fresh, "ca.crt"))
	restartInTurn(func(string) {})
	n.AwaitReady(launch.All)

	if count := answering(n, stolen); count > 0 {
		t.Errorf("%d nodes answer the thief", count)
	}
	n.Weft("operator", "replace", "--cluster", newFile)
	n.Weft("team", "list", "--cluster", newFile)
}

// answering counts the nodes that answer an operator.
func answering(n *testnet.Net, identity *tls.Config) (count int) {
	operator := peers.New(n.File, certs.Operator, identity)
	defer operator.Close()
	ctx, cancel := context.WithTimeout(n.T.Context(), time.Minute)
	defer cancel()
	for _, m := range operator.Members() {
		if _, err := protocol.Health.Call(ctx, m.Peer, new(protocol.None)); err == nil {
			count++
		}
	}
	return count
}

// The same steps, where machines have keys of their own, and one has made a node's certificate.
func TestAStolenAuthorityIsShutOutOfANetworkOfMachines(t *testing.T) {
	n := testnet.Init(t, "--groups", "1", "--sequencers", "3", "--history", "1")
	read := func(path ...string) []byte {
		data, err := os.ReadFile(filepath.Join(path...))
		n.Must(err)
		return data
	}
	write := func(data []byte, path ...string) { n.Must(os.WriteFile(filepath.Join(path...), data, 0o600)) }
	n.Operate("group", "add")
	n.Operate("heal", "pause")
	refresh(n)
	old := certs.Beside(n.ClusterFile)
	stolen, err := certs.AsAuthority(old)
	n.Must(err)

	newFile := filepath.Join(t.TempDir(), cluster.FileName)
	fresh := certs.Beside(newFile)
	n.Must(os.Mkdir(fresh, 0o700))
	write(read(n.ClusterFile), newFile)
	write(read(old, certs.CheckpointsFile), fresh, certs.CheckpointsFile)
	n.Weft("certs", "--cluster", newFile)
	restartAfter := func(change func(inUse, made string)) {
		for _, m := range n.File.Machines {
			change(filepath.Join(n.Dir, "etc", m.Address, "certs"), filepath.Join(filepath.Dir(newFile), "machines", m.Address, "certs"))
		}
		n.Operate("restart")
	}
	both := slices.Concat(read(old, "ca.crt"), read(fresh, "ca.crt"))
	write(both, old, "ca.crt")
	restartAfter(func(inUse, _ string) { write(both, inUse, "ca.crt") })
	restartAfter(func(inUse, made string) {
		files, err := os.ReadDir(made)
		n.Must(err)
		for _, file := range files {
			if file.Name() != "ca.crt" {
				write(read(made, file.Name()), inUse, file.Name())
			}
		}
	})
	stolen.RootCAs.AppendCertsFromPEM(both)
	n.Until("every node still answers the thief", func() bool { return answering(n, stolen) == len(n.File.Nodes) })
	n.ClusterFile = newFile
	n.Operate("operator", "replace")
	restartAfter(func(inUse, made string) { write(read(made, "ca.crt"), inUse, "ca.crt") })

	if count := answering(n, stolen); count > 0 {
		t.Errorf("%d nodes answer the thief", count)
	}
	n.Operate("operator", "replace")
	n.Operate("heal", "resume")
	n.Operate("group", "add")                                                                     // with the machines' new keys
	n.Operate("node", "add", "extra", "--role", "relay", "--machine", n.File.Machines[0].Address) // with a grant that is sealed for one
}
