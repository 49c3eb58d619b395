//go:build slow

package operator_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/tidwall/gjson"

	"weft.dev/weft/internal/history/segment"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/internal/ops/launch"
	"weft.dev/weft/internal/platform/certs"
	"weft.dev/weft/internal/platform/memo"
	"weft.dev/weft/lab/testnet"
)

// A side is one of two ways in which a log has gone on. Each calls a counter of its own.
type side struct {
	counter  *common.Address
	receipts []gjson.Result
}

func (s *side) run(n *network, calls int) (last gjson.Result) {
	for range calls {
		s.receipts = append(s.receipts, n.count(s.counter))
		time.Sleep(150 * time.Millisecond)
	}
	return s.receipts[calls-1]
}

// goneBack returns a network that has gone back unheard, and a backup from before. Only history-0, which is down, has the first side.
func goneBack(t *testing.T) (n *network, backup string, first, second *side) {
	return goneBackAfter(t, func(n *network, _ string, first *side) { n.awaitSealed(first.run(n, 30)) })
}

// goneBackAfter is goneBack with a first side of the caller's making.
func goneBackAfter(t *testing.T, runFirst func(n *network, backup string, first *side)) (n *network, backup string, first, second *side) {
	const others = "sequencer-0,host-0-0,gateway-0,history-1"
	n = start(t, devnet.Config{Shape: cluster.Shape{Sequencers: 1, Groups: 1, Replicas: 1, History: 2}, Retention: 4 * time.Second})
	first, second = &side{counter: n.deployCounter()}, &side{counter: n.deployCounter()}
	backup = n.newBackup()
	n.Do(launch.Kill, "history-0")
	older := n.CopyDisks(launch.Kill, others)
	n.Do(launch.Start, launch.All)
	n.AwaitReady(launch.All)
	runFirst(n, backup, first)
	n.Do(launch.Kill, "history-0")
	n.RollBack(older)
	for _, name := range []string{"sequencer-0", "host-0-0", "history-1"} {
		n.Must(memo.Drop(memo.Path(certs.Beside(n.ClusterFile), name))) // its machine has restarted, or that would stop the log
	}
	n.Do(launch.Start, others)
	n.AwaitReady(others)
	return n, backup, first, second
}

func (n *network) hasOnly(kept, lost *side) {
	n.T.Helper()
	n.AwaitReady("role:history")
	n.expectReceipts(kept.receipts...)
	for s, want := range map[*side]int{kept: len(kept.receipts), lost: 0} {
		n.expectCount(s.counter, uint64(want))
	}
}

func TestARecoveryDoesNotSpliceTwoSidesOfHistory(t *testing.T) {
	t.Parallel()
	n, backup, first, second := goneBack(t)
	last, out := second.run(n, 8), t.TempDir()
	n.Until("the second side is sealed", func() bool { return n.sealed("history-1") >= blockOf(last) })
	n.Stop()
	command := []string{"recover", "--from", backup, "--out", out, "--log", n.Dir}
	n.Refuses("are of different sides", command...)
	n.Must(os.RemoveAll(n.ownStore("history-0")))
	n.Weft(command...)
	n.restoreAndStart(backup, out)
	n.hasOnly(second, first)
}

func TestARecoveryDoesNotReplayOneSideOntoASnapshotOfTheOther(t *testing.T) {
	t.Parallel()
	n, backup, first, second := goneBack(t)
	n.Do(launch.Kill, "history-1")
	second.run(n, 8)
	_, _ = n.TryWeft("backup", "--cluster", n.ClusterFile, "--to", backup) // without history it fails, but takes a snapshot
	n.Stop()
	out := t.TempDir()
	command := []string{"recover", "--from", backup, "--out", out, "--history", n.ownStore("history-0")}
	said, err := n.TryWeft(command...)
	named := regexp.MustCompile(`the snapshot (\S+) is of another side`).FindStringSubmatch(said)
	if err == nil || named == nil {
		t.Fatal("it does not refuse the snapshot")
	}
	n.Must(os.RemoveAll(named[1]))
	n.Weft(command...)
	n.restoreAndStart(backup, out)
	n.hasOnly(first, second)
}

