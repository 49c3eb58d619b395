package testnet

import (
	"bufio"
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"slices"
	"syscall"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/internal/ops/roles"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/ports"
	"weft.dev/weft/internal/platform/process"
	"weft.dev/weft/lab/fault"
)

func init() {
	ports.KeepReleased()
	os.Setenv(process.SynchronisedVariable, "true") // so that no test depends on whether this machine runs NTP
}

// Launch starts a dev network without waiting for it. Unless links is nil, the nodes take their faults from that switchboard.
func Launch(config devnet.Config, links *Links) (*devnet.Network, error) {
	if links == nil {
		return devnet.Launch(config)
	}
	config.Env = append(slices.Clone(config.Env), links.Variable())
	network, err := devnet.Launch(config)
	if err == nil {
		links.Introduce(network.File.Nodes)
	}
	return network, err
}

// LaunchFile is Launch for a new network with settings that weft dev does not have. It gives the file's nodes their ports.
func LaunchFile(file *cluster.File, links *Links, config devnet.Config) (*devnet.Network, error) {
	var ports ports.Reservation
	err := errors.Join(os.MkdirAll(config.Dir, 0o755), ports.Assign(file.Nodes), file.Save(devnet.ClusterFile(config.Dir)))
	if ports.Release(); err != nil {
		return nil, err
	}
	return Launch(config, links)
}

// SpreadOverZones deals the nodes to three zones, so each zone gets a third of each role and of each group.
func SpreadOverZones(nodes []cluster.Node) {
	for i := range nodes {
		nodes[i].Zone = fmt.Sprint("zone-", i%3)
	}
}

// ServeIfNode returns at once, unless the launcher has started this program as a node. Then it runs that node, and exits.
func ServeIfNode(adjust func(*node.Config)) {
	if len(os.Args) < 2 || os.Args[1] != "run" {
		return
	}
	flags := flag.NewFlagSet("run", flag.ExitOnError)
	file, name, dir := flags.String("cluster", "", ""), flags.String("name", "", ""), flags.String("dir", "", "")
	_ = flags.Parse(os.Args[2:])                                                        // it exits
	ctx, _ := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM) // for as long as the process lives
	config, err := node.Prepare(ctx, *file, *name, *dir)
	if err == nil {
		err = fault.Attach(&config)
	}
	if err == nil {
		adjust(&config)
		err = roles.ServeProcess(ctx, config)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "weft:", err)
		os.Exit(1)
	}
	os.Exit(0)
}

// UnderLoad has lab/promises load a running network while faults runs, and then judge every answer. The flags are its own.
// Calls may wait or fail until faults returns, and by then the network must be whole again.
// The judge is told of each node that Do kills meanwhile.
func (n *Net) UnderLoad(faults func(), flags ...string) {
	t := n.T
	t.Helper()
	must, dir := n.Must, t.TempDir()
	program, err := devnet.BuildPackage(t.Context(), dir, "weft.dev/weft/lab/promises")
	must(err)
	load := exec.CommandContext(t.Context(), program, append([]string{"-load", n.ClusterFile, "-record", filepath.Join(dir, "record.json.gz")}, flags...)...)
	load.Stderr = t.Output()
	input, err := load.StdinPipe()
	must(err)
	output, err := load.StdoutPipe()
	must(errors.Join(err, load.Start()))
	t.Cleanup(func() { _ = load.Wait() }) // if faults ends the test
	report := bufio.NewReader(output)
	_, err = report.ReadString('\n') // it prints its first line when the load has begun
	must(err)
	n.deaths = input
	faults()
	n.deaths = nil
	input.Close()
	verdicts, err := io.ReadAll(report)
	if err = errors.Join(err, load.Wait()); err != nil {
		t.Fatalf("lab/promises: %v\n%s", err, verdicts)
	}
}
