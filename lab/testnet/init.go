package testnet

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/internal/ops/launch"
)

// Init makes a network as an operator would, and so with the limits of a real one. It gives weft init only the chain ID Private, ports,
// and these flags. Its five machines are addresses of 127.0.0.0/8, each with a weft up of its own.
func Init(t *testing.T, flags ...string) *Net {
	t.Helper()
	n := newNet(t)
	n.Dir, n.machines = t.TempDir(), map[string]*launch.Control{}
	var machines []string
	subnet := fmt.Sprintf("127.%d.%d.", 100+rand.IntN(100), rand.IntN(250))
	for i := range 5 {
		machines = append(machines, fmt.Sprint(subnet, i+1))
	}
	list, out := filepath.Join(n.Dir, "machines.txt"), filepath.Join(n.Dir, "weft-cluster")
	n.Must(os.WriteFile(list, []byte(strings.Join(machines, "\n")), 0o600))
	n.Weft(append([]string{"init", list, "--out", out, "--chain-id", fmt.Sprint(Private), "--base-port", "28100", "--port", "28545"}, flags...)...)
	path := filepath.Join(out, cluster.FileName)
	file, err := cluster.Load(path)
	n.Must(err)
	n.Network = &devnet.Network{Control: &launch.Control{ClusterFile: path}, File: file}

	for _, machine := range machines {
		up := exec.Command(n.Binary(), "up", "--cluster", filepath.Join(out, "machines", machine, cluster.FileName), "--machine", machine, "--dir", filepath.Join(n.Dir, machine))
		up.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGINT}
		n.Must(launch.Spawn(up))
		t.Cleanup(func() {
			if control := n.machines[machine]; control != nil {
				_, _ = control.Do(context.Background(), launch.Kill, launch.All)
			}
			_ = up.Process.Signal(os.Interrupt)
			_ = up.Wait()
		})
	}
	for _, member := range file.Nodes {
		n.AwaitReady(member.Name)
	}
	for _, machine := range machines {
		n.machines[machine], err = launch.Attach(filepath.Join(n.Dir, machine))
		n.Must(err)
	}
	return n
}
