package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"weft.dev/weft/internal/model/cluster"
)

func TestAListOfMachinesMayComeFromWindows(t *testing.T) {
	path := filepath.Join(t.TempDir(), "machines.txt")
	if err := os.WriteFile(path, []byte("\ufeffm1 zone=a\r\nm2\r\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	if machines, err := readMachines(path); err != nil || len(machines) != 2 || machines[0].Address != "m1" || machines[0].Zone != "a" {
		t.Errorf("got %+v, %v", machines, err)
	}
}

func TestFundsReplaceNothingButABalance(t *testing.T) {
	genesis, address := cluster.StandardGenesis(), cluster.Multicall3.Hex()
	if err := fund(genesis, []string{address + "=1"}); err != nil || genesis[cluster.Multicall3].Code == nil || genesis[cluster.Multicall3].Balance == nil {
		t.Errorf("the contract is now %+v: %v", genesis[cluster.Multicall3], err)
	}
	if err := fund(genesis, []string{address + "=1", strings.ToLower(address) + "=2"}); err == nil {
		t.Error("an account was funded twice")
	}
}