func TestTwoSidesThatAreMergedByHandChangeNoReceipt(t *testing.T) {
	t.Parallel()
	n, _, _, second := goneBack(t)
	other := filepath.Join(t.TempDir(), "store")
	n.Must(os.Rename(n.ownStore("history-0"), other))
	n.Weft("node", "remove", "history-0", "--force", "--dir", n.Dir) // relays prune only what both nodes have
	n.awaitPruned(second.run(n, 30))
	var merged []string
	for _, ref := range refsIn(other, segment.Segments) {
		to := filepath.Join(n.ownStore("history-1"), ref.Name())
		if os.Link(filepath.Join(other, ref.Name()), to) == nil { // it has the others already
			merged = append(merged, to)
		}
	}
	n.Until("the node has noticed", func() bool { return strings.Contains(n.NotReady("history-1"), "is of another side") })
	var readers sync.WaitGroup // each waits for history for some seconds
	for _, receipt := range second.receipts {
		readers.Go(func() {
			if now := n.differs(receipt); now != "" && !strings.HasPrefix(now, "the error") {
				t.Errorf("the receipt at position %s is %s", receipt.Get("position"), now)
			}
		})
	}
	readers.Wait()
	for _, path := range merged {
		n.Must(os.Remove(path))
	}
	n.AwaitReady("history-1")
	n.expectReceipts(second.receipts...)
}

func TestAHistoryNodeDoesNotCopyTheOtherSide(t *testing.T) {
	t.Parallel()
	n, _, first, second := goneBackAfter(t, func(n *network, _ string, first *side) { n.awaitSealed(first.run(n, 90)) })
	last := second.run(n, 8)
	n.Until("the second side is sealed", func() bool { return n.sealed("history-1") >= blockOf(last) })
	n.Do(launch.Start, "history-0")
	time.Sleep(6 * time.Second) // several rounds of copying
	n.Stop()
	others := refsIn(n.ownStore("history-0"), segment.Segments)
	for _, ref := range refsIn(n.ownStore("history-1"), segment.Segments) {
		if ref.FirstBlock > blockOf(first.receipts[0]) && slices.Contains(others, ref) {
			t.Fatalf("both stores have %s, which is of one side only", ref.Name())
		}
	}
}

func TestARecoveryDoesNotJoinTwoSidesAcrossAGap(t *testing.T) {
	t.Parallel()
	n, backup, first, second := goneBackAfter(t, func(n *network, backup string, first *side) {
		n.awaitSealed(first.run(n, 90))
		n.Weft("backup", "--cluster", n.ClusterFile, "--to", backup)
	})
	last, out := second.run(n, 8), t.TempDir()
	n.Until("the second side is sealed", func() bool { return n.sealed("history-1") >= blockOf(last) })
	n.Stop()
	end := lastBlockIn(n.ownStore("history-1"))
	n.removeSegments(filepath.Join(backup, "history"), func(ref segment.Ref) bool { return ref.FirstBlock <= end+1 })
	if _, err := n.TryWeft("recover", "--from", backup, "--out", out, "--history", n.ownStore("history-1")); err != nil {
		return // a refusal is right
	}
	n.restoreAndStart(backup, out)
	count, err := n.countOf(first.counter)
	n.Must(err)
	for _, receipt := range first.receipts[:count] {
		if n.differs(receipt) == "null" { // "pruned" would be right
			t.Fatalf("the counter is at %d, but the receipt at position %s is null", count, receipt.Get("position"))
		}
	}
}

// sharedPart saves the backup's snapshots and ledger, before a side begins.
func sharedPart(n *network, backup string) (putBack func()) {
	saved := n.T.TempDir()
	move := func(command, from, to string) {
		n.Must(exec.Command("sh", "-c", command, "sh", from, to).Run())
	}
	move(`cp -a "$1"/group-* "$1"/ledger "$2"`, backup, saved)
	return func() { move(`rm -r "$2"/group-* && cp -a "$1"/* "$2"`, saved, backup) }
}

