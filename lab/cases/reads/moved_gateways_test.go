//go:build slow

package reads_test

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/internal/ops/launch"
	"weft.dev/weft/internal/ops/membership"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/rpc"
	"weft.dev/weft/lab/testnet"
)

func (n *network) editor() *membership.Editor {
	editor, err := membership.Open(n.T.Context(), n.ClusterFile, n.T.Output())
	n.Must(err)
	n.T.Cleanup(editor.Close)
	return editor
}

// One filter in twenty has all its copies at the three gateways that go, and no poll comes in between.
func TestFiltersOutlastTheRemovalOfTheirKeepers(t *testing.T) {
	for name, stopsFirst := range map[string]bool{"running": false, "each stopped first": true} {
		t.Run(name, func(t *testing.T) {
			n := start(t, devnet.Config{Shape: cluster.Shape{Sequencers: 1, Groups: 1, Replicas: 1, Gateways: 6}})
			c, editor := n.client(5), n.editor()
			filters := make([]string, 300)
			for i := range filters {
				filters[i] = c.Call("eth_newFilter", object{"address": emitter}).Str
			}
			c.emit(testnet.NewAccount(), 7)
			for i := range 3 {
				name := fmt.Sprint("gateway-", i)
				if stopsFirst {
					n.Do(launch.Kill, name)
				}
				n.Must(editor.Remove(t.Context(), name, false))
			}
			for _, filter := range filters {
				if events, err := c.Try("eth_getFilterChanges", filter); !slices.Equal(numbersOf(events), []int{7}) {
					t.Fatalf("a filter gave %s and %v", events, err)
				}
			}
		})
	}
}

func TestAGatewayWithTheLastCopyOfAFilterIsRemovedOnlyByForce(t *testing.T) {
	n := start(t, devnet.Config{Shape: cluster.Shape{Sequencers: 1, Groups: 1, Replicas: 1, Gateways: 2}})
	editor := n.editor()
	n.client(0).Call("eth_newBlockFilter")
	n.Do(launch.Kill, "gateway-1")
	if err := editor.Remove(t.Context(), "gateway-0", false); err == nil || !strings.Contains(err.Error(), "last copy") {
		t.Fatalf("got %v", err)
	}
	n.Must(editor.Remove(t.Context(), "gateway-0", true))
}

func TestFiltersOutlastRemovalsThatAreForcedOrAtOnce(t *testing.T) {
	for name, forced := range map[string]bool{"forced": true, "at once": false} {
		t.Run(name, func(t *testing.T) {
			n := start(t, devnet.Config{Shape: cluster.Shape{Sequencers: 1, Groups: 1, Replicas: 1, Gateways: 8}})
			c := n.client(7)
			filters := make([]string, 300)
			for i := range filters {
				filters[i] = c.Call("eth_newFilter", object{"address": emitter}).Str
			}
			c.emit(testnet.NewAccount(), 7)
			var commands sync.WaitGroup
			for i, editor := range []*membership.Editor{n.editor(), n.editor(), n.editor(), n.editor(), n.editor(), n.editor()} {
				commands.Go(func() {
					if err := editor.Remove(t.Context(), fmt.Sprint("gateway-", i), forced); err != nil {
						t.Error(err)
					}
				})
				if forced {
					commands.Wait()
				}
			}
			commands.Wait()
			if file, err := cluster.Load(n.ClusterFile); err != nil || len(file.WithRole(cluster.Gateway)) != 2 {
				t.Errorf("the cluster file does not have every removal: %v", err)
			}
			for _, filter := range filters {
				if events, err := c.Try("eth_getFilterChanges", filter); !slices.Equal(numbersOf(events), []int{7}) {
					t.Fatalf("a filter gave %s and %v", events, err)
				}
			}
		})
	}
}

func TestTheLeaderRefusesARemovalWhoseHandoverWasOvertaken(t *testing.T) {
	n := start(t, devnet.Config{Shape: cluster.Shape{Sequencers: 1, Groups: 1, Replicas: 1, Gateways: 3}})
	request := &protocol.ChangeRequest{Remove: "gateway-1", Known: &protocol.Roster{Nodes: n.File.Nodes}}
	n.Must(n.editor().Remove(t.Context(), "gateway-0", false))
	if _, _, err := peers.AskLeader(t.Context(), n.Operator, protocol.ChangeNodes, request); rpc.CodeOf(err) != rpc.Outdated {
		t.Errorf("got %v", err)
	}
}
