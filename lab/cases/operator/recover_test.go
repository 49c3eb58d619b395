//go:build slow

package operator_test

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidwall/gjson"

	"weft.dev/weft/internal/history/segment"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/internal/ops/launch"
	"weft.dev/weft/lab/testnet"
)

// Only the sequencers lose their disks. The relay, the hosts and the history node keep theirs, and run on for a while.
// All three have every saved transaction, and yet the recovery of docs/recovery.md loses the last ones.
func TestRecoveryKeepsWhatTheSurvivorsHave(t *testing.T) {
	n := start(t, devnet.Config{Shape: cluster.Shape{Sequencers: 3, Relays: 1, Groups: 1, Replicas: 1}, Retention: 40 * time.Second})
	backup := filepath.Join(t.TempDir(), "backup")
	counter := n.deployCounter()
	n.awaitSealed(n.count(counter))
	var receipts []gjson.Result
	for range 20 {
		receipts = append(receipts, n.count(counter))
	}
	time.Sleep(2 * time.Second) // every node has them
	n.Weft("backup", "--cluster", n.ClusterFile, "--to", backup)

	n.Do(launch.Wipe, "role:sequencer")
	time.Sleep(20 * time.Second) // twice the time between segments
	n.Stop()                     // step 1, gently
	n.recoverFrom(backup)

	lost := 0
	for _, receipt := range receipts {
		if n.differs(receipt) != "" {
			lost++
		}
	}
	if count, err := n.countOf(counter); lost > 0 || count != 21 || err != nil {
		t.Errorf("%d of %d receipts are gone (the last is now %s), and the counter went from 21 to %d (%v)", lost, len(receipts), n.differs(receipts[19]), count, err)
	}
}

// refsIn returns the objects in one directory of a store, in order.
func refsIn(store, directory string) (refs []segment.Ref) {
	files, _ := os.ReadDir(filepath.Join(store, directory))
	for _, file := range files {
		if ref, ok := segment.ParseRef(directory+"/"+file.Name(), 0); ok {
			refs = append(refs, ref)
		}
	}
	return refs
}

// The backup has lost its newest segments, so the network is recovered as of an earlier block, as "weft recover" suggests.
// The backup's merged index of the old log's later blocks stays, and then stands in for the new log's blocks of those numbers.
func TestRecoveryLeavesNoIndexOfLostBlocks(t *testing.T) {
	for _, control := range []bool{true, false} {
		t.Run(map[bool]string{true: "control, with the index deleted by hand", false: "as the tool says"}[control], func(t *testing.T) {
			n := start(t, devnet.Config{Shape: cluster.Shape{Sequencers: 1, Groups: 1, Replicas: 1}, Retention: 3 * time.Second})
			backup, counter := filepath.Join(t.TempDir(), "backup"), n.deployCounter()
			kept := n.count(counter)
			n.Until("history has 16 segments", func() bool { return len(refsIn(n.store(), segment.Segments)) > 16 })
			n.Weft("backup", "--cluster", n.ClusterFile, "--to", backup)
			n.Do(launch.Wipe, launch.All)
			n.Must(os.RemoveAll(n.store()))

			store := filepath.Join(backup, "history")
			n.removeSegments(store, func(ref segment.Ref) bool { return ref.FirstBlock > blockOf(kept) })
			if control {
				n.Must(os.RemoveAll(filepath.Join(store, segment.Indexes)))
			}
			out := t.TempDir()
			said, err := n.TryWeft("recover", "--from", backup, "--out", out)
			if err != nil && strings.Contains(said, `delete the file "ledger"`) {
				n.Must(os.Remove(filepath.Join(backup, "ledger")))
				_, err = n.TryWeft("recover", "--from", backup, "--out", out)
			}
			if err != nil {
				return // to refuse is safe
			}
			n.restoreAndStart(backup, out)

			// These are transactions of the new log, and nothing fails from here on.
			var last gjson.Result
			for range 5 {
				last = n.count(counter)
			}
			n.awaitPruned(last)
			n.awaitPruned(n.count(n.deployCounter())) // the host prunes too
			n.Restart("role:gateway")
			n.expectReceipts(last)
			logs, err := n.client.Try("eth_getLogs", map[string]any{"fromBlock": "0x0", "toBlock": last.Get("blockNumber").Str, "address": counter})
			if got := logs.Get("#").Int(); err == nil && got != 6 {
				t.Errorf("eth_getLogs gives %d of the contract's 6 events, and no error", got)
			}
			t.Logf("history-0 says %q", n.NotReady("history-0"))
			_, _ = n.TryWeft("verify", "--cluster", n.ClusterFile) // only for the record

			// Later the group loses its disk, and is restored as under "One group".
			host := n.Do(launch.Wipe, "host-0-0")[0]
			_, _ = n.TryWeft("backup", "--cluster", n.ClusterFile, "--to", backup) // it misses the lost group
			n.Weft("restore", "--cluster", n.ClusterFile, "--from", backup, "--name", host.Name, "--dir", host.Dir)
			n.Do(launch.Start, host.Name)
			n.AwaitReady(host.Name)
			n.Restart("role:gateway")
			if count, err := n.countOf(counter); err == nil && count != 6 {
				t.Errorf("weft restore has succeeded, and the group serves a counter of %d after 6 calls", count)
			}
		})
	}
}

