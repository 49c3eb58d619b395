package mover

import (
	"testing"
	"time"

	"weft.dev/weft/internal/model/protocol"
)

// Three sequencers look at a move at the same moments, and the leader's page is always the last to arrive.
func TestOneSequencerAtATimeDrivesAMove(t *testing.T) {
	const leader = 2
	move, now, turns := protocol.MoveState{Phase: protocol.Copying, Last: 1}, time.Now(), [3]turn{leader: {isMine: true}}
	run := func(what string, reaches [3]bool, least [3]int, mostWasted int) {
		t.Helper()
		var taken [3]int
		wasted := 0
		for range 100 {
			seen := move
			for i := range turns {
				if !turns[i].hasCome(&seen, i == leader, now) {
					continue
				}
				ok := reaches[i] && move.Last == seen.Last
				if turns[i].tried(ok, i == leader, now); ok {
					move.Last++
					taken[i]++
				} else if reaches[i] {
					wasted++
				}
			}
			now = now.Add(standbyInterval)
		}
		for i := range taken {
			if taken[i] < least[i] || wasted > mostWasted {
				t.Fatalf("%s: the pages taken are %v, and %d were wasted", what, taken, wasted)
			}
		}
	}
	run("all is well", [3]bool{true, true, true}, [3]int{leader: 100}, 0)
	run("the leader is cut off", [3]bool{true, true, false}, [3]int{0: 85}, 1)
	run("its cut is mended", [3]bool{true, true, true}, [3]int{0: 100}, 0)
	run("that follower is cut off", [3]bool{false, true, true}, [3]int{leader: 95}, 0)
	run("the group is down", [3]bool{}, [3]int{}, 0)
	run("only the other follower reaches it", [3]bool{1: true}, [3]int{1: 85}, 0)
}
