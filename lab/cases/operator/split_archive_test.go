//go:build slow

package operator_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/tidwall/gjson"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/devnet"
)

func TestOldStateIsStillKeptAfterASplit(t *testing.T) {
	for _, isDropped := range []bool{false, true} {
		t.Run(fmt.Sprint("dropped=", isDropped), func(t *testing.T) {
			t.Parallel()
			n := start(t, devnet.Config{Shape: cluster.Shape{Sequencers: 1, Groups: 1, Replicas: 1}, Retention: 4 * time.Second})
			n.Weft("node", "add", "archive-0", "--role", "host", "--group", "0", "--archive", "--dir", n.Dir)
			counter := n.deployCounter()
			for counter[0] < 0x80 { // the half that moves
				counter = n.deployCounter()
			}
			receipts := []gjson.Result{n.count(counter)}
			n.awaitForgotten(receipts[0])
			if isDropped {
				n.dropThrough(blockOf(receipts[0]), true)
				n.Restart("role:history")
			}
			n.Operate("group", "split", "0")
			receipts = append(receipts, n.count(counter))
			time.Sleep(300 * time.Millisecond) // so that the next call is in another block
			n.count(counter)
			head, err := n.Operator.Latest(t.Context())
			n.Must(err)
			n.Until("the new group's ordinary host has pruned that", func() bool {
				n.count(counter)
				return n.Metric("host-1-0", "weft_host_oldest") > float64(head.Position)
			})
			for i, receipt := range receipts {
				value, err := n.client.Try("eth_getStorageAt", counter, "0x0", receipt.Get("blockNumber").Str)
				if err != nil || common.HexToHash(value.Str).Big().Int64() != int64(i+1) {
					t.Errorf("the counter at block %d: %v, %v", blockOf(receipt), value, err)
				}
			}
		})
	}
}
