//go:build slow

package pool_test

import (
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/internal/ops/launch"
	"weft.dev/weft/lab/testnet"
)

// A sender's first nonce waits for a group at one gateway. The other has only the second, which does not touch that group.
func TestALaterNonceOutlastsAnOutageThatItsGatewayHasNotMet(t *testing.T) {
	n := testnet.Start(t, devnet.Config{Shape: cluster.Shape{Groups: groups, Gateways: 2, Replicas: 1}})
	key, ended := testnet.NewKeyIn(0, groups), make(chan error, 2)
	n.Do(launch.Pause, launch.Group(1))
	for nonce, to := range [...]common.Address{testnet.AddressIn(1, groups, "first"), testnet.AddressIn(0, groups, "second")} {
		socket := n.Socket(nonce, 1)
		go func() { ended <- socket.Send(testnet.Sign(key, uint64(nonce), &to, nil), time.Minute) }()
	}
	time.Sleep(9 * time.Second)
	n.Do(launch.Resume, launch.Group(1))
	for range 2 {
		if err := <-ended; err != nil {
			t.Error(err)
		}
	}
}
