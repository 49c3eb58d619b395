package consensus

import (
	"fmt"
	"maps"
	"slices"
)

// GiveUp ends the wait for some members, on the operator's word: they have stopped for good, and of the other voters
// a majority of all has forgotten nothing. It lasts for this life, or until they are heard. It fails if that can't be true.
func (n *Node) GiveUp(ids []uint64) error {
	r := &n.recovery
	if r.done {
		if own := n.pledging.own; own != nil && slices.ContainsFunc(ids, func(id uint64) bool { return isHolder(own, id) }) {
			n.dropPledge() // no life can rely on it once a holder has stopped
		}
		return nil
	}
	before := maps.Clone(r.givenUp)
	for _, id := range ids {
		r.givenUp[id] = true
	}
	voters := n.newestMembers().Voters
	if _, whole := n.remaining(voters); whole <= len(voters)/2 {
		r.givenUp = before
		return fmt.Errorf("that leaves %d of %d voting sequencers whose disks are not known to be damaged, empty or old, which is no majority", whole, len(voters))
	}
	n.conclude()
	return nil
}

// remaining returns the voters that have not been given up, and counts those of them that may have forgotten nothing.
func (n *Node) remaining(voters []uint64) (left []uint64, whole int) {
	for _, id := range voters {
		if n.recovery.givenUp[id] {
			continue
		}
		report := n.recovery.reports[id]
		if left = append(left, id); id == n.ID && !n.continuity.Forgot || id != n.ID && (report == nil || !report.Forgot) {
			whole++
		}
	}
	return left, whole
}

// awaited returns the voters that a survey must hear, if it is to have heard all.
func (n *Node) awaited(voters []uint64) []uint64 {
	if left, whole := n.remaining(voters); whole > len(voters)/2 {
		return left
	}
	return voters
}
