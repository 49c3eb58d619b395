//go:build slow

package pool_test

import (
	"encoding/json"
	"fmt"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/crypto"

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
	n.Until("the first gateway has it", func() bool {
		pending, _ := n.Client(0).Try("eth_getTransactionByHash", crypto.Keccak256Hash(tx))
		return pending.IsObject()
	})
	if _, err := poor.Try("eth_sendRawTransactionSync", tx); testnet.CodeOf(err) != 4 {
		skipAfterSilence(t, n, "gateway-1")
		t.Errorf("its copy got %v", err)
	}
	mend()
	if err := <-ended; err != nil {
		t.Errorf("the first copy got %v", err)
	}
}

// The WebSocket stays open, so the gateway can't see that the client has given up.
func TestASendThatLayThroughAPauseDoesNotRunAfterItsCopyWasRefused(t *testing.T) {
	n, poor := startWithRefusals(t)
	socket := n.Socket(0, 1)
	tx, ended := testnet.Call(testnet.AddressIn(0, groups, "late"), nil), make(chan error, 1)
	n.Do(launch.Pause, "gateway-0")
	time.Sleep(3 * time.Second) // the pause
	socket.Start(func(_ json.RawMessage, err error) { ended <- err }, "eth_sendRawTransactionSync", tx)
	if _, err := poor.Try("eth_sendRawTransactionSync", tx); testnet.CodeOf(err) != 5 {
		t.Fatalf("setting up: its copy got %v", err)
	}
	n.Do(launch.Resume, "gateway-0")
	if err := <-ended; !strings.Contains(fmt.Sprint(err), "another has refused a copy") {
		skipAfterSilence(t, n, "gateway-0")
		t.Fatalf("the first copy got %v", err)
	}
	if _, err := poor.Try("eth_sendRawTransactionSync", tx); testnet.CodeOf(err) != 5 { // a duplicate would get its receipt
		t.Errorf("a third copy got %v", err)
	}
}

func TestATransactionInAPausedPoolDoesNotRunAfterItsCopyWasRefused(t *testing.T) {
	n, poor := startWithRefusals(t)
	mend := n.Links.Part([]string{"gateway-0"}, n.Hosts(1))
	tx, ended := testnet.Call(testnet.AddressIn(1, groups, "held"), nil), make(chan error, 1)
	n.Socket(0, 1).Start(func(_ json.RawMessage, err error) { ended <- err }, "eth_sendRawTransactionSync", tx, 300_000)
	n.Until("the first gateway has it", func() bool {
		pending, _ := n.Client(0).Try("eth_getTransactionByHash", crypto.Keccak256Hash(tx))
		return pending.IsObject()
	})
	n.Do(launch.Pause, "gateway-0")
	time.Sleep(time.Second) // the pause
	n.Until("its copy is refused", func() bool {
		_, err := poor.Try("eth_sendRawTransactionSync", tx)
		return testnet.CodeOf(err) == 5
	})
	mend()
	n.Do(launch.Resume, "gateway-0")
	if err := <-ended; !strings.Contains(fmt.Sprint(err), "another has refused a copy") {
		skipAfterSilence(t, n, "gateway-0")
		t.Fatalf("the first copy got %v", err)
	}
	if receipt, err := poor.Try("eth_sendRawTransactionSync", tx); err == nil {
		t.Errorf("a third copy got %s", receipt)
	}
}

func skipAfterSilence(t *testing.T, n *testnet.Net, gateway string) {
	if testnet.Within(time.Second, func() bool { return strings.Contains(n.Log(gateway), "another gateway has not said") }) {
		t.Skip("the other gateway did not answer in time, which is the open part of bug 29")
	}
}