func TestABackupDoesNotCopyTheOtherSide(t *testing.T) {
	t.Parallel()
	n, backup, first, second := goneBackAfter(t, func(n *network, backup string, first *side) {
		n.awaitSealed(first.run(n, 8))
		n.Weft("backup", "--cluster", n.ClusterFile, "--to", backup)
	})
	before := refsIn(filepath.Join(backup, "history"), segment.Segments)
	second.run(n, len(first.receipts))
	n.Until("the second side is the longer", func() bool { return n.sealed("history-1") > before[len(before)-1].LastBlock })
	said, err := n.TryWeft("backup", "--cluster", n.ClusterFile, "--to", backup)
	if now := refsIn(filepath.Join(backup, "history"), segment.Segments); !slices.Equal(now, before) {
		t.Errorf("the backup had %d segments of the first side, and now has %d", len(before), len(now))
	}
	if err == nil || !strings.Contains(said, "another side") {
		t.Errorf("the backup says %s", said)
	}
}

// Both sides have as many positions, and the second more blocks. So the snapshot's proof is like that of a host which is merely ahead of history.
func TestARecoveryDoesNotTakeASnapshotOfTheOtherSideWhoseProofIsBeyondHistory(t *testing.T) {
	t.Parallel()
	n, backup, first, second := goneBackAfter(t, func(n *network, _ string, first *side) { n.awaitSealed(first.run(n, 8)) })
	n.Do(launch.Kill, "history-1")
	sealed := refsIn(n.ownStore("history-0"), segment.Segments)
	end := sealed[len(sealed)-1]
	second.run(n, 7)
	n.Until("the second side has more blocks", func() bool {
		head, err := n.Operator.Latest(t.Context())
		return err == nil && head.Block > end.LastBlock
	})
	second.run(n, 1)
	_, _ = n.TryWeft("backup", "--cluster", n.ClusterFile, "--to", backup) // without history it fails, but takes a snapshot
	n.Stop()
	out := t.TempDir()
	command := []string{"recover", "--from", backup, "--out", out, "--history", n.ownStore("history-0")}
	said, _ := n.TryWeft(command...)
	if named := regexp.MustCompile(`the snapshot (\S+) is of another side`).FindStringSubmatch(said); named != nil { // or a void attempt has put it beyond history
		n.Must(os.RemoveAll(named[1]))
		n.Weft(command...)
	}
	n.restoreAndStart(backup, out)
	n.hasOnly(first, second)
}

func TestARestoreDoesNotReplayOneSideOntoASnapshotOfTheOther(t *testing.T) {
	t.Parallel()
	n, backup, _, second := goneBack(t)
	n.Do(launch.Kill, "history-1")
	second.run(n, 8)
	_, _ = n.TryWeft("backup", "--cluster", n.ClusterFile, "--to", backup) // without history it fails, but takes a snapshot
	n.Stop()
	n.Must(exec.Command("cp", "-a", filepath.Join(n.ownStore("history-0"), segment.Segments), filepath.Join(backup, "history")).Run())
	said, err := n.TryWeft("restore", "--cluster", n.ClusterFile, "--from", backup, "--name", "host-0-0", "--dir", t.TempDir())
	if err == nil || !strings.Contains(said, "is of another side") {
		t.Errorf("the restore says %s", said)
	}
}

// The snapshot is of the past that both sides share, the backup's history of the first side, and the running log of the second.
func TestARestoredHostDoesNotFollowTheOtherSide(t *testing.T) {
	t.Parallel()
	n, backup, first, second := goneBackAfter(t, func(n *network, backup string, first *side) {
		defer sharedPart(n, backup)()
		n.awaitSealed(first.run(n, 4))
		n.Weft("backup", "--cluster", n.ClusterFile, "--to", backup)
	})
	second.run(n, 8)
	host := n.Do(launch.Wipe, "host-0-0")[0]
	n.Weft("restore", "--cluster", n.ClusterFile, "--from", backup, "--name", host.Name, "--dir", host.Dir)
	n.Do(launch.Start, host.Name)
	n.Until("the log stops, or the host answers", func() bool {
		count, err := n.client.Within(time.Second).Try("eth_getStorageAt", first.counter, "0x0", "latest")
		if err == nil && testnet.Quantity(count) > 0 {
			t.Fatalf("the second side's log has a counter of the first at %s", count)
		}
		return strings.Contains(n.NotReady("sequencer-0"), "lost saved transactions") || strings.Contains(n.NotReady(host.Name), "forked")
	})
}

