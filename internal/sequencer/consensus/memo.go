package consensus

import (
	"cmp"
	"maps"
	"slices"

	"weft.dev/weft/internal/model/protocol"
)

// A Memo lets a node prove, after a restart of its process, that it has forgotten nothing. Then it needs to hear only a quorum.
//
// The caller keeps it where no copy of the disk reaches, and where it ends with the machine's power. It is brought up to date
// before anything leaves the node. So a disk that has End (or see Instead) has kept every promise of the life that wrote the memo.
//
// That leaves to show that no other life has made promises since, on another machine. Such a life has surveyed somebody in every
// quorum. So each node counts the lives of each peer that survey it, and a quorum must have counted just one more: the present one.
// The counts are only in the memory of running processes. A peer that has restarted vouches for nothing before that,
// so no voucher's word rests on a disk or a memo. See isIntact, and journal/bug-49-a-majority-waits-for-a-dead-sequencer.md.
type Memo struct {
	// Forgot says that a life has ended its survey on a disk that was found empty or old, and that none has caught up since.
	Forgot bool
	Term   uint64          // the highest that the node has been in, durably or not
	End    protocol.LogEnd // of the log that is durable
	// Instead has the first record of each write under way that replaces others. A disk that has one of these need not have End.
	Instead []protocol.LogEnd
	// Untried says that no life on this machine has ended its survey. Term and End are then only those of a disk that was put in.
	Untried bool
	// Vouchers, by id, are set once the disk has all that earlier lives promised. No life inherits any.
	Vouchers map[uint64]Voucher
	// These are the pledges that are in force, if any. A life elsewhere that relied on one has surveyed only its holders.
	Pledge, Replaced *protocol.Pledge `json:",omitempty"`
}

// A Voucher is a life of a peer, and its count of this node's lives, up to the one that wrote the memo.
type Voucher struct{ Life, Counted uint64 }

// A continuity is what a node knows of its last life, and keeps for its next.
type continuity struct {
	Memo           // but here Forgot is set as soon as the disk is found empty or old
	found    Memo  // the last life's, or else an empty one
	kept     *Memo // as Output last gave it; nil at first, as each life must replace the last one's
	settled  bool  // this life has recovered, durably
	vouchers map[uint64]Voucher
	changeAt uint64 // no record after this that the log has held in this life changes the voters

	// The last life's memo, and what the disk said at the start. They are set only if the disk bears the memo out.
	last   Memo
	voters []uint64
	commit uint64
}

func (n *Node) recall(memo *Memo, stored Stored) {
	c := &n.continuity
	c.vouchers, c.End = map[uint64]Voucher{}, n.last()
	if c.found.Untried = true; memo != nil {
		c.found = *memo
	}
	borneOut := memo != nil && (n.has(memo.End) || slices.ContainsFunc(memo.Instead, n.has))
	c.Forgot = n.Forgot || stored.Snapshot == nil || memo != nil && (memo.Forgot || !borneOut && !n.mayHaveDropped(memo))
	if n.changesVoters() {
		c.changeAt = c.End.Index
	} else if borneOut && !c.Forgot && slices.Contains(n.members.Voters, n.ID) && n.hasVotersOf(memo) {
		c.last, c.voters, c.commit = *memo, n.members.Voters, n.handed.Index
	}
}

// hasVotersOf reports whether the disk has no change of voters that the memo's author lacked. A disk that has one may be a copy
// from a later life elsewhere, which surveyed a quorum of the earlier voters, and so need have met none of the vouchers.
func (n *Node) hasVotersOf(memo *Memo) bool {
	covers := func(end protocol.LogEnd) bool { return n.has(end) && n.votersSince <= end.Index }
	return covers(memo.End) || slices.ContainsFunc(memo.Instead, covers)
}

// mayHaveDropped reports whether a disk that lacks the memo's end can be a later one, on which a leader has replaced that record.
// Such a disk is not known to be old, so the operator may vouch for it. It proves nothing by itself.
//
// Only a leader of a later term than the record's replaces it, and a disk's term never falls. If the memo's author has taken part,
// the disk must also have a record from such a leader, and so all that was committed with the author's help.
func (n *Node) mayHaveDropped(memo *Memo) bool {
	term := n.last().Term
	if memo.Untried {
		term = max(term, n.raft.BasicStatus().GetTerm())
	}
	return term > memo.End.Term && term >= memo.Term
}

