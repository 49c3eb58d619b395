// Package e2e runs real Ethereum clients, from npm, against a network of real processes.
package e2e

import (
	"os"
	"os/exec"
	"regexp"
	"strconv"
	"testing"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/devnet"
)

// groups is more than a scenario has accounts, so that one is always unrelated to it.
const groups = 16

func TestRealClients(t *testing.T) {
	if _, err := exec.LookPath("npm"); err != nil || testing.Short() {
		t.Skip("needs Node.js and npm, and a minute or two")
	}
	dependOn(t, ".", "contracts", "ignition/modules", "scenarios", "tools")
	run(t, nil, "npm", "install", "--no-save")
	config, url := start(t, cluster.Shape{Groups: groups, Replicas: 2})
	env := []string{"WEFT=" + config.Binary, "WEFT_DIR=" + config.Dir, "WEFT_RPC=" + url, "WEFT_GROUPS=" + strconv.Itoa(groups)}
	run(t, env, "node", "--test-reporter=spec", "clients.test.js")
}

func TestTheSwapExample(t *testing.T) {
	dependOn(t, "../examples/swap")
	_, url := start(t, cluster.Shape{})
	output := run(t, nil, "go", "run", "../examples/swap", "--rpc", url)
	if !regexp.MustCompile(`(?s)committed.*gold -1000000, silver \+996999.*groups \[\d \d \d.*reverted.*gold \+0, silver \+0`).MatchString(output) {
		t.Fatal("want one swap that commits on three groups or more, and one that changes nothing")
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

func start(t *testing.T, shape cluster.Shape) (config devnet.Config, url string) {
	binary, err := devnet.Build(t.Context(), t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	config = devnet.Config{Dir: t.TempDir(), Binary: binary, Shape: shape}
	network, err := devnet.Start(t.Context(), config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(network.Stop)
	return config, network.URLs()[0]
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