// With stores of their own, which is what "weft init" lays out, nothing tells "weft restore" that a recovered log has run,
// unless that very copy of the backup has been brought up to date since.
func TestSequencersAreNotSeededTwiceUnderOneName(t *testing.T) {
	n := start(t, devnet.Config{Shape: cluster.Shape{Sequencers: 3, Groups: 2, Replicas: 1, History: 2}, Retention: 20 * time.Second})
	backup, other, counter := filepath.Join(t.TempDir(), "backup"), n.counterIn(0), n.counterIn(1)
	n.awaitSealed(n.count(other))
	n.Weft("backup", "--cluster", n.ClusterFile, "--to", backup)
	n.Do(launch.Wipe, launch.All)
	out := t.TempDir()
	n.Weft("recover", "--from", backup, "--out", out)
	n.restoreAndStart(backup, out)

	// The recovered network runs.
	once := testnet.NewAccount().Sign(counter, nil)
	first := n.send(once)
	n.Until("the host has stored it", func() bool { count, _ := n.countOf(counter); return count == 1 })
	time.Sleep(time.Second)
	n.Stop()

	// All but group 1 lose their disks, and step 3 is repeated for them: "It may be run again."
	for _, lost := range n.File.Nodes {
		if lost.Name == "host-1-0" {
			continue
		}
		dir := launch.NodeFolder(out, lost.Name)
		n.Must(os.RemoveAll(dir))
		if _, err := n.TryWeft("restore", "--cluster", n.ClusterFile, "--from", backup, "--name", lost.Name, "--dir", dir); err != nil {
			return // it has noticed that the log has run since
		}
	}
	n.launch(devnet.Config{Dir: out})
	n.AwaitReady("role:sequencer,role:gateway,group:0")
	n.count(other)
	n.count(other)
	if !testnet.Within(15*time.Second, func() bool { return n.NotReady("host-1-0") == "" }) {
		return // the host has noticed that this is not the log which it followed
	}
	second, err := n.client.Try("eth_sendRawTransactionSync", once)
	count, _ := n.countOf(counter)
	if err == nil && second.Raw != first.Raw {
		t.Errorf("one transaction has run twice on one state: at position %s it logged 0x%s, and at position %s it logged 0x%s. Its counter, which nothing else has called, is at %d",
			first.Get("position"), first.Get("logs.0.data").Str[64:], second.Get("position"), second.Get("logs.0.data").Str[64:], count)
	}
	time.Sleep(3 * time.Second)
	_, _ = n.TryWeft("status", "--cluster", n.ClusterFile) // only for the record
}

// An operator who learns too late that a history node's store has survived can't add it any more.
// And the same command, run again after it was interrupted, fails.
func TestRecoverCanBeRepeatedWithASurvivingStore(t *testing.T) {
	n := start(t, devnet.Config{Shape: cluster.Shape{Sequencers: 1, Groups: 1, Replicas: 1, History: 2}, Retention: 4 * time.Second})
	backup, counter := n.backUpACall()
	later := n.count(counter)
	n.awaitSealed(later)
	n.Stop()

	n.Weft("recover", "--from", backup, "--out", t.TempDir()) // nothing is restored or started from this
	n.recoverFrom(backup, "--history", n.ownStore("history-0"))
	n.expectReceipts(later)
}