// isIntact reports whether the node has proved that it began this life with all that earlier ones promised.
//
// A life elsewhere that counted among later voters than the disk's may have missed this quorum. But then a quorum of the disk's voters
// had saved a change of voters, and this node was not among them. So a voucher has that change: it is under way there, or later than the disk's commit.
func (n *Node) isIntact() bool {
	c, vouchers := &n.continuity, 0
	for _, id := range c.voters {
		if voucher, ok := c.last.Vouchers[id]; ok && n.vouches(id, voucher, c.commit) && !n.mayHaveMissed(id) {
			vouchers++
		}
	}
	return vouchers > 0 && 1+vouchers > len(c.voters)/2 // nobody can say what a lone voter did elsewhere
}

// vouches reports whether a peer has kept running since it gave a count, has counted only this life since, and knows of no change of voters after a commit.
func (n *Node) vouches(peer uint64, then Voucher, commit uint64) bool {
	report := n.recovery.reports[peer]
	return report != nil && report.OwnLife == then.Life && report.Counted == then.Counted+1 && report.Steady &&
		cmp.Or(report.VotersSince, report.Members.Index) <= commit
}

// noteVoucher takes an answer to this life. Once that has recovered, it keeps the first count from each life of the peer.
func (n *Node) noteVoucher(peer uint64, report *protocol.Report) {
	if c := &n.continuity; !n.recovery.done || c.vouchers[peer].Life != report.OwnLife {
		c.vouchers[peer] = Voucher{report.OwnLife, report.Counted}
	}
}

// seekVouchers has a node that has recovered survey the voters whose present lives have not answered it.
func (n *Node) seekVouchers() {
	for _, peer := range n.members.Voters {
		voucher, ok := n.continuity.vouchers[peer]
		if life, asked := n.recovery.lives[peer]; peer != n.ID && (!ok || asked && life != voucher.Life) {
			n.out.Messages = append(n.out.Messages, Message{From: n.ID, To: peer, Survey: &protocol.Survey{Life: n.recovery.life, Recovered: true}})
		}
	}
}

// has reports whether the log has a record, and so all before it, or a snapshot from beyond it.
func (n *Node) has(end protocol.LogEnd) bool {
	first, _ := n.memory.FirstIndex()
	term, err := n.memory.Term(end.Index)
	return end.Index+1 < first || err == nil && term == end.Term
}

// noteWrite is called before the log in memory has the write. The process may be killed once the disk has it, and before Saved.
func (n *Node) noteWrite(w *Write) {
	for _, e := range w.Entries {
		if isChangeOfVoters(e) {
			n.continuity.changeAt = max(n.continuity.changeAt, e.GetIndex())
		}
	}
	var first protocol.LogEnd
	if meta := w.Snapshot.GetMetadata(); meta.GetIndex() > 0 {
		first = protocol.LogEnd{Term: meta.GetTerm(), Index: meta.GetIndex()}
	} else if last, _ := n.memory.LastIndex(); len(w.Entries) > 0 && w.Entries[0].GetIndex() <= last {
		first = protocol.LogEnd{Term: w.Entries[0].GetTerm(), Index: w.Entries[0].GetIndex()}
	} else {
		return
	}
	w.replaces, n.continuity.Instead = true, append(n.continuity.Instead, first)
}

func (n *Node) noteSaved(w *Write) {
	if w.replaces {
		n.continuity.Instead = n.continuity.Instead[1:]
	}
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
		c.settled, c.Forgot = true, false
	}
	if c.settled && !maps.Equal(c.Vouchers, c.vouchers) {
		c.Vouchers = maps.Clone(c.vouchers) // memos that have been given out stay as they are
	}
	c.Term, c.Pledge, c.Replaced = n.raft.BasicStatus().GetTerm(), n.pledging.own, n.pledging.replaced
	m := c.Memo
	if c.changeAt > n.handed.Index { // a later life elsewhere may survey the present voters, and then see the change committed
		m.Vouchers = nil
	}
	switch {
	case r.surveyed:
	case c.Forgot: // it has promised nothing yet, so the next disk is judged as this one was
		m = c.found
		m.Vouchers = nil
	default:
		m.Untried, m.Term = c.found.Untried, max(m.Term, c.found.Term)
	}
	if k := c.kept; k != nil && k.Pledge == m.Pledge && k.Replaced == m.Replaced && k.Forgot == m.Forgot && k.Untried == m.Untried && k.Term == m.Term && k.End == m.End && slices.Equal(k.Instead, m.Instead) && maps.Equal(k.Vouchers, m.Vouchers) {
		return nil
	}
	c.kept = new(m)
	return c.kept
}
