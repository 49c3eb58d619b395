//go:build slow

package reads_test

import (
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/internal/ops/launch"
	"weft.dev/weft/lab/testnet"
)

func TestTracesThatWaitForAGroupHoldUpNoOtherBlocksTrace(t *testing.T) {
	const waiting = 16
	down, up, tracer := testnet.AddressIn(0, 2, "emitter"), testnet.AddressIn(1, 2, "emitter"), object{"tracer": "callTracer"}
	n := start(t, devnet.Config{Shape: cluster.Shape{Sequencers: 1, Groups: 2, Replicas: 1}, Genesis: map[common.Address]cluster.Account{down: {Code: emitterCode}, up: {Code: emitterCode}}})
	c := n.Client(0).Within(time.Minute)
	touching := c.MustSend(testnet.Call(down, nil)).BlockNumber
	c.Call("eth_getBlockByNumber", touching, false) // which waits for its end
	other := c.MustSend(testnet.Sign(testnet.NewKeyIn(1, 2), 0, &up, nil)).BlockNumber
	n.Do(launch.Kill, "group:0")

	calls := func() float64 { return n.Metric("gateway-0", `weft_rpc_calls_total{kind="read"}`) }
	before, ended := calls(), make(chan error, waiting)
	for range waiting {
		go func() {
			_, err := c.Try("debug_traceBlockByNumber", touching, tracer)
			ended <- err
		}()
	}
	n.Until("the traces have begun", func() bool { return calls() >= before+waiting })
	for range 20 {
		if _, err := c.Try("debug_traceBlockByNumber", other, tracer); err != nil || len(ended) > 0 {
			t.Fatalf("the other block's trace ended with %v, after %d of those that wait for the group", err, len(ended))
		}
	}
}

func TestAFilterWhoseEventsAreGoneForGoodIsNotFound(t *testing.T) {
	n := start(t, devnet.Config{Shape: smallest, Retention: 2 * time.Second})
	n.Operate("node", "remove", "history-0", "--force")
	c, account := n.client(0), newAccount()
	id := c.newFilters(1)[0]
	first := object{"position": c.emit(account, 1).Get("position").Str}
	n.Until("the first event is pruned", func() bool {
		c.emit(account, 2)
		_, err := c.Try("eth_getLogs", object{"address": emitter, "fromBlock": first})
		return err != nil && strings.Contains(err.Error(), "pruned")
	})
	if _, err := c.Try("eth_getFilterChanges", id); testnet.CodeOf(err) != -32000 {
		t.Errorf("a poll gave %d, %v", testnet.CodeOf(err), err)
	}
	if c.Call("eth_uninstallFilter", id).Bool() {
		t.Error("the filter had not been deleted")
	}
}