// docs/recovery.md: "no old node can join or write to the store". The fence is a wait of 5 s at most, an upload may take a minute,
// and a segment does not say which log it is of. A history node whose machine was frozen during the recovery has the same effect.
func TestALateSegmentOfTheOldLogIsNotTakenForTheNew(t *testing.T) {
	for _, control := range []bool{true, false} {
		t.Run(map[bool]string{true: "control, it never arrives", false: "it arrives late"}[control], func(t *testing.T) {
			var armed, losing atomic.Bool
			held, released, stored := make(chan struct{}), make(chan struct{}), make(chan struct{})
			store := serveBucket(t, func(bucket http.Handler, w http.ResponseWriter, r *http.Request) { // it takes its time over one upload, whose whole body it has got
				if r.Method == http.MethodPut && strings.Contains(r.URL.Path, "/segments/") && armed.CompareAndSwap(true, false) {
					body, _ := io.ReadAll(r.Body)
					r = r.Clone(context.Background())
					r.Body = io.NopCloser(bytes.NewReader(body))
					close(held)
					<-released
					defer close(stored)
				}
				if r.Method == http.MethodPut && strings.Contains(r.URL.Path, "/unsealed/") && losing.Load() {
					w.WriteHeader(http.StatusForbidden)
					return
				}
				bucket.ServeHTTP(w, r)
			})
			release := sync.OnceFunc(func() { close(released) })
			t.Cleanup(release)
			n := start(t, devnet.Config{
				Shape: cluster.Shape{Sequencers: 1, Groups: 1, Replicas: 1}, Retention: 16 * time.Second, HistoryStore: store,
			})
			backup, counter := filepath.Join(t.TempDir(), "backup"), n.deployCounter()
			n.awaitSealed(n.count(counter))
			armed.Store(true)
			losing.Store(true) // only the late segment is to have the next call
			lost := n.count(counter)
			n.Weft("backup", "--cluster", n.ClusterFile, "--to", backup)
			<-held
			n.Do(launch.Wipe, launch.All) // no old node is left
			losing.Store(false)
			n.Must(os.RemoveAll(filepath.Join(backup, "recent", "unsealed")))

			out := t.TempDir()
			n.Weft("recover", "--from", backup, "--out", out)
			n.Weft("restore", "--cluster", devnet.ClusterFile(out), "--from", backup, "--machine", "127.0.0.1", "--dir", out)
			if !control {
				release()
				<-stored
			}
			n.Stop()
			n.launch(devnet.Config{Dir: out})
			n.AwaitReady("role:sequencer,role:host,role:gateway")

			saved := n.count(counter)
			testnet.Within(25*time.Second, func() bool { return n.pruned(saved) })
			n.Restart("role:gateway")
			n.expectReceipts(saved)
			if ghost, err := n.client.Try("eth_getTransactionReceipt", lost.Get("transactionHash").Str); err == nil && ghost.Raw != "null" {
				t.Errorf("a transaction that the recovery lost, and that has no effect, has a receipt at position %s", ghost.Get("position"))
			}
			if why := n.NotReady("history-0"); why != "" {
				t.Errorf("history has stopped: %s", why)
			}
		})
	}
}

// The operator presses Ctrl-C while "weft recover" waits, because the sequencers' disks have turned up, and starts the old network again.
func TestAnInterruptedRecoverLeavesTheOldLogAsItIs(t *testing.T) {
	n := start(t, devnet.Config{Shape: cluster.Shape{Sequencers: 1, Groups: 1, Replicas: 1}, Retention: 10 * time.Second})
	n.EditFile(func(file *cluster.File) { file.RetentionSeconds = 120 }) // only for the backup, so that its recovery waits for a minute
	backup, counter := n.backUpACall()
	n.Must(n.File.Save(n.ClusterFile))
	n.Do(launch.Kill, launch.All)

	recovering := exec.Command(n.Binary(), "recover", "--from", backup, "--out", t.TempDir())
	n.Must(recovering.Start())
	time.Sleep(2 * time.Second)
	n.Must(recovering.Process.Signal(os.Interrupt))
	if recovering.Wait() == nil {
		t.Fatal("it went on to its end")
	}

	n.Do(launch.Start, launch.All)
	n.AwaitReady("role:sequencer,role:host,role:gateway")
	receipt := n.count(counter)
	if !testnet.Within(15*time.Second, func() bool { return n.sealed("history-0") >= blockOf(receipt) }) {
		t.Errorf("the old network runs, but its history seals nothing any more: %s", n.NotReady("history-0"))
	}
}

