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
	n.Dir, n.machines = t.TempDir(), map[string]*exec.Cmd{}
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

	n.Must(os.CopyFS(filepath.Join(n.Dir, "etc"), os.DirFS(filepath.Join(out, "machines"))))
	for _, machine := range machines {
		n.Up(machine, filepath.Join(n.Dir, "etc", machine))
	}
	for _, member := range file.Nodes {
		n.AwaitReady(member.Name)
	}
	return n
}

// Up runs weft up for a machine of a network from Init, given the folder that stands for its /etc/weft.
func (n *Net) Up(machine, home string) {
	n.T.Helper()
	dir := filepath.Join(n.Dir, machine)
	n.Install(machine, n.Binary())
	up := exec.Command(n.link(machine), "up", "--cluster", filepath.Join(home, cluster.FileName), "--machine", machine, "--dir", dir)
	up.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGINT}
	n.Must(launch.Spawn(up))
	n.machines[machine] = up
	n.T.Cleanup(func() {
		if control, err := launch.Attach(dir); err == nil && up.ProcessState == nil {
			_, _ = control.Do(context.Background(), launch.Kill, launch.All)
		}
		_ = up.Process.Signal(os.Interrupt)
		_ = up.Wait()
	})
}

// link is the path by which a machine runs weft.
func (n *Net) link(machine string) string { return filepath.Join(n.Dir, "weft-on-"+machine) }

// Install points a machine's link to a binary, as an operator does for an upgrade.
func (n *Net) Install(machine, binary string) {
	n.T.Helper()
	n.Must(os.Symlink(binary, n.link(machine)+".new"))
	n.Must(os.Rename(n.link(machine)+".new", n.link(machine)))
}

// KillMachine kills a machine's weft up, and with it the nodes.
func (n *Net) KillMachine(machine string) {
	n.T.Helper()
	n.Must(n.machines[machine].Process.Kill())
	_ = n.machines[machine].Wait() // it was killed
}
