//go:build slow

package pool_test

import (
	"sync"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/lab/testnet"
)

// mintsOutlastCut has 300 mints a second go on while the named lane has lost some of its links. It still reaches the sequencers,
// so they name no other. Every group and the gateway are well, and the gateway has a standby lane.
func mintsOutlastCut(t *testing.T, cut func(n *testnet.Net) (mend func())) {
	nft := testnet.AddressIn(0, groups, "nft")
	n := testnet.Start(t, devnet.Config{Shape: cluster.Shape{Groups: groups, Lanes: 1, Replicas: 1}, Genesis: map[common.Address]cluster.Account{nft: {Code: mintCode().Bytes()}}}, testnet.WithLinks)
	mints := n.Socket(0, 1).Stream(time.Second/300, func() hexutil.Bytes { return testnet.Call(nft, nil) })
	time.Sleep(3 * time.Second)
	mints.Worst()
	time.Sleep(2 * time.Second)
	t.Logf("before the cut, a mint waits for up to %v", mints.Worst())

	mend := cut(n)
	time.Sleep(3 * time.Second)
	client := n.Client(0).Within(10 * time.Second)
	var burst sync.WaitGroup // 300 more come at once
	for range 300 {
		burst.Go(func() {
			if _, err := client.Try("eth_sendRawTransactionSync", smallCall(nft)); err != nil {
				t.Errorf("a mint of the burst: %v", err)
			}
		})
	}
	time.Sleep(17 * time.Second)
	burst.Wait()
	worst, state := mints.Worst(), mints.String()
	t.Log(n.Metrics("gateway-0", "weft_gateway_waiting"), "|", n.Metrics("lane-0", "weft_lane_named", "weft_lane_returned", "weft_lane_unfinished"))
	mend()
	if worst > 8*time.Second {
		t.Errorf("20 s into the cut, a mint has waited for %v (%s)", worst, state)
	}
}

func TestALaneThatIsCutOffFromTheHostsIsPassed(t *testing.T) {
	mintsOutlastCut(t, func(n *testnet.Net) func() { return n.Links.Part(n.Role(cluster.Lane), n.Role(cluster.Host)) })
}

// Offers are acknowledged on the gateway's own connection, but reports need one that the lane makes.
func TestALaneWhoseReportsDoNotArriveIsPassed(t *testing.T) {
	mintsOutlastCut(t, func(n *testnet.Net) func() { return n.Links.Block(n.Role(cluster.Lane), n.Role(cluster.Gateway)) })
}

// The control: this cut is noticed.
func TestALaneThatIsCutOffFromTheGatewaysIsPassed(t *testing.T) {
	mintsOutlastCut(t, func(n *testnet.Net) func() { return n.Links.Part(n.Role(cluster.Lane), n.Role(cluster.Gateway)) })
}