// docs/recovery.md: recover "first checks that every group can reach that position, and otherwise fails and leaves the old log as it is".
// One bit has changed in the backup's copy of a segment. The history nodes have good copies, and recover is even given one.
func TestABackupWithADamagedSegmentIsNoticedOrMended(t *testing.T) {
	n := start(t, devnet.Config{Shape: cluster.Shape{Sequencers: 1, Groups: 1, Replicas: 1, History: 2}, Retention: 4 * time.Second})
	backup, counter := n.backUpACall()
	path := filepath.Join(backup, "history", refsIn(filepath.Join(backup, "history"), segment.Segments)[0].Name())
	n.flipIn(path, func(size int) int { return 20 })

	n.awaitSealed(n.count(counter))
	if _, err := n.TryWeft("backup", "--cluster", n.ClusterFile, "--to", backup); err != nil {
		return
	}
	n.Stop()
	out, survivor := t.TempDir(), n.ownStore("history-0")
	if _, err := n.TryWeft("recover", "--from", backup, "--out", out, "--history", survivor); err != nil {
		return
	}
	if said, err := n.TryWeft("restore", "--cluster", devnet.ClusterFile(out), "--from", backup, "--machine", "127.0.0.1", "--dir", out); err != nil {
		t.Errorf("weft backup and weft recover have succeeded, and the old log is ended, but weft restore fails: %s", said[strings.LastIndex(said, "weft: "):])
	}
}

// A surviving store that has a gap is copied into the backup before it is checked, and then the backup alone no longer recovers either.
func TestAFailedRecoverLeavesTheBackupUsable(t *testing.T) {
	n := start(t, devnet.Config{Shape: cluster.Shape{Sequencers: 1, Groups: 1, Replicas: 1, History: 2}, Retention: 4 * time.Second})
	backup, counter := n.backUpACall()
	inGap := n.count(counter)
	n.awaitSealed(inGap)
	n.awaitSealed(n.count(counter))
	n.Stop()
	survivor := n.ownStore("history-0")
	n.removeSegments(survivor, func(ref segment.Ref) bool { return ref.FirstBlock <= blockOf(inGap) && blockOf(inGap) <= ref.LastBlock })
	if _, err := n.TryWeft("recover", "--from", backup, "--out", t.TempDir(), "--history", survivor); err == nil {
		return
	}
	if said, err := n.TryWeft("recover", "--from", backup, "--out", t.TempDir()); err != nil {
		t.Errorf("the backup was good, but after the failed attempt it is refused: %s", said)
	}
}

// "weft recover" refuses while a network runs, but it looks only at the addresses from before the last recovery.
func TestRecoverRefusesWhileTheRecoveredNetworkRuns(t *testing.T) {
	n := start(t, devnet.Config{Shape: cluster.Shape{Sequencers: 1, Groups: 1, Replicas: 1}, Retention: 4 * time.Second})
	backup, counter := n.backUpACall()
	n.Do(launch.Wipe, launch.All)

	elsewhere := n.otherMachine()
	recoverTo := func(out string) error {
		_, err := n.TryWeft(append([]string{"recover", "--from", backup, "--out", out}, elsewhere...)...)
		return err
	}
	out := t.TempDir()
	n.Must(recoverTo(out))
	n.restoreAndStart(backup, out)
	n.awaitSealed(n.count(counter))

	if recoverTo(t.TempDir()) != nil {
		return
	}
	receipt := n.count(counter)
	testnet.Within(10*time.Second, func() bool { return n.sealed("history-0") >= blockOf(receipt) })
	t.Errorf("it has ended the log of a network that runs, whose history node now says: %s", n.NotReady("history-0"))
}
