package main

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/layout"
)

func TestARecoveryOnOtherMachinesKeepsEachGroupsReplicas(t *testing.T) {
	machines := filepath.Join(t.TempDir(), "machines")
	if err := os.WriteFile(machines, []byte("a\nb\nc\nd\n"), 0o644); err != nil {
		t.Fatal(err)
	}
	file := &cluster.File{Groups: 2, Nodes: cluster.Shape{Sequencers: 3, Gateways: 1}.Nodes()}
	for _, g := range []entry.Group{0, 0, 1, 1, 1, 2} {
		file.Nodes = append(file.Nodes, cluster.Node{Role: cluster.Host, Group: g})
	}
	file.Nodes = append(file.Nodes, cluster.Node{Role: cluster.Host, Group: 1, Archive: true}, cluster.Node{Role: cluster.Host, Group: 3, Archive: true})
	nodes, _, err := placeAgain(file, machines, layout.Ports{Base: 7000, RPC: 8545})
	got := map[entry.Group]int{}
	for _, n := range nodes {
		if n.Role == cluster.Host {
			got[n.Group]++
		}
	}
	if want := (map[entry.Group]int{0: 2, 1: 3, 2: 1, 3: 1}); err != nil || !maps.Equal(got, want) {
		t.Errorf("got %v and %v, want %v", got, err, want)
	}
}

func TestARecoveryPutsNoPrivateKeyIntoTheBackup(t *testing.T) {
	from := t.TempDir()
	for out, isInside := range map[string]bool{from: true, from + "/new": true, from + "/../" + filepath.Base(from): true, from + "-new": false} {
		cmd := recoverCommand()
		cmd.SilenceUsage, cmd.SilenceErrors = true, true
		cmd.SetArgs([]string{"--from", from, "--out", out})
		if err := cmd.Execute(); err == nil || strings.Contains(err.Error(), "private key") != isInside {
			t.Errorf("with --out %s: %v", out, err)
		}
	}
}

// Bug 547.
func TestNoLinkPutsAPrivateKeyIntoTheBackup(t *testing.T) {
	root := t.TempDir()
	t.Chdir(root)
	err := errors.Join(os.MkdirAll("backup/deep", 0o755), os.Mkdir("other", 0o755),
		os.Symlink("backup", "link"), os.Symlink("backup/deep", "deep"), os.Symlink("other", "elsewhere"), os.Symlink(".", "here"), os.Symlink("late", "early"))
	file := &cluster.File{ChainID: 7, Groups: 1, RetentionSeconds: 600, Nodes: cluster.Shape{Sequencers: 1, Gateways: 1, Groups: 1, Replicas: 1}.Nodes()}
	for i := range file.Nodes {
		n := &file.Nodes[i]
		if n.Addr, n.Ops = fmt.Sprint("127.0.0.1:", 21000+i), fmt.Sprint("127.0.0.1:", 21100+i); n.Role == cluster.Gateway {
			n.RPC = "127.0.0.1:21200"
		}
	}
	if err := errors.Join(err, file.Save("cluster.json")); err != nil {
		t.Fatal(err)
	}
	for folders, isInside := range map[[2]string]bool{
		{"backup", "link/new"}: true, {"link", "backup/new"}: true, {"backup", "deep/new/newer"}: true,
		{"new", "here/new/keys"}: true, {"early", "late/keys"}: true, {"backup", "elsewhere/new"}: false,
	} {
		cmd := recoverCommand()
		cmd.SilenceUsage, cmd.SilenceErrors = true, true
		cmd.SetArgs([]string{"--from", folders[0], "--out", folders[1], "--cluster", "cluster.json"})
		if err := cmd.Execute(); err == nil || strings.Contains(err.Error(), "private key") != isInside {
			t.Errorf("with %v: %v", folders, err)
		}
	}
}
