//go:build slow

package reads_test

import (
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/rpc"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/launch"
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
			var held []object
			batch := []rpc.BatchElem{
				{Method: "eth_getFilterChanges", Args: []any{filter}, Result: &held},
				{Method: "eth_sendRawTransactionSync", Args: []any{early.Sign(&early.Address, nil)}, Result: new(object)},
			}
			answered := make(chan error, 1)
			go func() { answered <- struck.RPC.BatchCallContext(t.Context(), batch) }()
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

			var polled []int
			for deadline := time.Now().Add(time.Minute); ; {
				events, err := other.Try("eth_getFilterChanges", filter)
				if polled = numbersOf(events); err == nil || time.Now().After(deadline) {
					break
				}
			}
			other.Call("eth_sendRawTransactionSync", missing)
			heal()
			<-answered
			if !slices.Equal(polled, []int{1}) || len(held) > 0 {
				t.Errorf("one event was emitted; the other gateway gave %v, and the batch %d (error %v)", polled, len(held), batch[0].Error)
			}
		})
	}
}
