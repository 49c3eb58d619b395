//go:build slow

package log_test

import (
	"crypto/rand"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/internal/ops/launch"
	"weft.dev/weft/lab/testnet"
)

// A page of the log takes over 4 s on this line.
func TestARelayCatchesUpOverALineOf4Mbit(t *testing.T) {
	shape := tinyWith(1)
	shape.Relays = 1
	n := start(t, devnet.Config{Shape: shape}, testnet.WithLinks)
	n.Do(launch.Kill, "relay-0")
	for range 25 {
		data := make([]byte, 100_000)
		rand.Read(data)
		n.clients[0].MustSend(testnet.Call(common.Address{9}, data))
	}
	n.Links.Throttle([]string{"relay-0"}, 500_000)
	n.Do(launch.Start, "relay-0")
	n.MustBeReady("relay-0", testnet.Patience)
}
