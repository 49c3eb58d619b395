//go:build slow

package core_test

import (
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/launch"
)

// A gateway dies with saved transactions under way. Of the other two, one reaches the sequencers but no host. All must end (S1).
func TestOrphansEndThoughAGatewayIsCutOffFromTheHosts(t *testing.T) {
	for name, isCut := range map[string]bool{"control": false, "cut": true} {
		t.Run(name, func(t *testing.T) {
			quiet := coreAddressIn(0, "quiet")
			code := program.New().Push(1).Op(vm.CALLER, vm.SSTORE)
			n := coreStart(t, cluster.Shape{Gateways: 3, Replicas: 1}, map[common.Address]cluster.Account{quiet: {Code: code.Bytes()}}, true,
				func(b *coreBoard) { b.delays = map[string]time.Duration{"gateway-0": 50 * time.Millisecond} }) // so that many are unsettled at any time
			calls := n.dial(0, 1).stream(t, 3*time.Millisecond, func() string { return coreCall(quiet, nil) })
			n.board.part([]string{"gateway-1"}, n.role(cluster.Host), isCut)
			time.Sleep(3 * time.Second)
			n.do(launch.Kill, "gateway-0")
			calls.stop()

			unfinished := func() (all string) {
				for _, name := range n.role(cluster.Sequencer) {
					all += n.metrics(name, "weft_sequencer_unfinished", "weft_sequencer_oldest_unfinished")
				}
				return all
			}
			began := time.Now()
			for time.Sleep(3 * time.Second); unfinished() != ""; time.Sleep(100 * time.Millisecond) {
				if time.Since(began) > 40*time.Second {
					t.Fatalf("after 40 s: %s | %s", unfinished(), n.metrics("gateway-1", "adopted", "weft_gateway_waiting"))
				}
			}
			adopted := n.metrics("gateway-2", "weft_gateway_adopted")
			if t.Log("all have ended after", time.Since(began), adopted); adopted == "" {
				t.Error("there were no orphans")
			}
		})
	}
}
