//go:build slow

package hosts

import (
	"fmt"
	"os"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
)

// hostsMemoryLimit is three times what docs/operators.md gives for a host at 25,000 tx/s.
const hostsMemoryLimit = 3 << 29

// A group is down for a few seconds. Meanwhile one client, without a key or funds, sends 8,000 light transactions of
// 100 bytes that each revert with 450 KB. They need no witness, so they are ordered. The group must then come back.
// The test kills a host that passes hostsMemoryLimit, as the kernel would on a small machine.
func TestAuditAGroupCatchesUpInBoundedMemory(t *testing.T) {
	t.Run("control: they revert with 32 bytes", func(t *testing.T) { hostsCatchUpOnReverts(t, 32) })
	t.Run("they revert with 450 KB", func(t *testing.T) { hostsCatchUpOnReverts(t, 450_000) })
}

func hostsCatchUpOnReverts(t *testing.T, revertBytes int) {
	const transactions = 8000
	n := hostsStart(t, "--groups", "1", "--sequencers", "1")
	counter := n.deploy(hostsCounter)
	n.send(&counter, nil, 100_000)
	reverter := n.deploy(common.FromHex(fmt.Sprintf("62%06x5ffd", revertBytes)))
	url := n.url(0)
	var sent atomic.Int64
	flood := func(total int64) {
		sent.Store(0)
		var senders sync.WaitGroup
		for range 16 {
			senders.Go(func() {
				key, _ := crypto.GenerateKey()
				for nonce := uint64(0); sent.Add(1) <= total; nonce++ {
					raw := hostsSign(key, &types.LegacyTx{Nonce: nonce, To: &reverter, Gas: 480_000})
					if err := hostsCall(url, new(common.Hash), "eth_sendRawTransaction", raw); err != nil {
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
	n.weft("dev", "kill", "group:0")
	began := time.Now()
	flood(transactions)
	t.Logf("%d were sent in an outage of %v", min(sent.Load(), transactions), time.Since(began).Round(100*time.Millisecond))

	n.weft("dev", "start", "all")
	pids := n.hostPids()
	for end := time.Now().Add(10 * time.Second); time.Now().Before(end) && len(pids) > 0; time.Sleep(10 * time.Millisecond) {
		for name, pid := range pids {
			if bytes := hostsResident(pid); bytes > hostsMemoryLimit {
				t.Errorf("%s has grown to %d MiB while it catches up, and is killed", name, bytes>>20)
				_ = syscall.Kill(pid, syscall.SIGKILL)
				delete(pids, name)
			}
		}
	}
	if !t.Failed() {
		n.expectCount(counter, 1, time.Minute)
	}
}

// hostPids returns the processes of the hosts that run.
func (n *hostsNet) hostPids() map[string]int {
	pids := map[string]int{}
	for line := range strings.Lines(n.weft("dev", "status")) {
		if f := strings.Fields(line); len(f) > 2 && strings.HasPrefix(f[0], "host-") {
			if pid, _ := strconv.Atoi(f[2]); pid > 0 {
				pids[f[0]] = pid
			}
		}
	}
	return pids
}

func hostsResident(pid int) (bytes int) {
	statm, _ := os.ReadFile(fmt.Sprintf("/proc/%d/statm", pid))
	var size, pages int
	_, _ = fmt.Sscan(string(statm), &size, &pages) // one that has ended has none
	return pages * os.Getpagesize()
}
