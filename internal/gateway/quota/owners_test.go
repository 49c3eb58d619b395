package quota

import (
	"slices"
	"testing"
	"testing/synctest"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/lab/known"
)

// atItsQuota returns a network whose team "a" has no room, and the owner that the hosts name for any slot.
func atItsQuota(t *testing.T) (n *network, owner *uint16) {
	n = newNetwork(1, cluster.Quota{})
	n.change(t, protocol.TeamChange{Name: "a", Add: true, StateBytes: new(int64(1000))})
	n.runs("a", &dapp, storing(1000))
	owner = new(n.registry.NumberOf("a"))
	n.meters[0].askOwners = func(keys []entry.Key) []uint16 { return slices.Repeat([]uint16{*owner}, len(keys)) }
	return n, owner
}

// admitsMove asks for a transaction that clears one slot, always the same, and fills another. It waits for the hosts' answer.
func (n *network) admitsMove(tx byte) bool {
	move := storing(entry.KeyBytes)
	move.growth.Clearable = append(move.growth.Clearable, storing(-entry.KeyBytes).growth.Clearable...)
	move.cleared, move.tx = []entry.Key{{Address: dapp}}, &evm.Tx{Hash: common.Hash{tx}}
	_, refusal := n.meters[0].admit("a", &dapp, move)
	if synctest.Wait(); refusal == protocol.Postponed {
		_, refusal = n.meters[0].admit("a", &dapp, move)
	}
	return refusal == nil
}

func TestATransactionIsNotRefusedForWhoOwnedASlotEarlier(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, owner := atItsQuota(t)
		if *owner++; n.admitsMove(1) {
			t.Fatal("another team's slot has made room")
		}
		*owner--
		if n.ms += creditWait.Milliseconds() / 2; !n.admitsMove(1) {
			t.Error("the slot is its team's now, but makes no room")
		}
	})
}

// Both are predicted on the same head of a queue. In the lane the second clears the next entry, whoever paid for that.
func TestOneSlotMakesRoomForOneTransaction(t *testing.T) {
	admitted := false
	synctest.Test(t, func(t *testing.T) {
		n, _ := atItsQuota(t)
		admitted = n.admitsMove(1) && n.admitsMove(2)
	})
	if admitted {
		t.Error("both were admitted")
	}
}

// All are predicted on the queue's head, which is their team's. Each is predicted again after another has moved that head.
func TestAnAnswerAboutOtherSlotsMakesRoomForOneTransaction(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, owner := atItsQuota(t)
		admit := func(tx, head byte) (func(*entry.Outcome), *protocol.Refusal) {
			move := storing(entry.KeyBytes)
			move.growth.Clearable = append(move.growth.Clearable, storing(-entry.KeyBytes).growth.Clearable...)
			move.cleared, move.tx = []entry.Key{{Address: dapp, Slot: common.Hash{head}}}, &evm.Tx{Hash: common.Hash{tx}}
			defer synctest.Wait()
			return n.meters[0].admit("a", &dapp, move)
		}
		admit(1, 0)
		admit(2, 0)
		*owner++
		if _, refusal := admit(1, 1); refusal != nil {
			t.Fatalf("a team can't get into a queue whose head moves faster than the hosts answer: %v", refusal)
		}
		for range 2 {
			if _, refusal := admit(2, 2); refusal == nil {
				t.Fatal("both were admitted")
			}
		}
	})
}

func TestATeamGetsTheRoomThatItClearsInAGroupThatThenFails(t *testing.T) {
	known.Bug(t, 346).FailsWith("has no room for this transaction")
	n, _ := atItsQuota(t)
	n.creditsFromMs = 60_000
	n.runs("a", &dapp, storing(-1000))
	refusal := protocol.Postponed.Message
	for ; refusal == protocol.Postponed.Message; n.tick() {
		refusal = n.send("a", &common.Address{0xee}, storing(500), storing(500))
	}
	if refusal != "" {
		t.Error(refusal)
	}
}

func TestATeamAtItsQuotaMayMoveAnyNumberOfSlots(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, _ := atItsQuota(t)
		m, move := n.meters[0], storing(entry.KeyBytes)
		move.growth.Clearable = append(move.growth.Clearable, storing(-entry.KeyBytes).growth.Clearable...)
		move.cleared = []entry.Key{{Address: dapp}}
		for i := range mostInquiries + 1 {
			move.tx = &evm.Tx{Hash: common.Hash{byte(i), byte(i >> 8), byte(i >> 16)}}
			m.admit("a", &dapp, move) // which asks the hosts
			synctest.Wait()
			charge, refusal := m.admit("a", &dapp, move)
			if refusal != nil {
				t.Fatalf("transaction %d got %v", i, refusal)
			}
			if charge(nil); i%10 == 0 {
				n.tick()
			}
		}
	})
}

// Every entry of the queue is the team's own. Each call clears the next one, but all are predicted on its present head.
func TestATeamAtItsQuotaSendsABurstToItsOwnQueue(t *testing.T) {
	known.Bug(t, 753).FailsWith("only 1 of 10")
	admitted := 0
	synctest.Test(t, func(t *testing.T) {
		n, _ := atItsQuota(t)
		for tx := range byte(10) {
			if n.admitsMove(tx) {
				admitted++
			}
		}
	})
	if admitted != 10 {
		t.Errorf("only %d of 10 calls are under way", admitted)
	}
}
