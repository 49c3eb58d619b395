//go:build slow

package reads_test

import (
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/rpc"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/launch"
	"weft.dev/weft/lab/testnet"
)

// The poll has ended, but its reply waits for a send in the same batch, whose nonce comes too early.
func TestTheEventsOfAReplyThatWasNeverWrittenComeAgain(t *testing.T) {
	for _, fault := range []string{"killed", "paused", "cut off from the log"} {
		t.Run(fault, func(t *testing.T) {
			n := startGateways(t, 2)
			other, struck, from, early := n.client(0), n.client(1), newAccount(), newAccount()
			filter := other.Call("eth_newFilter", object{"address": emitter}).Str
			other.emit(from, 1)

			missing := early.Sign(&early.Address, nil)
			answered := struck.holdPoll(filter, early)
			time.Sleep(700 * time.Millisecond)
			heal := func() {}
			switch fault {
			case "killed":
				n.Do(launch.Kill, "gateway-1")
			case "paused":
				n.Do(launch.Pause, "gateway-1")
				heal = func() { n.Do(launch.Resume, "gateway-1") }
			default:
				heal = n.Links.Part([]string{"gateway-1"}, n.Role(cluster.Sequencer))
			}

			polled := other.pollUntilAnswered(filter)
			other.Call("eth_sendRawTransactionSync", missing)
			heal()
			if held := <-answered; !slices.Equal(polled, []int{1}) || len(held) > 0 {
				t.Errorf("one event was emitted; the other gateway gave %v, and the batch %d", polled, len(held))
			}
		})
	}
}

// holdPoll sends a poll in one batch with an account's transaction whose nonce comes too early. The channel gets the poll's events.
func (c *client) holdPoll(filter string, early *testnet.Account, timeoutMs ...any) <-chan []object {
	var held []object
	batch, answered := []rpc.BatchElem{
		{Method: "eth_getFilterChanges", Args: []any{filter}, Result: &held},
		{Method: "eth_sendRawTransactionSync", Args: append([]any{early.Sign(&early.Address, nil)}, timeoutMs...), Result: new(object)},
	}, make(chan []object, 1)
	go func() { _ = c.RPC.BatchCallContext(c.T.Context(), batch); answered <- held }()
	return answered
}
