//go:build slow

package log_test

import (
	"os"
	"strings"
	"testing"
	"time"

	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/internal/ops/launch"
	"weft.dev/weft/internal/platform/certs"
	"weft.dev/weft/internal/platform/memo"
	"weft.dev/weft/lab/testnet"
)

// announced is long enough for the sequencers to have counted each other's lives.
const announced = 2500 * time.Millisecond

func (n *network) announcedRoles() (leader string, followers []string) {
	time.Sleep(announced)
	return n.roles()
}

// leave kills a sequencer, whose next start is then as on another machine, with a copy of its disk.
// The function that it returns kills it there, and puts back the first machine's memory, and its disk if told to.
func (n *network) leave(name string) (back func(withDisk bool)) {
	disk, path := n.CopyDisks(launch.Kill, name), memo.Path(certs.Beside(n.ClusterFile), name)
	memo, err := os.ReadFile(path)
	n.Must(err)
	n.Must(os.Remove(path))
	return func(withDisk bool) {
		if n.Do(launch.Kill, name); withDisk {
			n.RollBack(disk)
		}
		n.Must(os.WriteFile(path, memo, 0o600))
	}
}

func (n *network) rejoin(names ...string) {
	n.T.Helper()
	n.Do(launch.Start, names...)
	for _, name := range names {
		n.MustBeReady(name, 30*time.Second)
	}
}

// rejoinWithout is rejoin where the leader has lost its quorum, and may resign before the sequencer has heard it.
func (n *network) rejoinWithout(name, absent string) {
	n.T.Helper()
	n.Do(launch.Start, name)
	for deadline := time.Now().Add(30 * time.Second); !n.Ready(name, time.Second); {
		if time.Now().After(deadline) {
			n.T.Fatalf("%s did not rejoin", name)
		}
		if strings.HasPrefix(n.NotReady(name), "waiting to hear from") {
			n.Operate("node", "give-up", absent)
		}
	}
}

// keepsWaiting demands that a sequencer waits for the paused holder of some transactions, and that none is lost once that is back.
func (n *network) keepsWaiting(name, holder string, saved *savedCalls) {
	n.T.Helper()
	n.waitsFor(name, holder)
	time.Sleep(4 * time.Second)
	n.waitsFor(name, holder)
	n.Do(launch.Resume, holder)
	saved.goOn(n)
}

// The laggard keeps running throughout, so it could vouch. Only the memo, or the laggard's count of lives, tells that the disk is old.
func TestAPeerThatKeptRunningVouchesForNoOldDisk(t *testing.T) {
	for _, how := range []string{"an old disk", "back from another machine"} {
		t.Run(how, func(t *testing.T) {
			n, saved := startWithCalls(t, devnet.Config{Shape: tiny}, testnet.WithLinks)
			holder, others := n.announcedRoles()
			forgetful, laggard := others[0], others[1]
			old := n.CopyDisks(launch.Pause, forgetful)
			back := func(bool) { n.RollBack(old) }
			if how != "an old disk" {
				back = n.leave(forgetful)
				n.rejoin(forgetful)
			}
			mend := n.Links.Part([]string{laggard}, []string{holder})
			saved.bump(n, 4)

			n.Do(launch.Pause, holder)
			back(true)
			mend()
			n.Do(launch.Start, forgetful)
			n.keepsWaiting(forgetful, holder, &saved)
		})
	}
}

// Two of five return to the machines and disks that they left. The first one's memo knows nothing of the second one's move.
func TestTwoSequencersThatMoveBackDoNotVouchForEachOther(t *testing.T) {
	n, saved := startWithCalls(t, devnet.Config{Shape: tinyWith(5)})
	holder, others := n.announcedRoles()
	first, second, absent, laggard := others[0], others[1], others[2], others[3]
	n.Do(launch.Kill, absent)
	firstBack := n.leave(first)
	n.rejoin(first)
	time.Sleep(announced)
	secondBack := n.leave(second)
	n.rejoin(second)
	n.Do(launch.Kill, laggard)
	saved.bump(n, 4)

	n.Do(launch.Pause, holder)
	firstBack(true)
	secondBack(true)
	n.Do(launch.Start, others...)
	n.keepsWaiting(second, holder, &saved)
}

// Two of three move at once. Only one returns to an old disk: the other brings its own.
func TestASequencerWhoseDiskHasBeenElsewhereVouchesForNobody(t *testing.T) {
	twoMoveAndReturn(t, false)
}

