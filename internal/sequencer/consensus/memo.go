package consensus

import (
	"slices"

	"weft.dev/weft/internal/model/protocol"
)

// A Memo lets a node notice, after a restart of its process, that its disk is an old copy. The operator's word in GiveUp then does not count for that disk.
// It is only ever evidence against a disk, and never shortens a survey: see journal/six-sequencers.md.
//
// The caller keeps it where no copy of the disk reaches, and where it ends with the machine's power. It is brought up to date
// before anything leaves the node. So a disk that lacks End (but see Instead) has forgotten a promise of the life that wrote the memo.
type Memo struct {
	// Forgot says that a life has ended its survey on a disk that was found empty or old, and that none has caught up since.
	Forgot bool
	Term   uint64          // the highest that the node has been in, durably or not
	End    protocol.LogEnd // of the log that is durable
	// Instead has the first record of each write under way that replaces others. A disk that has one of these need not have End.
	Instead []protocol.LogEnd
	// Untried says that no life on this machine has ended its survey. Term and End are then only those of a disk that was put in.
	Untried bool
}

// A continuity is what a node knows of its last life, and keeps for its next.
type continuity struct {
	Memo          // but here Forgot is set as soon as the disk is found empty or old
	found   Memo  // the last life's, or else an empty one
	kept    *Memo // as Output last gave it; nil at first, as each life must replace the last one's
	settled bool  // this life has recovered, durably
}

func (n *Node) recall(memo *Memo, stored Stored) {
	c := &n.continuity
	c.End = n.last()
	if c.found.Untried = true; memo != nil {
		c.found = *memo
	}
	borneOut := memo != nil && (n.has(memo.End) || slices.ContainsFunc(memo.Instead, n.has))
	c.Forgot = stored.Snapshot == nil || memo != nil && (memo.Forgot || !borneOut && !n.mayHaveDropped(memo))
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

// has reports whether the log has a record, and so all before it, or a snapshot from beyond it.
func (n *Node) has(end protocol.LogEnd) bool {
	first, _ := n.memory.FirstIndex()
	term, err := n.memory.Term(end.Index)
	return end.Index+1 < first || err == nil && term == end.Term
}

// noteWrite is called before the log in memory has the write. The process may be killed once the disk has it, and before Saved.
func (n *Node) noteWrite(w *Write) {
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
	c.Term = n.raft.BasicStatus().GetTerm()
	m := c.Memo
	switch {
	case r.surveyed:
	case c.Forgot: // it has promised nothing yet, so the next disk is judged as this one was
		m = c.found
	default:
		m.Untried, m.Term = c.found.Untried, max(m.Term, c.found.Term)
	}
	if k := c.kept; k != nil && k.Forgot == m.Forgot && k.Untried == m.Untried && k.Term == m.Term && k.End == m.End && slices.Equal(k.Instead, m.Instead) {
		return nil
	}
	c.kept = new(m)
	return c.kept
}
