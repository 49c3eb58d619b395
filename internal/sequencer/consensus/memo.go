package consensus

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"weft.dev/weft/internal/model/protocol"
)

// announceTicks is how often a node tells the others its lineage.
const announceTicks = 100

// A Memo lets a node prove, after a restart of its process, that it has forgotten nothing. Then it needs to hear only a quorum.
// That proof is switched off: see Config.TrustMemo.
//
// The caller keeps it where no copy of the disk reaches, and where it ends with the machine's power. It is brought up to date
// before anything leaves the node. So it covers every promise that was made on this machine, and a disk that has End has kept them all.
//
// But the node may have run on another machine since, and have come back to the disk that it left here. So the lives on one machine
// share a Lineage, and a quorum must vouch for that. A life elsewhere has made promises only if it was surveyed or vouched
// for. Either takes so many peers that one of them is in this quorum, and each of them has stopped vouching for any other lineage.
// That peer may have left its memo behind too, and the voters may have changed: see vouchedFor and forgetLineages.
// The caller must not give a Lineage with a disk that has been used elsewhere since.
type Memo struct {
	// Lineage is set once the disk has all that earlier lives promised.
	Lineage uint64
	// Forgot says that the disk has been found empty or old, and has not caught up since.
	Forgot bool
	Term   uint64          // the highest that the node has been in, durably or not
	End    protocol.LogEnd // of the log that is durable
	// Peers has the lineage of each peer that has announced one, and has not surveyed this node under another since.
	Peers map[uint64]uint64
}

// A continuity is what a node knows of its own earlier lives, and of its peers'.
type continuity struct {
	Memo
	kept    Memo // as Output last gave it
	settled bool // this life has recovered, durably
	changed bool // the voters may have changed in this life, so they are not those of the disk that it began with
	due     bool // a challenge is new, this node's or a peer's, so it announces at the next tick

	heard      map[uint64]bool      // the peers whose lineage this life has heard itself
	challenges map[uint64]challenge // for each peer that was not vouched for
	echoes     map[uint64]uint64    // each peer's last challenge to this node
}

// A challenge is a number that a peer can know only if it was running after a survey of one of its lives, or a change of voters.
type challenge struct{ life, number uint64 }

// recall takes the memo of the last life, if the disk bears it out.
func (n *Node) recall(memo *Memo, stored Stored) {
	c := &n.continuity
	c.heard, c.challenges, c.echoes, c.Forgot = map[uint64]bool{}, map[uint64]challenge{}, map[uint64]uint64{}, stored.Snapshot == nil
	switch {
	case memo == nil:
	case !n.has(memo.End):
		c.Forgot = true
	case memo.Lineage == 0 || !n.TrustMemo:
		c.Forgot = c.Forgot || memo.Forgot
	default:
		c.Lineage, c.Peers = memo.Lineage, memo.Peers
		n.adoptTerm(memo.Term) // it may have led or voted in that one
	}
	c.End = n.last()
}

// has reports whether the log has a record, and so all before it, or a snapshot from beyond it.
func (n *Node) has(end protocol.LogEnd) bool {
	first, _ := n.memory.FirstIndex()
	term, err := n.memory.Term(end.Index)
	return end.Index+1 < first || err == nil && term == end.Term
}

func (n *Node) noteSaved(w *Write) {
	if len(w.Entries) > 0 {
		last := w.Entries[len(w.Entries)-1]
		n.continuity.End = protocol.LogEnd{Term: last.GetTerm(), Index: last.GetIndex()}
	} else if meta := w.Snapshot.GetMetadata(); meta.GetIndex() > 0 {
		n.continuity.End = protocol.LogEnd{Term: meta.GetTerm(), Index: meta.GetIndex()}
	}
}

// newMemo returns the memo if it has changed.
func (n *Node) newMemo() *Memo {
	c, r := &n.continuity, &n.recovery
	if !c.settled && r.done && !behind(c.End, r.floor) && c.End.Index >= r.commit {
		if !n.vouchedFor(n.newestMembers().Voters) { // a life elsewhere may have heard later lineages than the memo has
			for peer := range c.Peers {
				if !c.heard[peer] {
					c.setLineage(peer, 0)
				}
			}
		}
		if c.settled, c.Forgot = true, false; c.Lineage == 0 {
			c.Lineage = r.life | 1
		}
		n.announce()
	}
	c.Term = n.raft.BasicStatus().GetTerm()
	if k := &c.kept; k.Lineage == c.Lineage && k.Forgot == c.Forgot && k.Term == c.Term && k.End == c.End && maps.Equal(k.Peers, c.Peers) {
		return nil
	}
	c.kept = c.Memo
	return new(c.Memo)
}

// announce sends the other members a report that answers no survey.
func (n *Node) announce() {
	for _, peer := range slices.Concat(n.members.Voters, n.members.Learners) {
		if peer != n.ID && n.continuity.settled {
			n.out.Messages = append(n.out.Messages, Message{From: n.ID, To: peer, Report: n.report(peer)})
		}
	}
}

