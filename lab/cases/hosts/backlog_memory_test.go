//go:build slow

package hosts_test

import (
	"fmt"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/internal/ops/launch"
	"weft.dev/weft/lab/testnet"
)

// mostMiB is three times what docs/operators.md gives for a host at 25,000 tx/s.
const mostMiB = 1536

// A group is down for a few seconds. Meanwhile one client, without a key or funds, sends 8,000 light transactions of
// 100 bytes that each revert with 450 KB. They need no witness, so they are ordered. The group must then come back.
// The test kills a host that passes mostMiB, as the kernel would on a small machine.
func TestAGroupCatchesUpInBoundedMemory(t *testing.T) {
	t.Run("control: they revert with 32 bytes", func(t *testing.T) { catchUpOnReverts(t, 32) })
	t.Run("they revert with 450 KB", func(t *testing.T) { catchUpOnReverts(t, 450_000) })
}

func catchUpOnReverts(t *testing.T, revertBytes int) {
	const transactions = 8000
	n := start(t, devnet.Config{Shape: cluster.Shape{Groups: 1, Sequencers: 1}})
	counter := n.deploy(counterCode)
	n.send(&counter, nil, 100_000)
	reverter := n.deploy(common.FromHex(fmt.Sprintf("62%06x5ffd", revertBytes)))
	var sent atomic.Int64
	flood := func(total int64) {
		sent.Store(0)
		var senders sync.WaitGroup
		for range 16 {
			senders.Go(func() {
				key := testnet.NewKey()
				for nonce := uint64(0); sent.Add(1) <= total; nonce++ {
					raw := testnet.Dev.Sign(key, nonce, &reverter, 480_000, nil)
					if err := n.client.Get(new(common.Hash), "eth_sendRawTransaction", raw); err != nil {
						return // to refuse them is a fix too
					}
				}
			})
		}
		senders.Wait()
	}
	time.Sleep(time.Second)
	flood(50) // so that the gateway has the code
	time.Sleep(time.Second)
	n.Operate("dev", "kill", "group:0")
	began := time.Now()
	flood(transactions)
	t.Logf("%d were sent in an outage of %v", min(sent.Load(), transactions), time.Since(began).Round(100*time.Millisecond))

	n.Operate("dev", "start", "all")
	pids := map[string]int{}
	for _, p := range n.Do(launch.Status, "role:host") {
		pids[p.Name] = p.PID
	}
	for end := time.Now().Add(10 * time.Second); time.Now().Before(end) && len(pids) > 0; time.Sleep(10 * time.Millisecond) {
		for name, pid := range pids {
			if mib := testnet.ResidentMiB(pid); mib > mostMiB {
				t.Errorf("%s has grown to %d MiB while it catches up, and is killed", name, mib)
				_ = syscall.Kill(pid, syscall.SIGKILL)
				delete(pids, name)
			}
		}
	}
	if !t.Failed() {
		n.expectCount(counter, 1, time.Minute)
	}
}
