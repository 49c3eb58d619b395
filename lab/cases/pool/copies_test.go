//go:build slow

package pool_test

import (
	"encoding/json"
	"fmt"
	"regexp"
	"strings"
	"testing"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/internal/ops/launch"
	"weft.dev/weft/lab/testnet"
)

// startWithRefusals returns a client of the second gateway whose team has used up its gas.
func startWithRefusals(t *testing.T) (*testnet.Net, *testnet.Client) {
	n := testnet.Start(t, devnet.Config{Shape: cluster.Shape{Sequencers: 1, Groups: groups, Gateways: 2, Replicas: 1}}, testnet.WithLinks)
	poor := n.ClientAt(1, 1, regexp.MustCompile(`weft_\w{20,}`).FindString(n.Operate("team", "add", "poor", "--gas", "1")))
	n.Until("the team is over its quota", func() bool {
		_, err := poor.Try("eth_sendRawTransactionSync", testnet.Call(testnet.AddressIn(0, groups, "any"), nil))
		return testnet.CodeOf(err) == 5
	})
	return n, poor
}

func TestNoClientIsToldToTryAgainWhileAnotherGatewayHasItsTransaction(t *testing.T) {
	n, poor := startWithRefusals(t)
	mend := n.Links.Part([]string{"gateway-0"}, n.Hosts(1))
	tx, ended := testnet.Call(testnet.AddressIn(1, groups, "held"), nil), make(chan error, 1)
	n.Socket(0, 1).Start(func(_ json.RawMessage, err error) { ended <- err }, "eth_sendRawTransactionSync", tx, 300_000)
	n.Until("its copy gets no refusal", func() bool {
		_, err := poor.Try("eth_sendRawTransactionSync", tx)
		return testnet.CodeOf(err) == 4 && strings.Contains(err.Error(), "another gateway has a copy")
	})
	mend()
	if err := <-ended; err != nil {
		t.Errorf("the first copy got %v", err)
	}
}

// The WebSocket stays open, so the gateway can't see that the client has given up.
func TestASendThatLayThroughAPauseDoesNotRunAfterItsCopyWasRefused(t *testing.T) {
	n, poor := startWithRefusals(t)
	socket := n.Socket(0, 1)
	n.Until("such a send does not run", func() bool { // on a busy machine the other gateway may be too slow to count
		tx, ended := testnet.Call(testnet.AddressIn(0, groups, "late"), nil), make(chan error, 1)
		n.Do(launch.Pause, "gateway-0")
		socket.Start(func(_ json.RawMessage, err error) { ended <- err }, "eth_sendRawTransactionSync", tx)
		_, refusal := poor.Try("eth_sendRawTransactionSync", tx)
		time.Sleep(3 * time.Second)
		n.Do(launch.Resume, "gateway-0")
		wasKeptOut := strings.Contains(fmt.Sprint(<-ended), "another has refused a copy")
		_, again := poor.Try("eth_sendRawTransactionSync", tx) // a duplicate would get its receipt
		return testnet.CodeOf(refusal) == 5 && wasKeptOut && testnet.CodeOf(again) == 5
	})
}
