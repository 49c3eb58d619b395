package submit

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/evm"
)

// swapOf returns a router's call with an amount, and an address for each letter.
func swapOf(amount byte, letters string) *evm.Message {
	data := slices.Concat([]byte("swap"), common.Hash{31: amount}.Bytes())
	for _, letter := range []byte(letters) {
		data = append(data, common.Hash{12: letter, 31: letter}.Bytes()...)
	}
	return &evm.Message{To: &common.Address{'r'}, Data: data}
}

var poolKeys = []uint64{1, 2}

func newLobbies(most int) *lobbies {
	return &lobbies{most: most, gateways: func() int { return 2 }, start: func(f func()) { go f() }, roundTrip: func() time.Duration { return time.Millisecond }}
}

// overloadedPool has seen swaps both ways between A and B, for several recipients.
func overloadedPool(most int) *lobbies {
	ls := newLobbies(most)
	ls.noteLongLine(poolKeys)
	for i, letters := range []string{"ABx", "BAy", "ABz", "BAw"} {
		ls.observe(swapOf(byte(i), letters), &ticket{writes: []uint64{1, 2, 100 + uint64(i)}}, false, false)
	}
	return ls
}

func TestALobbyKnowsThePoolsSwapsFromOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ls := overloadedPool(10)
		ls.observe(swapOf(1, "ACx"), &ticket{writes: []uint64{2, 3}}, false, false) // it shares a fee
		for letters, want := range map[string]bool{"ABq": true, "BAq": true, "ACx": false, "CDx": false, "CBx": false, "AB": false} {
			if got := ls.of(swapOf(99, letters)) != nil; got != want {
				t.Errorf("%s is taken for excess: %v", letters, got)
			}
		}
	})
}

func TestALikenessThatMisleadsIsGivenUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ls := overloadedPool(10)
		if ls.observe(swapOf(9, "ABq"), &ticket{}, true, false); ls.of(swapOf(9, "ABq")) == nil {
			t.Error("a revert was held against it")
		}
		ls.observe(swapOf(9, "ABq"), &ticket{writes: []uint64{7}}, false, false)
		if ls.of(swapOf(9, "ABq")) != nil || ls.of(swapOf(9, "BAq")) == nil {
			t.Error("it should have been given up, and the other kept")
		}
	})
}

func TestOnlyAKeyThatNearlyAllWriteGetsALobbyWhenTheGatewayIsBehind(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for tenths, want := range map[int]bool{7: false, 9: true} {
			ls := newLobbies(10)
			for i := range 10 * censusSize {
				if i%10 < tenths {
					ls.observe(swapOf(byte(i), "ABx"), &ticket{writes: poolKeys}, false, true)
				} else {
					ls.observe(swapOf(byte(i), "CDx"), &ticket{writes: []uint64{uint64(10 + i)}}, false, true)
				}
			}
			if got := ls.of(swapOf(1, "ABx")) != nil; got != want || ls.of(swapOf(1, "CDx")) != nil {
				t.Errorf("with %d in ten on the pool, it has a lobby: %v", tenths, got)
			}
		}
	})
}

func TestALobbyIsBoundedServesEveryoneAndCloses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ls := overloadedPool(10)
		l, entered := ls.of(swapOf(1, "ABx")), make(chan func(), 1000)
		admitted := 0
		for ; ls.admit(l, visitor{1, func(leave func()) { entered <- leave }}); admitted++ {
		}
		if synctest.Wait(); len(entered) != ls.window || admitted != ls.window+10 {
			t.Fatalf("%d of %d have entered, with a window of %d", len(entered), admitted, ls.window)
		}
		leave := <-entered
		leave()
		leave()
		if synctest.Wait(); ls.backlog() != 9 {
			t.Errorf("%d wait after one has left, want 9", ls.backlog())
		}
		// The rest never leave.
		if time.Sleep(time.Minute); len(entered) != admitted-1 || ls.any.Load() {
			t.Errorf("%d of %d have entered; the lobby is open: %v", len(entered)+1, admitted, ls.any.Load())
		}
	})
}

func TestALobbyHoldsFewerCallsIfTheyAreSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ls := newLobbies(1 << 20)
		ls.noteLongLine(poolKeys)
		ls.observe(swapOf(1, "ABx"), &ticket{writes: poolKeys, cost: lobbyWork / 200}, false, false)
		for l := ls.of(swapOf(1, "ABx")); ls.admit(l, visitor{1, func(func()) {}}); {
		}
		if n := ls.backlog(); n != 101 {
			t.Errorf("%d wait at one gateway of two, want 101", n)
		}
	})
}
