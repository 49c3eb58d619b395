//go:build slow

package operator_test

import (
	"bytes"
	"encoding/binary"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"

	"weft.dev/weft/internal/history/catalog"
	"weft.dev/weft/internal/history/segment"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/internal/ops/launch"
	"weft.dev/weft/internal/platform/objects"
	"weft.dev/weft/lab/testnet"
)

// README.md: with "history's nodes or its store" lost, "the network carries on and prunes nothing".
// docs/history.md: "The writer seals again what the relays still have."
func TestNothingIsPrunedOnceTheStoreIsKnownToBeLost(t *testing.T) {
	const retention = 12 * time.Second
	for name, repairAfter := range map[string]time.Duration{"control, repaired at once": 0, "repaired after the retention": 2 * retention} {
		t.Run(name, func(t *testing.T) {
			n := start(t, devnet.Config{Shape: cluster.Shape{Sequencers: 1, Groups: 1, Replicas: 1}, Retention: retention})
			receipt := n.count(n.deployCounter())
			n.awaitSealed(receipt)
			time.Sleep(time.Second) // the relay hears of it

			n.Must(os.RemoveAll(n.store()))
			n.Until("history knows that its store is gone", func() bool { return strings.Contains(n.NotReady("history-0"), "if it is lost for good") })
			if n.pruned(receipt) {
				t.Fatal("setting up: the relay had pruned the receipt before the store was lost")
			}
			time.Sleep(repairAfter)
			prunedMeanwhile := n.pruned(receipt)
			n.Restart("role:sequencer") // a relay's memory may hold more than its disk

			// As the node tells the operator to do.
			n.Must(os.Remove(filepath.Join(n.Do(launch.Kill, "history-0")[0].Dir, "store-in-use")))
			n.Do(launch.Start, "history-0")
			n.awaitSealed(n.count(n.deployCounter()))
			n.Restart("role:gateway")
			if now := n.differs(receipt); now != "" || prunedMeanwhile {
				t.Errorf("the relay had the transaction when history reported the loss of its store. It pruned it afterwards: %v. The receipt is now %s", prunedMeanwhile, now)
			}
		})
	}
}

// README.md: "Ctrl-C stops it, and the same command resumes it with nothing lost."
func TestDevResumesWithItsHistory(t *testing.T) {
	for name, shrink := range map[string]func(*network) cluster.Shape{
		"control, as it was": func(*network) cluster.Shape { return cluster.Shape{History: 2} },
		"with --history 1":   func(*network) cluster.Shape { return cluster.Shape{History: 1} },
		"without flags, after weft node remove": func(n *network) cluster.Shape {
			n.Weft("node", "remove", "history-1", "--dir", n.Dir)
			return cluster.Shape{}
		},
	} {
		t.Run(name, func(t *testing.T) {
			n := start(t, devnet.Config{Shape: cluster.Shape{Sequencers: 1, Groups: 1, Replicas: 1, History: 2}, Retention: 3 * time.Second})
			receipt := n.count(n.deployCounter())
			n.awaitPruned(receipt)
			shape := shrink(n)
			n.Stop()

			n.launch(devnet.Config{Dir: n.Dir, Shape: shape})
			n.AwaitReady("role:sequencer,role:host,role:gateway")
			n.awaitSealed(n.count(n.deployCounter()))
			n.expectReceipts(receipt)
		})
	}
}

// docs/history.md: "Pruning stops at the first gap or damaged segment." Of nodes that share a store, the relays believe
// the most hopeful one, and only the node that has read a segment knows of its damage.
func TestNothingIsPrunedOverKnownDamageInASharedStore(t *testing.T) {
	const retention = 12 * time.Second
	for name, nodes := range map[string]int{"control, one history node": 1, "two history nodes": 2} {
		t.Run(name, func(t *testing.T) {
			var frozen atomic.Uint64 // the bucket takes no segment with this block, so history can't mend that itself
			store := serveBucket(t, func(bucket http.Handler, w http.ResponseWriter, r *http.Request) {
				ref, ok := segment.ParseRef(strings.TrimPrefix(r.URL.Path, "/weft/main/"), 0)
				if ok && ref.Level == 0 && r.Method == http.MethodPut && ref.FirstBlock <= frozen.Load() && frozen.Load() <= ref.LastBlock {
					http.Error(w, "", http.StatusForbidden)
					return
				}
				bucket.ServeHTTP(w, r)
			})
			n := start(t, devnet.Config{Shape: cluster.Shape{Sequencers: 1, Groups: 1, Replicas: 1, History: nodes}, Retention: retention, HistoryStore: store})
			counter := n.deployCounter()
			n.awaitSealed(n.count(counter))
			receipt := n.count(counter) // in the second segment
			n.awaitSealed(receipt)
			bucket, err := objects.Open(store)
			n.Must(err)
			sealed := catalog.New(bucket, n.File)
			n.Must(sealed.Refresh(t.Context(), true))
			damaged := sealed.Segments(blockOf(receipt) - 1)[0]
			data, err := bucket.Read(t.Context(), damaged.Name(), 0, int(damaged.Bytes))
			n.Must(err)
			data[len(data)-20] ^= 1
			n.Do(launch.Pause, "role:history")
			n.Must(bucket.Put(t.Context(), damaged.Name(), bytes.NewReader(data), damaged.Bytes))
			frozen.Store(blockOf(receipt))
			n.Do(launch.Resume, "role:history")

			n.Until("the writer finds the damage, when it merges indexes", func() bool { return strings.Contains(n.NotReady("history-0"), "is damaged") })
			if n.pruned(receipt) {
				t.Fatal("setting up: the relay had pruned the receipt before the damage was known")
			}
			time.Sleep(2 * retention)
			prunedMeanwhile := n.pruned(receipt)
			n.Restart("role:sequencer") // a relay's memory may hold more than its disk

			// There is no good copy, so the operator has the writer seal those blocks again.
			n.Must(bucket.Delete(t.Context(), damaged.Name()))
			frozen.Store(0)
			n.StartAfter(launch.Kill, "role:history")
			n.awaitSealed(n.count(counter))
			n.Restart("role:gateway")
			if now := n.differs(receipt); now != "" || prunedMeanwhile {
				t.Errorf("the relay had the transaction when history reported the damage. It pruned it afterwards: %v. The receipt is now %s", prunedMeanwhile, now)
			}
		})
	}
}

