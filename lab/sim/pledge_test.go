package sim

import (
	"flag"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"
)

var pledgeSeeds = flag.Uint64("pledge-seeds", 6, "how many runs each test of a bare quorum makes")

// A minority of the sequencers is always cut off, and which one keeps changing. The others reboot, often on old disks, and notaries crash.
func TestABareQuorumOutlivesRebootsAndOldDisks(t *testing.T) { rebootBareQuorums(t, 0) }

func TestABareQuorumOutlivesOldDisksWhileNotariesAreLate(t *testing.T) { rebootBareQuorums(t, 0.2) }

func rebootBareQuorums(t *testing.T, lateness float64) {
	t.Parallel()
	var recovered atomic.Int64
	t.Cleanup(func() {
		if t.Log(recovered.Load(), "reboots ended while a minority was cut off"); recovered.Load() == 0 {
			t.Fail()
		}
	})
	for seed := range *pledgeSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w := scripted(seed, storm)
			w.pledges, w.notariesLate = true, lateness
			w.script = func() {
				w.clients.planTraffic()
				for w.runUntil(time.Second); w.now < 3*busyTime; {
					if w.rebootInABareQuorum() {
						recovered.Add(1)
					}
				}
			}
			if err := w.run().Err; err != nil {
				t.Fatal(err)
			}
		})
	}
}

// rebootInABareQuorum reports whether the sequencer has recovered without the others.
func (w *world) rebootInABareQuorum() bool {
	all := slices.Clone(w.sequencers)
	w.rand.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
	victim, absent, holders := all[0], all[1:][:len(all)/2], all[1:][len(all)/2:]
	cutOff := func(some []*sequencer, lasts time.Duration) {
		for _, s := range all {
			if s.side = 0; slices.Contains(some, s) {
				s.side = 1
			}
		}
		w.runUntil(w.now + lasts)
	}
	cutOff(absent, w.between(900*ms, 1600*ms))
	old := victim.disk.synced()
	if w.chance(0.5) {
		cutOff(holders, w.between(0, time.Second))
	}
	if w.chance(0.3) {
		for _, notary := range w.nodes[len(all):][:2] {
			notary.crash()
			notary.start()
		}
	}
	if victim.crash(); w.chance(0.7) && !slices.ContainsFunc(all, func(s *sequencer) bool { return s.forgetful }) {
		victim.disk.fs, victim.forgetful = old, true
	}
	cutOff(absent, 0)
	victim.start()
	cutOff(absent, time.Second)
	recovered := victim.raft.Status().Recovered
	cutOff(nil, 500*ms)
	return recovered
}
