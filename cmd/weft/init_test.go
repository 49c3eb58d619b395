package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"weft.dev/weft/internal/model/cluster"
)

func TestInitTakesTheDevChainIDOnlyIfToldTo(t *testing.T) {
	for flag, isDev := range map[string]bool{"--groups=1": false, "--chain-id=31337": true, "--dev-accounts": true} {
		dir := t.TempDir()
		machines, out := filepath.Join(dir, "machines"), filepath.Join(dir, "out")
		if err := os.WriteFile(machines, []byte("a\nb\nc\nd\ne\n"), 0o644); err != nil {
			t.Fatal(err)
		}
		cmd := initCommand()
		cmd.SetArgs([]string{machines, "--out", out, flag})
		if err := cmd.Execute(); err != nil {
			t.Fatal(err)
		}
		file, err := cluster.Load(filepath.Join(out, cluster.FileName))
		if err != nil {
			t.Fatal(err)
		}
		if (file.ChainID == cluster.DevChainID) != isDev || file.Limits.AllowUnprotectedTxs {
			t.Errorf("with %s the chain ID is %d, and the limits are %+v", flag, file.ChainID, file.Limits)
		}
	}
}

// Bug 33.
func TestInitMakesNoNetworkWithoutHistory(t *testing.T) {
	layOut := func(machines string, flags ...string) (*cluster.File, error) {
		dir := t.TempDir()
		list, out := filepath.Join(dir, "machines"), filepath.Join(dir, "out")
		if err := os.WriteFile(list, []byte(machines), 0o644); err != nil {
			t.Fatal(err)
		}
		cmd := initCommand()
		cmd.SetArgs(append([]string{list, "--out", out, "--sequencers=1", "--replicas=1"}, flags...))
		if err := cmd.Execute(); err != nil {
			if _, absent := os.Stat(out); absent == nil {
				t.Errorf("the refusal of %v has left a folder", flags)
			}
			return nil, err
		}
		return cluster.Load(filepath.Join(out, cluster.FileName))
	}
	for _, machines := range []string{"a\n", "a sequencer gateway host\n", "a\nb\nc\nd\n"} {
		if file, err := layOut(machines); err != nil || len(file.WithRole(cluster.History)) == 0 {
			t.Errorf("%q gets no history node: %v", machines, err)
		}
		if _, err := layOut(machines, "--history=0"); err == nil || !strings.Contains(err.Error(), "needs a history node") {
			t.Errorf("--history 0 on %q ends with %v", machines, err)
		}
	}
}