// The node with the first side returns after the second has lost all blocks near the fork, and their index. The backup has that loss too.
func TestNoNodeOrRecoveryJoinsTwoSidesAcrossALongGap(t *testing.T) {
	t.Parallel()
	n, backup, _, second := goneBackAfter(t, func(n *network, _ string, first *side) { n.awaitSealed(first.run(n, 4)) })
	sealed := refsIn(n.ownStore("history-0"), segment.Segments)
	end := sealed[len(sealed)-1].LastBlock
	second.run(n, 8)
	for range 3 { // each within the time that one wait may take
		from := n.sealed("history-1")
		n.Until("more is sealed", func() bool { return n.sealed("history-1") > max(from, end)+entry.AncestryDepth/2 })
	}
	last := n.count(second.counter)
	n.Until("the second side is sealed", func() bool { return n.sealed("history-1") >= blockOf(last) })
	n.Weft("backup", "--cluster", n.ClusterFile, "--to", backup)
	n.Do(launch.Kill, "history-1")
	for _, store := range []string{n.ownStore("history-1"), filepath.Join(backup, "history")} {
		n.Must(os.RemoveAll(filepath.Join(store, segment.Indexes)))
		n.removeSegments(store, func(ref segment.Ref) bool { return ref.FirstBlock <= end+entry.AncestryDepth+1 })
	}
	n.Do(launch.Start, "role:history")
	time.Sleep(6 * time.Second) // several rounds of copying
	n.Stop()
	if now := refsIn(n.ownStore("history-0"), segment.Segments); !slices.Equal(now, sealed) {
		t.Errorf("the first side's node had %d segments, and now has %d", len(sealed), len(now))
	}
	if slices.Contains(refsIn(n.ownStore("history-1"), segment.Segments), sealed[len(sealed)-1]) {
		t.Error("the second side's node has copied the first")
	}
	command := []string{"recover", "--from", backup, "--out", t.TempDir()}
	n.Refuses("are of different sides", append(command, "--history", n.ownStore("history-0"), "--join-gaps")...)
	n.Weft(command...)
}

// The recovery needs nothing from before the gap, so it passes either way.
func TestAReceiptBeforeAGapIsGivenOnlyOnTheOperatorsWord(t *testing.T) {
	t.Run("Vouched", func(t *testing.T) { recoverAcrossAGap(t, true) })
	t.Run("Unvouched", func(t *testing.T) { recoverAcrossAGap(t, false) })
}

func recoverAcrossAGap(t *testing.T, vouches bool) {
	t.Parallel()
	n := start(t, devnet.Config{Shape: cluster.Shape{Sequencers: 1, Groups: 1, Replicas: 1, History: 2}, Retention: 4 * time.Second})
	backup, out, older, counter := filepath.Join(t.TempDir(), "backup"), t.TempDir(), filepath.Join(t.TempDir(), "store"), n.deployCounter()
	early := n.count(counter)
	n.awaitSealed(early)
	n.Do(launch.Kill, "history-0")
	n.Must(exec.Command("cp", "-a", n.ownStore("history-0"), older).Run())
	n.Do(launch.Start, "history-0")
	end := lastBlockIn(older)
	n.Until("more is sealed", func() bool { return n.sealed("history-1") > end+3*entry.BlocksPerSecond })
	n.awaitSealed(n.count(counter))
	n.Weft("backup", "--cluster", n.ClusterFile, "--to", backup)
	n.Stop()
	n.Must(os.RemoveAll(filepath.Join(backup, "history", segment.Indexes)))
	n.Must(os.Mkdir(filepath.Join(backup, "history", segment.Indexes), 0o755))
	n.removeSegments(filepath.Join(backup, "history"), func(ref segment.Ref) bool { return ref.FirstBlock <= end+1 })
	command := []string{"recover", "--from", backup, "--out", out, "--history", older}
	if vouches {
		command = append(command, "--join-gaps")
	}
	n.Weft(command...)
	n.restoreAndStart(backup, out)
	n.Until("the early receipt is back, or refused", func() bool {
		now := n.differs(early)
		if vouches {
			return now == ""
		}
		return strings.Contains(now, "history.vouchedBeforeBlock")
	})
}
