package finish_test

import (
	"testing"
	"time"

	"weft.dev/weft/internal/attempt/finish"
	"weft.dev/weft/internal/model/entry"
)

func TestAChainThatOneCoreIsTooSlowForRunsSideBySide(t *testing.T) {
	const links = 1000
	d := start(t, 1, 1).nodes[0]
	d.runTakes = time.Millisecond
	chain := d.callUnpredicted(links)
	d.pass(links * d.runTakes / 2)
	for i, a := range chain {
		d.logs(a, i+1)
	}
	if c := d.Counts; c.Runs != links || c.Replays < links/2 || c.Misforeseen > 0 {
		t.Errorf("%+v", c)
	}
}

func TestAChainThatKeepsUpIsNotRecorded(t *testing.T) {
	d := start(t, 1, 1).nodes[0]
	d.runTakes = 100 * time.Microsecond
	for range 20 {
		d.callUnpredicted(50)
		d.pass(2 * roundTrips)
	}
	if d.ownCounts() != (finish.Counts{Runs: 1000}) || d.workers != 20 {
		t.Errorf("%+v, on %d workers", d.Counts, d.workers)
	}
}

func TestOnACrowdedMachineOnlyALongBurstIsRecorded(t *testing.T) {
	for _, c := range []struct {
		isCrowded, isRecorded bool
		links                 int
	}{{false, true, 90}, {true, false, 90}, {true, true, 1000}} {
		d := start(t, 1, 1).nodes[0]
		d.runTakes = time.Millisecond
		d.SetCrowded(c.isCrowded)
		chain := d.callUnpredicted(c.links)
		d.pass(time.Second)
		for i, a := range chain {
			d.logs(a, i+1)
		}
		if d.Counts.Replays > 0 != c.isRecorded {
			t.Errorf("%+v: %+v", c, d.Counts)
		}
	}
}

// The chain has voids, doomed attempts, wrong predictions, outcomes from hosts and another node's writes among its replays.
func TestWhatIsForeseenAmidTroubleIsRight(t *testing.T) {
	var replays uint64
	for seed := range uint64(10) {
		n := start(t, seed, 2)
		n.runTakes = 500 * time.Microsecond
		d, submitted := n.nodes[0], 0
		for range 300 {
			sender := n.newSender()
			for nonce := range 1 + n.random.Uint64N(3) {
				a := attempt(sender, nonce, len(n.counts), make([]byte, n.random.IntN(16)/15))
				if a.ByHosts = n.random.IntN(200) == 0; n.random.IntN(20) > 0 {
					a.Inputs = nil
				}
				d.Finisher.Submit(a)
				submitted++
			}
			if n.random.IntN(50) == 0 {
				n.nodes[1].call(0, nil)
			}
			n.pass(100 * time.Microsecond)
		}
		n.pass(2 * time.Second)
		if replays += d.Counts.Replays; len(d.ended) != submitted || d.Counts.Misforeseen > 0 {
			t.Errorf("seed %d: %d of %d have ended: %+v", seed, len(d.ended), submitted, d.Counts)
		}
	}
	if replays < 500 {
		t.Errorf("only %d were replayed", replays)
	}
}

// Every other call claims to write a key that it does not use, and so passes that on as it was.
func TestAReplayPassesOnAKeyThatItDoesNotUse(t *testing.T) {
	d := start(t, 1, 1).nodes[0]
	d.runTakes = time.Millisecond
	for i := range 200 {
		a := attempt(d.newSender(), 0, 0, nil)
		if a.Inputs = nil; i%2 == 0 {
			a.Claims = append(a.Claims, entry.Claim{Key: entry.Key{Address: counter, Slot: word(7)}, Write: true, Witness: entry.Witness{Value: word(9)}})
		}
		d.Finisher.Submit(a)
	}
	d.pass(time.Second)
	if c := d.Counts; c.Runs != 200 || c.Replays == 0 || c.Misforeseen > 0 {
		t.Errorf("%+v", c)
	}
}
