//go:build slow

package log_test

import (
	"bytes"
	"encoding/json"
	"os"
	"testing"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/internal/ops/launch"
	"weft.dev/weft/internal/platform/certs"
	"weft.dev/weft/internal/platform/memo"
	"weft.dev/weft/internal/sequencer/consensus"
	"weft.dev/weft/lab/fault"
	"weft.dev/weft/lab/testnet"
)

// strand cuts the leader off from the other sequencers, and gives it a record that no quorum saves.
func (n *network) strand(leader string, others []string) (mends map[string]func()) {
	mends = map[string]func(){}
	for _, other := range others {
		mends[other] = n.Links.Part([]string{leader}, []string{other})
	}
	_, _ = n.send(0, time.Second, sign(testnet.NewKey(), 0, new(testnet.Address(testnet.NewKey())), nil))
	n.Until("another leader", func() bool { return n.Leading() != leader })
	return mends
}

// awaitMemo waits until a sequencer's memo says something.
func (n *network) awaitMemo(name, what string, says func(*consensus.Memo) bool) {
	n.Until(what, func() bool {
		var content struct{ Value consensus.Memo }
		text, _ := os.ReadFile(memo.Path(certs.Beside(n.ClusterFile), name))
		line, _, _ := bytes.Cut(text, []byte("\n"))
		return json.Unmarshal(line, &content) == nil && says(&content.Value)
	})
	time.Sleep(500 * time.Millisecond) // for the write that follows the memo
}

// A former leader's disk has a write that replaces its records, and its sync hangs. The new leader is then paused, and the third keeps running.
func TestAKillAmidReplacingRecords(t *testing.T) {
	for _, disk := range []string{"its own disk", "an old disk", "a copy from amid the write, after it has saved more"} {
		t.Run(disk, func(t *testing.T) {
			n, saved := startWithCalls(t, devnet.Config{Shape: tiny}, testnet.WithLinks)
			time.Sleep(announced)
			copies := n.CopyDisks(launch.Pause, n.Role(cluster.Sequencer)...)
			saved.bump(n, 2)
			former, others := n.roles()
			old := map[string]string{former: copies[former]}
			mends := n.strand(former, others)
			saved.bump(n, 2)
			holder, _ := n.roles()
			third := others[0]
			if third == holder {
				third = others[1]
			}
			mends[third]() // or else the sync that hangs would be that of the new term
			n.awaitMemo(former, "the new term", func(m *consensus.Memo) bool {
				if m.Term <= m.End.Term {
					return false
				}
				mends[third] = n.Links.Part([]string{former}, []string{third}) // or the two would begin another, if the holder is held up
				return true
			})
			n.SetCondition(fault.Condition{SyncsHang: true}, former)
			time.Sleep(500 * time.Millisecond)
			mends[holder]()
			n.awaitMemo(former, "a write that replaces records", func(m *consensus.Memo) bool { return len(m.Instead) > 0 })
			mends[third]()

			mend := func() {}
			switch disk {
			case "its own disk":
				n.Do(launch.Pause, holder)
				n.Do(launch.Kill, former)
				n.SetCondition(fault.Condition{}, former)
				n.rejoin(former)
				saved.bump(n, 2)
				n.Do(launch.Resume, holder)
				saved.check(n, 0)
				return
			case "an old disk":
				n.Do(launch.Pause, holder)
			default:
				old = n.CopyDisks(launch.Pause, former)
				n.SetCondition(fault.Condition{}, former)
				saved.bump(n, 1)
				mend = n.Links.Part([]string{third}, []string{holder})
				saved.bump(n, 4)
				n.Do(launch.Pause, holder)
			}
			n.RollBack(old)
			n.SetCondition(fault.Condition{}, former)
			mend()
			for range 2 {
				n.StartAfter(launch.Kill, former)
				n.waitsFor(former, holder)
				time.Sleep(time.Second)
				n.refuses("no majority", "node", "give-up", holder)
			}
			n.keepsWaiting(former, holder, &saved)
		})
	}
}

// The old copy ends with a record that was never committed, and the machine has restarted, so that its memo takes that copy's end.
func TestGivingUpOnceTheRightDiskIsBackOnARestartedMachine(t *testing.T) {
	n, saved := startWithCalls(t, devnet.Config{Shape: tiny}, testnet.WithLinks)
	former, others := n.roles()
	mends := n.strand(former, others)
	old := n.CopyDisks(launch.Pause, former)
	for _, mend := range mends {
		mend()
	}
	saved.bump(n, 1)
	n.Do(launch.Kill, others[0])
	saved.bump(n, 2)
	n.powerOff(former)
	n.StartAfter(launch.Kill, "host-0-0") // a notary, so that no pledge spares it the wait
	n.startOnWrongDisk(former, others[0], old, func() {})
	saved.goOn(n)
}