// setLineage notes a peer's, or with 0 that it is not known. Memos that have been given out stay as they are.
func (c *continuity) setLineage(peer, lineage uint64) {
	if c.Peers[peer] == lineage {
		return
	}
	peers := map[uint64]uint64{}
	maps.Copy(peers, c.Peers)
	if peers[peer] = lineage; lineage == 0 {
		delete(peers, peer)
	}
	c.Peers = peers
}

// vouch reports whether a peer's survey is of the lineage that this node last knew it by. If not, it vouches for that one no more.
func (n *Node) vouch(peer uint64, survey *protocol.Survey) bool {
	c := &n.continuity
	if survey.Lineage != 0 && c.Peers[peer] == survey.Lineage {
		return !n.changesVoters()
	}
	c.setLineage(peer, 0)
	if c.challenges[peer].life != survey.Life {
		n.drawChallenge(peer, survey.Life)
	}
	return false
}

func (n *Node) drawChallenge(peer, life uint64) {
	challenges := n.continuity.challenges
	challenges[peer] = challenge{life, cmp.Or(challenges[peer].number, n.recovery.life) + 1}
}

// forgetLineages ends all vouching until the peers have been heard again. Among other voters a life elsewhere
// may have done without this node, and a later change may bring back the voters that its old disk names.
func (n *Node) forgetLineages() {
	c := &n.continuity
	if c.challenges == nil { // the node is reading its disk, and the memo has allowed for all that is there
		return
	}
	c.Peers, c.changed = nil, true
	for peer := range n.known {
		n.drawChallenge(peer, c.challenges[peer].life)
	}
	c.due = true
}

// hearLineage takes a peer's announcement, unless that may have left before the survey of another life.
func (c *continuity) hearLineage(peer uint64, report *protocol.Report) {
	c.due = c.due || c.echoes[peer] != report.Challenge
	c.echoes[peer] = report.Challenge
	if wanted := c.challenges[peer].number; report.Lineage != 0 && (wanted == 0 || report.Echo == wanted) {
		c.setLineage(peer, report.Lineage)
		c.heard[peer] = true
	}
}

// vouchedFor reports whether the node has proved that it has forgotten nothing.
//
// A voucher that is recovering too may have left its own memo behind. So the whole quorum must vouch for that one as well:
// then none of them has run elsewhere, since the first to do so has surveyed one of the others at home.
// And a survey among other voters may have missed this quorum, so they must be those of the disk, with no change under way.
func (n *Node) vouchedFor(voters []uint64) bool {
	if n.continuity.Lineage == 0 || n.continuity.changed || !slices.Equal(slices.Sorted(slices.Values(voters)), slices.Sorted(slices.Values(n.members.Voters))) {
		return false
	}
	missing := len(voters)/2 + 1
	if slices.Contains(voters, n.ID) {
		missing--
	}
	vouchers := slices.DeleteFunc(n.vouchers(), func(id uint64) bool { return !slices.Contains(voters, id) || !n.backs(n.ID, id) })
	return n.hasCircle(vouchers, missing) && !n.changesVoters()
}

// vouchers returns the peers that have vouched for this life.
func (n *Node) vouchers() []uint64 {
	reports := n.recovery.reports
	return slices.DeleteFunc(slices.Sorted(maps.Keys(reports)), func(id uint64) bool { return !reports[id].Vouches })
}

// backs reports whether a node has vouched for a peer, or that has recovered and needs nobody to.
func (n *Node) backs(id, peer uint64) bool {
	report := n.recovery.reports[peer]
	return report.Lineage != 0 || slices.Contains(report.Vouchers, id)
}

// hasCircle reports whether so many of the peers all back each other.
func (n *Node) hasCircle(peers []uint64, size int) bool {
	if size == 0 || len(peers) < size {
		return size == 0
	}
	first, rest := peers[0], peers[1:]
	mutual := slices.DeleteFunc(slices.Clone(rest), func(id uint64) bool { return !n.backs(first, id) || !n.backs(id, first) })
	return n.hasCircle(mutual, size-1) || n.hasCircle(rest, size)
}

// GiveUp ends the wait for some members, on the operator's word: they have stopped for good, and of the other voters
// a majority of all has forgotten nothing. It lasts for this life, or until they are heard. It fails if that can't be true.
func (n *Node) GiveUp(ids []uint64) error {
	r := &n.recovery
	if r.done {
		return nil
	}
	before := maps.Clone(r.givenUp)
	for _, id := range ids {
		r.givenUp[id] = true
	}
	voters := n.newestMembers().Voters
	if _, whole := n.remaining(voters); whole <= len(voters)/2 {
		r.givenUp = before
		return fmt.Errorf("that leaves %d of %d voting sequencers whose disks are not known to be empty or old, which is no majority", whole, len(voters))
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
