//go:build slow

package pool_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/internal/ops/launch"
	"weft.dev/weft/lab/testnet"
)

// While a group is down, one client has 2,200 transactions of 40 KB waiting for it: 90 MB, of the 245 MB that "waiting" allows.
// Its transactions that do not touch the group must keep committing.
//
// Each waiting request keeps its share of "heldBytes" too, and that runs out first. It does so with the same effect for
// any transaction of over about 1 KB, of which it takes 65,536.
func TestRequestsThatWaitForAGroupLeaveTheirClientRoomForOthers(t *testing.T) {
	n := testnet.Start(t, devnet.Config{Shape: cluster.Shape{Groups: groups, Replicas: 1}})
	client := n.Client(0)
	send := func(raw hexutil.Bytes) string {
		reply, err := client.Post(t.Context(), testnet.Request("eth_sendRawTransactionSync", raw))
		return fmt.Sprint(string(reply), err)
	}
	elsewhere := func(bytes int) string {
		return send(testnet.Call(testnet.AddressIn(0, groups, rand.Int()), make([]byte, bytes)))
	}
	if reply := elsewhere(40_000); !strings.Contains(reply, `"status":"0x1"`) {
		t.Fatal(reply)
	}

	n.Do(launch.Pause, launch.Group(1))
	var answered atomic.Int64
	for range 2200 {
		raw := testnet.Call(testnet.AddressIn(1, groups, "absent"), make([]byte, 40_000))
		go func() {
			send(raw)
			answered.Add(1)
		}()
		time.Sleep(2 * time.Millisecond)
	}
	time.Sleep(3 * time.Second)
	t.Logf("%d of the waiting requests were answered; %s", answered.Load(), n.Metrics("gateway-0", "weft_gateway_waiting", "limited"))
	for _, bytes := range []int{0, 2000, 40_000} {
		if reply := elsewhere(bytes); !strings.Contains(reply, `"status":"0x1"`) {
			t.Errorf("a transaction with %d bytes of calldata, which does not touch the group, gets: %s", bytes, reply)
		}
	}
	n.Do(launch.Resume, launch.Group(1))
}