func twoMoveAndReturn(t *testing.T, bothToOldDisks bool) {
	n, saved := startWithCalls(t, devnet.Config{Shape: tiny})
	holder, others := n.announcedRoles()
	forgetful, laggard := others[0], others[1]
	forgetfulBack, laggardBack := n.leave(forgetful), n.leave(laggard)
	n.rejoin(others...)
	laggardBack(bothToOldDisks) // its disk lacks no transaction that it has saved
	saved.bump(n, 4)

	n.Do(launch.Pause, holder)
	forgetfulBack(true)
	n.Do(launch.Start, others...)
	n.keepsWaiting(forgetful, holder, &saved)
}

func TestADiskFromBeforeGrowthCannotGiveUpTheOthers(t *testing.T) {
	n, saved := startWithCalls(t, devnet.Config{Shape: tinyWith(1)})
	old := n.CopyDisks(launch.Pause, "sequencer-0")
	n.Operate("node", "add", "sequencer-1", "--role", "sequencer")
	n.Operate("node", "add", "sequencer-2", "--role", "sequencer")
	saved.bump(n, 2)
	n.Do(launch.Kill, "role:sequencer")
	n.RollBack(old)
	n.Do(launch.Start, "sequencer-0")
	n.waitsFor("sequencer-0", "sequencer-1")
	n.refuses("no majority", "node", "give-up", "sequencer-1", "sequencer-2")
	n.Do(launch.Start, "sequencer-1", "sequencer-2")
	saved.goOn(n)
}

// Two of three move at once, and return to the machines and disks that they left. Their memos fit each other, and know nothing of the move.
func TestAMajorityThatMovesBackDoesNotVouchForItself(t *testing.T) { twoMoveAndReturn(t, true) }

// One of three moves while there is a fourth voter, which is then removed again. The laggard never runs at the same time as it does.
func TestNobodyVouchesOnceASequencerHasComeAndGone(t *testing.T) {
	n, saved := startWithCalls(t, devnet.Config{Shape: tiny})
	holder, others := n.announcedRoles()
	mover, laggard := others[0], others[1]
	back := n.leave(mover)
	n.Operate("node", "add", "sequencer-3", "--role", "sequencer")
	n.Do(launch.Kill, laggard)
	n.rejoinWithout(mover, laggard)
	saved.bump(n, 1)
	n.Do(launch.Pause, mover)
	n.rejoinWithout(laggard, mover)
	n.Operate("node", "remove", "sequencer-3")
	saved.bump(n, 1)
	n.Do(launch.Kill, laggard)
	n.Do(launch.Resume, mover)
	saved.bump(n, 4)

	n.Do(launch.Pause, holder)
	back(true)
	n.Do(launch.Start, others...)
	n.keepsWaiting(mover, holder, &saved)
}

// One of four moves, and another is removed. Then the first machine gets a copy of the disk from after that, which is old by now.
func TestACopyFromAnotherMachineIsNotVouchedForAmongFewerVoters(t *testing.T) {
	n, saved := startWithCalls(t, devnet.Config{Shape: tinyWith(4)}, testnet.WithLinks)
	holder, others := n.announcedRoles()
	mover, removed, laggard := others[0], others[1], others[2]
	back := n.leave(mover)
	mend := n.Links.Part([]string{laggard}, []string{holder, mover, removed})
	n.rejoin(mover)
	n.Operate("node", "remove", removed)
	saved.bump(n, 1)
	old := n.CopyDisks(launch.Pause, mover)
	saved.bump(n, 4)

	n.Do(launch.Pause, holder)
	back(false)
	n.RollBack(old)
	mend()
	n.Do(launch.Start, mover)
	n.keepsWaiting(mover, holder, &saved)
}

// Nodes change while one of three is down, and then the leader dies.
func TestASequencerRestartsBesideADeadOneThoughOtherNodesHaveChanged(t *testing.T) {
	n, saved := startWithCalls(t, devnet.Config{Shape: tiny})
	dead, left := n.announcedRoles()
	n.Do(launch.Kill, left[0])
	n.Operate("node", "add", "gateway-1", "--role", "gateway")
	saved.bump(n, 2)
	n.Do(launch.Kill, dead)
	n.rejoin(left[0])
	saved.goOn(n)
}