// One reply of the S3 server stalls after its headers, and its connection stays open. Every other request is served at once.
// docs/history.md: with a bucket, pruning goes on while "any one runs", and if the writer fails "the next takes over within seconds".
func TestHistoryOutlastsOneStalledReplyOfItsBucket(t *testing.T) {
	var armed, merged atomic.Bool
	stalled := make(chan struct{})
	store := serveBucket(t, func(bucket http.Handler, w http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodGet && strings.Contains(r.URL.Path, "/indexes/") {
			merged.Store(armed.Load())
		} else if strings.HasSuffix(r.URL.Query().Get("prefix"), "/indexes/") && merged.Load() && armed.CompareAndSwap(true, false) {
			w.(http.Flusher).Flush() // the listing that follows a merge
			close(stalled)
			<-r.Context().Done()
			return
		}
		bucket.ServeHTTP(w, r)
	})
	n := start(t, devnet.Config{
		Shape: cluster.Shape{Sequencers: 1, Groups: 1, Replicas: 1, History: 2}, Retention: 4 * time.Second, HistoryStore: store,
	})
	n.Do(launch.Kill, "history-1") // so that it is the writer's request
	armed.Store(true)
	<-stalled
	n.Do(launch.Start, "history-1")
	n.AwaitReady("history-1")

	time.Sleep(2 * time.Second)
	receipt, patience := n.count(n.deployCounter()), 90*time.Second
	if !testnet.Within(patience, func() bool { return n.sealed("history-1") >= blockOf(receipt) }) {
		said, _ := n.TryWeft("status", "--dir", n.Dir)
		t.Errorf("nothing has been sealed for %v: history ends at block %d. weft status says: %s", patience, n.sealed("history-1"), strings.Join(strings.Split(said, "\n")[:3], " "))
	}
}

// The first history node is cut off from the relays, but not from its store or the second node. It gives way for 8 s at a time, and then
// takes the lead back, whereupon the second drops its draft. So a segment that takes longer than that to replay is never sealed.
// The settings are the defaults, and the load is one sender for a minute. This takes about three minutes.
func TestAHistoryNodeThatIsCutOffLetsAnotherFinishASegment(t *testing.T) {
	n := start(t, devnet.Config{
		Shape: cluster.Shape{Sequencers: 1, Groups: 1, Replicas: 1, History: 2}, Retention: cluster.DefaultRetentionSeconds * time.Second, HistoryStore: filepath.Join(t.TempDir(), "store"),
	})
	etc := n.settingsThatMiss(cluster.Sequencer)
	stop := n.runApart(etc, "history-0", n.Do(launch.Kill, "history-0")[0].Dir)

	code, loop := program.New().Op(vm.PUSH0, vm.CALLDATALOAD, vm.PUSH0, vm.MSTORE).Jumpdest() // it hashes its argument until the gas is nearly gone
	code.Push(32).Op(vm.PUSH0, vm.KECCAK256, vm.PUSH0, vm.MSTORE).Push(10_000).Op(vm.GAS, vm.GT).Push(loop).Op(vm.JUMPI)
	sender := testnet.NewAccount()
	first := n.send(sender.Sign(nil, program.New().ReturnViaCodeCopy(code.Bytes()).Bytes()))
	hasher := common.HexToAddress(first.Get("contractAddress").Str)
	for began := time.Now(); time.Since(began) < time.Minute; {
		n.send(sender.Sign(&hasher, binary.BigEndian.AppendUint64(nil, sender.Nonce)))
	}
	t.Logf("%d transactions", sender.Nonce)
	sealed := func() bool { return n.sealed("history-1") >= blockOf(first) }
	if testnet.Within(100*time.Second, sealed) {
		return
	}
	stop()
	began := time.Now()
	testnet.Within(100*time.Second, sealed)
	t.Errorf("100 s after a load of %d transactions, nothing was sealed. Once the node that is cut off had been killed, the other sealed it (%v) in %v",
		sender.Nonce, sealed(), time.Since(began).Round(time.Second))
}
