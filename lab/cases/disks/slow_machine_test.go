//go:build slow

package disks_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/internal/platform/health"
	"weft.dev/weft/lab/fault"
	"weft.dev/weft/lab/testnet"
)

func starve(period time.Duration) func(*network, string) (mend func()) {
	return func(n *network, name string) func() { return testnet.Starve(n.Process(name).PID, period) }
}

func (n *network) slowSyncs(name string) (mend func()) {
	n.SetCondition(fault.Condition{SyncsTake: 400 * time.Millisecond}, name)
	return func() { n.SetCondition(fault.Condition{}, name) }
}

// namedLane asks a gateway, since a starved lane is slow to say.
func (n *network) namedLane() (name string) {
	ctx, cancel := context.WithTimeout(n.T.Context(), testnet.Patience)
	defer cancel()
	gateway := n.Role(cluster.Gateway)[0]
	reply, err := protocol.Health.Call(ctx, n.Operator.Member(gateway).Peer, &protocol.None{})
	if n.Must(err); reply.Lane.Named {
		return gateway
	}
	return n.Role(cluster.Lane)[0]
}

// Bug 244. The node still answers everything, so only its speed gives it away.
func TestASlowLeaderOrLaneIsReplacedAndNamed(t *testing.T) {
	for _, c := range []struct {
		name   string
		holder func(*network) string
		slow   func(*network, string) (mend func())
	}{
		{"a starved leader", (*network).Leading, starve(100 * time.Millisecond)},
		{"a leader that is starved in short turns", (*network).Leading, starve(20 * time.Millisecond)},
		{"a leader with slow syncs", (*network).Leading, (*network).slowSyncs},
		{"a starved lane", (*network).namedLane, starve(100 * time.Millisecond)},
		{"a lane that is starved in short turns", (*network).namedLane, starve(20 * time.Millisecond)},
	} {
		t.Run(c.name, func(t *testing.T) {
			counter := testnet.AddressIn(2, groups, "counter")
			n := start(t, devnet.Config{Shape: cluster.Shape{Replicas: 1, Gateways: 1, Lanes: 1}, Genesis: map[common.Address]cluster.Account{counter: {Code: counterCode()}}})
			n.Until("the lane node is named", func() bool { return n.namedLane() == n.Role(cluster.Lane)[0] })
			count := n.caller(counter)
			n.Must(count(testnet.Patience))
			calls := testnet.Repeat(t, 5*time.Millisecond, func() error { return count(testnet.Patience) })
			defer calls.Stop()
			time.Sleep(time.Second)

			victim, began := c.holder(n), time.Now()
			defer c.slow(n, victim)()
			replaced := testnet.Within(10*time.Second, func() bool { return c.holder(n) != victim })
			t.Logf("after %v it is replaced: %v; the longest wait was %v", time.Since(began).Round(time.Millisecond), replaced, calls.Worst())
			if !replaced {
				t.Fatalf("%s keeps its role", victim)
			}
			for range 15 {
				if time.Sleep(200 * time.Millisecond); c.holder(n) == victim {
					t.Fatalf("%s has its role again", victim)
				}
			}
			if problems := fmt.Sprint(health.NewMonitor(n.Operator).Look().Problems); !strings.Contains(problems, victim+" is slow") {
				t.Errorf("the status does not name %s: %s", victim, problems)
			}
			t.Log(calls.Take())
		})
	}
}
