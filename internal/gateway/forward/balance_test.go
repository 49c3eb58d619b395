package forward

import (
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/crypto"
)

// shares returns how many of a thousand transactions a plan gives to each peer. Those that stay are under nil.
func shares(p plan) map[*peer]int {
	counts := map[*peer]int{}
	for i := range 1000 {
		counts[p.peerFor(crypto.Keccak256Hash([]byte{byte(i), byte(i >> 8)}))]++
	}
	return counts
}

func heard(wait time.Duration) *peer {
	p := new(peer)
	p.hear(wait)
	return p
}

func TestOneLongStopForwardsNothing(t *testing.T) {
	var b balance
	for i := range 100 {
		waited := time.Millisecond
		if i%20 == 0 {
			waited = time.Minute
		}
		if p := b.tick(waited, []*peer{heard(0)}); p.parts > 0 {
			t.Fatalf("at tick %d it forwards %d parts", i, p.parts)
		}
	}
}

func TestOnlyPeersWithCoresThatHaveJustAnsweredShareTheWork(t *testing.T) {
	well, alsoWell, short, silent, unheard := heard(0), heard(2*time.Millisecond), heard(shortWait), heard(0), new(peer)
	silent.quiet = staleTicks
	var b balance
	var p plan
	for range 100 {
		p = b.tick(time.Second, []*peer{short, well, silent, alsoWell, unheard})
	}
	if got := shares(p); len(got) != 3 || got[well] < 400 || got[alsoWell] < 400 || got[nil] < 30 {
		t.Errorf("%d stay, and %d and %d go to the well peers", got[nil], got[well], got[alsoWell])
	}
}

// The gateway has cores for half of its load. Each tick's excess queues.
func TestTheShareSettlesNearWhatCuresTheWait(t *testing.T) {
	var b balance
	var queued, longest time.Duration
	least, most := parts, 0
	for i := range 1000 {
		p := b.tick(queued+5*time.Millisecond, []*peer{heard(0)})
		queued = max(queued+2*tickEvery*time.Duration(parts-p.parts)/parts-tickEvery, 0)
		if i > 200 {
			least, most, longest = min(least, p.parts), max(most, p.parts), max(longest, queued)
		}
	}
	if least < parts*2/5 || least > parts/2 || longest > longestWait {
		t.Errorf("it forwards %d to %d parts of %d, and its queue reaches %v", least, most, parts, longest)
	}
}
