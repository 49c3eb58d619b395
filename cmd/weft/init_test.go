package main

import (
	"os"
	"path/filepath"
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
