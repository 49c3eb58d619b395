//go:build slow

// Package e2e runs real Ethereum clients, from npm, against a network of real processes.
package e2e

import (
	"os"
	"os/exec"
	"regexp"
	"strconv"
	"sync"
	"testing"

	"github.com/gofrs/flock"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/lab/keep"
)

// groups is more than a scenario has accounts, so that one is always unrelated to it.
const groups = 16

func TestRealClients(t *testing.T) {
	needClients(t)
	t.Parallel()
	dependOn(t, ".", "contracts", "ignition/modules", "scenarios", "tools")
	config, network := start(t, devnet.Config{Shape: cluster.Shape{Groups: groups, Replicas: 2}})
	url := network.URLs()[0]
	env := []string{"WEFT=" + config.Binary, "WEFT_DIR=" + config.Dir, "WEFT_RPC=" + url, "WEFT_GROUPS=" + strconv.Itoa(groups)}
	run(t, env, "node", "--test-reporter=spec", "clients.test.js")
}

// Asking for the latest block waits for that block's end, which would be most of a send's time.
func TestViemSendsWithoutTheLatestBlock(t *testing.T) {
	needClients(t)
	t.Parallel()
	dependOn(t, ".")
	_, network := start(t, devnet.Config{Shape: cluster.Shape{Groups: 2, Replicas: 1}})
	output := run(t, nil, "node", "sendandwait.js", network.URLs()[0], "3")
	if !regexp.MustCompile(`viem: .* took eth_fillTransaction, eth_sendRawTransaction, eth_getTransactionReceipt\n`).MatchString(output) {
		t.Fatal("want three requests")
	}
}

func TestTheSwapExample(t *testing.T) {
	dependOn(t, "../examples/swap")
	_, network := start(t, devnet.Config{})
	output := run(t, nil, "go", "run", "../examples/swap", "--rpc", network.URLs()[0])
	if !regexp.MustCompile(`(?s)committed.*gold -1000000, silver \+996999.*groups \[\d \d \d.*reverted.*gold \+0, silver \+0`).MatchString(output) {
		t.Fatal("want one swap that commits on three groups or more, and one that changes nothing")
	}
}

var install = sync.OnceValues(func() ([]byte, error) {
	lock := flock.New("package.json", flock.SetFlag(os.O_RDONLY)) // the slow tests are processes of their own
	if err := lock.Lock(); err != nil {
		return nil, err
	}
	defer lock.Unlock()
	return exec.Command("npm", "install", "--no-save").CombinedOutput()
})

func needClients(t *testing.T) {
	if _, err := exec.LookPath("npm"); err != nil || testing.Short() {
		t.Skip("needs Node.js and npm, and a minute or two")
	}
	if output, err := install(); err != nil {
		t.Fatalf("npm install: %v\n%s", err, output)
	}
}

// dependOn keeps go test from reusing a result after a change to files that only other processes read.
func dependOn(t *testing.T, folders ...string) {
	for _, folder := range folders {
		if _, err := os.ReadDir(folder); err != nil {
			t.Fatal(err)
		}
	}
}

func start(t *testing.T, config devnet.Config) (devnet.Config, *devnet.Network) {
	keep.IfFailed(t)
	binary, err := devnet.Build(t.Context(), t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	config.Dir, config.Binary = t.TempDir(), binary
	network, err := devnet.Start(t.Context(), config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(network.Stop)
	return config, network
}

func run(t *testing.T, env []string, command ...string) string {
	cmd := exec.CommandContext(t.Context(), command[0], command[1:]...)
	cmd.Env = append(os.Environ(), env...)
	output, err := cmd.CombinedOutput()
	t.Logf("%s", output)
	if err != nil {
		t.Fatalf("%v: %v", command, err)
	}
	return string(output)
}
