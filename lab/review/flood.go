package review

import (
	"bytes"
	"fmt"
	"strings"

	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/ethereum/go-ethereum/crypto"
)

const burn = "burn" // how a call to the furnace begins

// A flood is so many transactions a second, and so many hashes in each.
type flood struct {
	rate   float64
	hashes int
}

// furnace is creation code. Its contract hashes its one slot and the argument for milliseconds,
// and stores and logs the result. So few calls overload it, and each shows all that ran before.
func furnace(hashes int) []byte {
	p := program.New().Op(vm.PUSH0, vm.SLOAD).Push(len(burn)).Op(vm.CALLDATALOAD, vm.ADD, vm.PUSH0, vm.MSTORE).Push(hashes)
	_, round := p.Jumpdest()
	p.Push(32).Op(vm.PUSH0, vm.KECCAK256, vm.PUSH0, vm.MSTORE).Push(1).Op(vm.SWAP1, vm.SUB, vm.DUP1).Push(round).Op(vm.JUMPI)
	p.Op(vm.PUSH0, vm.MLOAD, vm.PUSH0, vm.SSTORE).Push(32).Op(vm.PUSH0, vm.LOG0)
	return program.New().ReturnViaCodeCopy(p.Bytes()).Bytes()
}

func (s *story) burns() bool { return bytes.HasPrefix(s.Data(), []byte(burn)) }

// lender returns what lend is to the other errands, with senders of its own that are like the given one.
func lender(like sender) func(errand func(*sender) bool) {
	idle := make(chan *sender, maxErrand)
	return func(errand func(*sender) bool) {
		var s *sender
		select {
		case s = <-idle:
		default:
			s = newSender(must(crypto.GenerateKey()))
			s.hot, s.via = like.hot, like.via
		}
		if errand(s) {
			idle <- s
		}
	}
}

// isNext says whether the client had a receipt for the nonce before a transaction's when it made a submission.
func (h *history) isNext(s *story, c *call) bool {
	heard, ran := h.finished[turn{s.from, s.Nonce() - 1}]
	return s.Nonce() == 0 || ran && heard < c.Began
}

// isSilent is what a refusal must say of a group that is down. One that is up may be blamed for a backlog, or for being overloaded.
const isSilent = "is not answering in time"

// blamed returns the group that a refusal says its transaction waits for.
func blamed(c *call) (group int, named bool) {
	_, err := fmt.Sscanf(c.Error, "group %d is ", &group)
	return group, err == nil
}

// checkBlame holds whatever else is wrong: a group is no reason to turn away what does not need it.
func (h *history) checkBlame(v *verdicts) {
	for _, s := range h.stories {
		for _, c := range s.submissions {
			if group, named := blamed(c); named && h.isNext(s, c) {
				v.expect(5, "refusals that blame a group which is needed", !h.avoids(s, group), "%s to %s (%.4x) at %d: %s", s.Hash(), s.To(), s.Data(), c.Ended, c.Error)
			}
		}
	}
}

// checkRefusals demands that in an outage only those who cause the queue are turned away, and are told why.
// Nothing is owed to a transaction while its sender waits for an earlier one.
func (h *history) checkRefusals(v *verdicts, o outage) {
	turnedAway := 0
	for _, s := range h.stories {
		other := !s.burns() && h.avoids(s, o.group)
		for _, c := range s.submissions {
			if c.Began < o.from || c.Ended > o.to || !h.isNext(s, c) || c.Team == hostileTeam || c.Team == noisyTeam && c.overQuota() {
				continue
			}
			if other {
				v.expect(5, "others not refused", !c.retryable() && c.Code != 6, "%v: %s to %s (%.4x) at %d: %s", o, s.Hash(), s.To(), s.Data(), c.Ended, c.Error)
			}
			switch group, named := blamed(c); {
			case !c.retryable():
			case s.burns() && strings.Contains(c.Error, "overloaded"):
				if o.group == noGroup {
					turnedAway++
				}
			case o.group != noGroup:
				turnedAway++
				v.expect(5, "refusals that name the group that is down", named && group == o.group && strings.Contains(c.Error, isSilent), "%v: %s at %d: %s", o, s.Hash(), c.Ended, c.Error)
			}
		}
	}
	if v.remark("%v: %d submissions were told to try again for that", o, turnedAway); o.full {
		v.expect(5, "outages that filled a gateway", turnedAway > 0, "%v from %d: nobody was told to try again", o, o.from)
	}
}
