//go:build slow

package operator_test

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/lab/testnet"
)

// withoutSequencer returns the machines that have none.
func withoutSequencer(n *testnet.Net) (addresses []string) {
	for _, m := range n.File.Machines {
		if !slices.ContainsFunc(n.File.WithRole(cluster.Sequencer), func(s cluster.Node) bool { return m.Is(s.Machine()) }) {
			addresses = append(addresses, m.Address)
		}
	}
	return addresses
}

func TestADrainGivesUpADeadReplacementAndLeavesNoExtraSequencer(t *testing.T) {
	for _, first := range []string{"old", "new"} {
		t.Run("the "+first+" machine is drained first", func(t *testing.T) {
			n := testnet.Init(t, "--sequencers", "3", "--groups", "1", "--replicas", "2", "--history", "2", "--forerunners", "0")
			old, dead := n.Node("sequencer-0").Machine(), withoutSequencer(n)[0]
			n.Operate("heal", "--after", "3s")
			n.KillMachine(dead)
			n.OperateUntil("Added", "node", "replace", "sequencer-0", "sequencer-3", "--machine", dead)
			if first == "new" {
				n.KillMachine(old)
				n.Until("the old machine is silent", func() bool { return silentMachines(n) == 2 })
				demandWords(t, n.Operate("machine", "drain", dead), "sequencer-3 was to replace sequencer-0")
				n.Operate("machine", "drain", old)
			} else {
				demandWords(t, n.Operate("machine", "drain", old), "Giving up sequencer-3")
				n.Operate("machine", "drain", dead)
			}
			if refresh(n); len(n.File.WithRole(cluster.Sequencer)) != 3 {
				t.Errorf("the network has the sequencers %v", n.File.WithRole(cluster.Sequencer))
			}
		})
	}
}

func silentMachines(n *testnet.Net) int {
	return len(n.File.Machines) - strings.Count(n.Operate("machine", "list"), " up ")
}

func TestAMachineThatWasAwayWhileEverySequencerWasReplacedTakesOrders(t *testing.T) {
	n := testnet.Init(t, "--sequencers", "1", "--groups", "1", "--history", "2", "--forerunners", "0")
	others := withoutSequencer(n)
	away := others[0]
	n.KillMachine(away)
	n.Operate("node", "replace", "sequencer-0", "sequencer-1", "--machine", others[1])
	home := filepath.Join(n.Dir, "etc", away)
	n.Up(away, home)
	n.Until("the machine has the new list", func() bool {
		file, err := cluster.Load(filepath.Join(home, cluster.FileName))
		return err == nil && file.WithRole(cluster.Sequencer)[0].Name == "sequencer-1"
	})
}
