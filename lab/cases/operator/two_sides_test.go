//go:build slow

package operator_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/tidwall/gjson"

	"weft.dev/weft/internal/history/segment"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/internal/ops/launch"
	"weft.dev/weft/lab/known"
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
	backup, older := filepath.Join(t.TempDir(), "backup"), t.TempDir()
	first, second = &side{counter: n.deployCounter()}, &side{counter: n.deployCounter()}
	n.Weft("backup", "--cluster", n.ClusterFile, "--to", backup)
	n.Do(launch.Kill, "history-0")
	for _, p := range n.Do(launch.Kill, others) {
		n.Must(exec.Command("cp", "-a", p.Dir, filepath.Join(older, p.Name)).Run())
	}
	n.Do(launch.Start, launch.All)
	n.AwaitReady(launch.All)
	runFirst(n, backup, first)
	n.Do(launch.Kill, "history-0")
	for _, p := range n.Do(launch.Wipe, others) {
		n.Must(exec.Command("cp", "-a", filepath.Join(older, p.Name), p.Dir).Run())
	}
	n.Do(launch.Start, others)
	n.AwaitReady(others)
	return n, backup, first, second
}

func (n *network) hasOnly(kept, lost *side) {
	n.T.Helper()
	n.AwaitReady("role:history")
	for _, receipt := range kept.receipts {
		if now := n.differs(receipt); now != "" {
			n.T.Errorf("the receipt at position %s is %s", receipt.Get("position"), now)
		}
	}
	for s, want := range map[*side]int{kept: len(kept.receipts), lost: 0} {
		if count, err := n.countOf(s.counter); err != nil || count != uint64(want) {
			n.T.Errorf("a counter is at %d, not %d: %v", count, want, err)
		}
	}
}

func TestARecoveryDoesNotSpliceTwoSidesOfHistory(t *testing.T) {
	t.Parallel()
	n, backup, first, second := goneBack(t)
	last, out := second.run(n, 8), t.TempDir()
	n.Until("the second side is sealed", func() bool { return n.sealed("history-1") >= blockOf(last) })
	n.Stop()
	command := []string{"recover", "--from", backup, "--out", out, "--log", n.Dir}
	if said, err := n.TryWeft(command...); err == nil || !strings.Contains(said, "are of different sides") {
		t.Fatal("it does not refuse the two sides")
	}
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

func TestAHistoryNodeDoesNotCopyTheOtherSide(t *testing.T) {
	known.Bug(t, 266)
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
	known.Bug(t, 266)
	n, backup, first, second := goneBackAfter(t, func(n *network, backup string, first *side) {
		n.awaitSealed(first.run(n, 90))
		n.Weft("backup", "--cluster", n.ClusterFile, "--to", backup)
	})
	last, out := second.run(n, 8), t.TempDir()
	n.Until("the second side is sealed", func() bool { return n.sealed("history-1") >= blockOf(last) })
	n.Stop()
	var end uint64
	for _, ref := range refsIn(n.ownStore("history-1"), segment.Segments) {
		end = max(end, ref.LastBlock)
	}
	for _, ref := range refsIn(filepath.Join(backup, "history"), segment.Segments) {
		if ref.FirstBlock <= end+1 {
			n.Must(os.Remove(filepath.Join(backup, "history", ref.Name())))
		}
	}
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
