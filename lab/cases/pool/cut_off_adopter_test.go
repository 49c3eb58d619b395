//go:build slow

package pool_test

import (
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/internal/ops/launch"
	"weft.dev/weft/lab/testnet"
)

// A gateway dies with saved transactions under way. Of the other two, one reaches the sequencers but no host. All must end (S1).
func TestOrphansEndThoughAGatewayIsCutOffFromTheHosts(t *testing.T) {
	for name, isCut := range map[string]bool{"control": false, "cut": true} {
		t.Run(name, func(t *testing.T) {
			quiet := testnet.AddressIn(0, groups, "quiet")
			code := program.New().Push(1).Op(vm.CALLER, vm.SSTORE)
			n := testnet.Start(t, devnet.Config{Shape: cluster.Shape{Groups: groups, Gateways: 3, Replicas: 1}, Genesis: map[common.Address]cluster.Account{quiet: {Code: code.Bytes()}}}, testnet.Distant("gateway-0", 50*time.Millisecond)) // so that many are unsettled at any time
			calls := n.Socket(0, 1).Stream(3*time.Millisecond, func() hexutil.Bytes { return testnet.Call(quiet, nil) })
			if isCut {
				n.Links.Part([]string{"gateway-1"}, n.Role(cluster.Host))
			}
			time.Sleep(3 * time.Second)
			n.Until("the gateway stops with many under way", func() bool { // it has none if it, or the log, has just been held up
				n.Do(launch.Resume, "gateway-0")
				time.Sleep(500 * time.Millisecond)
				n.Do(launch.Pause, "gateway-0")
				time.Sleep(100 * time.Millisecond) // for its last requests to arrive
				return slices.ContainsFunc(n.Role(cluster.Sequencer), func(name string) bool { return n.Metric(name, "weft_sequencer_unfinished") >= 16 })
			})
			n.Do(launch.Kill, "gateway-0")
			calls.Stop()

			unfinished := func() (all string) {
				for _, name := range n.Role(cluster.Sequencer) {
					all += n.Metrics(name, "weft_sequencer_unfinished", "weft_sequencer_oldest_unfinished")
				}
				return all
			}
			began := time.Now()
			for time.Sleep(3 * time.Second); unfinished() != ""; time.Sleep(100 * time.Millisecond) {
				if time.Since(began) > 40*time.Second {
					t.Fatalf("after 40 s: %s | %s", unfinished(), n.Metrics("gateway-1", "adopted", "weft_gateway_waiting"))
				}
			}
			adopted := n.Metrics("gateway-2", "weft_gateway_adopted")
			if t.Log("all have ended after", time.Since(began), adopted); adopted == "" {
				t.Error("there were no orphans")
			}
		})
	}
}
