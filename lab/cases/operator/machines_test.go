//go:build slow

package operator_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/internal/ops/launch"
	"weft.dev/weft/lab/testnet"
)

// refresh takes the log's list of nodes.
func refresh(n *testnet.Net) {
	n.Operate("node", "list")
	n.File = n.LoadFile()
}

func demandWords(t *testing.T, text string, all ...string) {
	t.Helper()
	for _, words := range all {
		if !strings.Contains(text, words) {
			t.Fatalf("%q is not in:\n%s", words, text)
		}
	}
}

func TestAMachineJoinsOnceAndTakesOverFromADeadMachine(t *testing.T) {
	n := testnet.Init(t, "--groups", "1", "--replicas", "5", "--history", "2")
	dead, home := n.Node("history-0").Machine(), filepath.Join(n.Dir, "new")
	address := dead[:len(dead)-1] + "9"
	n.Refuses("no machine that is alive can take", "machine", "drain", dead, "--cluster", n.ClusterFile)

	withdrawn, token := n.Operate("machine", "add", address), n.Operate("machine", "add", address)
	n.Refuses("used or withdrawn", "join", withdrawn, "--out", home)
	n.Refuses("not the whole of a token", "join", token[:len(token)-8], "--out", home)
	n.Weft("join", token, "--out", home)
	n.Refuses("used or withdrawn", "join", token, "--out", home+"-again")
	if keys, _ := filepath.Glob(filepath.Join(home+"*", "certs", "*.key")); len(keys) != 1 {
		t.Fatalf("the token gave the keys %v", keys)
	}
	n.Up(address, home)

	n.Operate("team", "add", "payments")
	n.Operate("heal", "--after", "3s")
	n.KillMachine(dead)
	n.Until("the dead machine's host is replaced", func() bool {
		refresh(n)
		return !slices.ContainsFunc(n.File.WithRole(cluster.Host), func(h cluster.Node) bool { return h.Machine() == dead })
	})
	demandWords(t, n.Operate("machine", "drain", dead, "--dry-run"), "history-0 goes to", "goes to "+address)
	n.Refuses("drain it first", "machine", "remove", dead, "--cluster", n.ClusterFile)
	demandWords(t, n.Operate("machine", "drain", dead), "sequencer-5 is ready", "Removed history-0")
	n.Operate("machine", "remove", dead)
	n.Operate("verify")

	var lines []byte
	logs, _ := filepath.Glob(filepath.Join(n.Dir, "*", "logs", "sequencer-*"))
	for _, path := range logs {
		text, _ := os.ReadFile(path)
		lines = append(lines, text...)
	}
	demandWords(t, string(lines), `msg=audit by="the healer" change="add host-0-5.m6`, `msg=audit by="operator `, `change="add team payments`, "new key", `change="remove history-0"`)
}

func TestMachinesRunWhatTheLogAssignsAndRestartInTurn(t *testing.T) {
	n := testnet.Init(t, "--groups", "1", "--sequencers", "3", "--history", "1")
	first := n.File.Machines[0].Address
	path := filepath.Join(n.Dir, "etc", first, cluster.FileName)
	oldFile, err := os.ReadFile(path)
	n.Must(err)
	n.Operate("node", "add", "extra", "--role", "relay", "--machine", first) // which waits until it is ready
	refresh(n)
	extra := n.Process("extra").PID
	n.Must(os.WriteFile(path, oldFile, 0o600))
	n.Until("the machine has mended its file", func() bool { file, err := cluster.Load(path); return err == nil && file.Version > 0 })
	if n.Process("extra").PID != extra {
		t.Fatal("an old cluster file has stopped a node")
	}
	n.Must(syscall.Kill(extra, syscall.SIGKILL))
	n.Until("a node that has crashed runs again", func() bool { return !slices.Contains([]int{0, extra}, n.Process("extra").PID) })

	// The restart waits for a node that is down, and is taken up where it was interrupted.
	before := map[string]int{}
	for _, node := range n.File.Nodes {
		before[node.Name] = n.Process(node.Name).PID
	}
	n.Do(launch.Kill, "extra")
	said := n.OperateUntil("Waiting for extra", "restart")
	if strings.Contains(said, "Restart 1") || n.Process("extra").PID != 0 {
		t.Fatalf("a node that was killed must stay down, and hold the restart up:\n%s", said)
	}
	n.Do(launch.Start, "extra")
	n.OperateUntil("Restart 3 of 5", "restart")
	demandWords(t, n.Operate("restart", "--upgrade"), "Taking up a restart", "Every node has restarted")
	for name, pid := range before {
		if n.Process(name).PID == pid {
			t.Errorf("%s has not restarted", name)
		}
	}

	removed := n.Process("extra")
	n.Operate("node", "remove", "extra")
	n.Until("the removed node has ended", func() bool { return syscall.Kill(removed.PID, 0) != nil })
	_, err = os.Stat(removed.Dir)
	n.Must(err)
}

func TestARestartFollowsALinkAndNamesAMachineThatMissedTheRelease(t *testing.T) {
	const release = "weft.dev/weft/internal/platform/release"
	next, err := devnet.BuildPackage(t.Context(), t.TempDir(), "weft.dev/weft/cmd/weft", "-ldflags=-s -w -X "+release+".version=next -X "+release+".releaseCommit=0123abcd")
	if err != nil {
		t.Fatal(err)
	}
	n := testnet.Init(t, "--groups", "1", "--sequencers", "3", "--history", "1")
	n.Binary = func() string { return next }
	demandWords(t, n.Weft("version"), "weft next", "commit 0123abcd")
	missed := n.Node("history-0").Machine()
	for _, m := range n.File.Machines {
		if m.Address != missed {
			n.Install(m.Address, next)
		}
	}
	said, err := n.TryOperate("restart")
	if demandWords(t, fmt.Sprint(err), "this program is next, and "+missed+" runs dev"); strings.Count(err.Error(), " runs dev") != 1 || strings.Contains(said, "is ready") {
		t.Fatalf("one machine has missed the release, and the restart gave %v", err)
	}
	n.Install(missed, next)
	demandWords(t, n.Operate("restart"), "Restart 5 of 5", "Every node has restarted")
	for _, node := range n.File.Nodes {
		if runs, err := os.Readlink(fmt.Sprintf("/proc/%d/exe", n.Process(node.Name).PID)); runs != next {
			t.Errorf("%s runs %s, %v", node.Name, runs, err)
		}
	}
}

func TestADeadMachineDoesNotBlockARestart(t *testing.T) {
	n := testnet.Init(t, "--groups", "1", "--history", "1")
	dead := n.Node("sequencer-0").Machine()
	before := map[string]int{}
	for _, node := range n.File.Nodes {
		if node.Machine() != dead {
			before[node.Name] = n.Process(node.Name).PID
		}
	}
	n.KillMachine(dead)
	n.Refuses("neither a node nor a machine", "restart", "--skip", "history-9", "--cluster", n.ClusterFile)
	demandWords(t, n.Operate("restart", "--skip", dead), "Restart 4 of 4", "except for "+dead)
	for name, pid := range before {
		if n.Process(name).PID == pid {
			t.Errorf("%s has not restarted", name)
		}
	}
}
