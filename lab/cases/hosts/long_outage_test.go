//go:build slow

package hosts_test

import (
	"fmt"
	"regexp"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/lab/testnet"
)

// About 150 transactions a second each add one to a counter in each of six groups. One group is killed under that load,
// and is started again after 50 s of a retention of 40 s. No disk is touched. It must come back, with the right count.
//
// It takes about three minutes. A retention under about 32 s hides the bug: the live groups' durable positions
// are then within reach of every pruning, so the relays copy the whole chain from era to era.
func TestAGroupReturnsAfterTheRetention(t *testing.T) {
	stopAGroup(t, 50*time.Second)
}

// The same with an outage within the retention. It passes.
func TestAGroupReturnsWithinTheRetention(t *testing.T) {
	stopAGroup(t, 15*time.Second)
}

func stopAGroup(t *testing.T, outage time.Duration) {
	const groups, stopped, host = 6, 5, "host-5-0"
	n := start(t, devnet.Config{Shape: cluster.Shape{Groups: groups, Sequencers: 1}, Retention: 40 * time.Second})
	var counters []common.Address
	var callees []byte
	for g := range groups {
		if counters = append(counters, n.deployIn(g, counterCode)); g > 0 {
			callees = append(callees, common.LeftPadBytes(counters[g][:], 32)...)
		}
	}
	var stop atomic.Bool
	var receipts atomic.Int64
	var senders sync.WaitGroup
	defer senders.Wait()
	for range 4 {
		senders.Go(func() {
			key := testnet.NewKey()
			for nonce := uint64(0); !stop.Load(); time.Sleep(25 * time.Millisecond) {
				raw := testnet.Dev.Sign(key, nonce, &counters[0], 300_000, callees)
				if n.client.Get(new(testnet.Receipt), "eth_sendRawTransactionSync", raw) == nil {
					nonce++
					receipts.Add(1)
				}
			}
		})
	}
	time.Sleep(45 * time.Second)
	n.Operate("dev", "kill", fmt.Sprint("group:", stopped))
	stop.Store(true)
	// The rest of the network carries on. A relay keeps its last 2,048 batches in memory, whatever their age.
	for end := time.Now().Add(outage); time.Now().Before(end); time.Sleep(5 * time.Millisecond) {
		n.send(&counters[0], nil, 100_000)
	}
	n.Operate("dev", "start", "all")

	var value common.Hash
	var err error
	hopeless := regexp.MustCompile(`an input can be neither asked for nor recomputed.*`)
	testnet.Within(3*time.Minute, func() bool {
		err = n.client.Get(&value, "eth_getStorageAt", counters[stopped], "0x0", "latest")
		return err == nil || len(hopeless.FindAllString(n.Log(host), -1)) > 20
	})
	if err != nil {
		t.Fatalf("group %d has not come back, and %d transactions with receipts wrote its counter.\nThe read: %v\n%s says: %s",
			stopped, receipts.Load(), err, host, hopeless.FindString(n.Log(host)))
	}
	if count := value.Big().Int64(); count < receipts.Load() {
		t.Fatalf("the counter is %d after %d receipts", count, receipts.Load())
	}
}
