package protocol

import (
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/platform/rpc"
)

//msgp:tuple Proof

var (
	// AskProof has any node say how far it has seen the log. A sequencer asks before it starts the log from a standstill.
	AskProof = rpc.Define[Testimony, Testimony](117, "AskProof", sequencer).ForAnyCertificate()
	// ShowProof has a sequencer compare a proof with its log. Only the leader can find that they disagree; the others say
	// rpc.NotLeader. It may come from a sequencer that the receiver's list of nodes is too old to name.
	ShowProof = rpc.Define[Testimony, Ruling](118, "ShowProof", sequencer, relay, host, gateway, lane, forerunner, history).ForAnyCertificate()
)

// A Proof names a batch that a node has seen. Only saved batches leave a sequencer,
// so a log of that name which lacks the batch has lost saved records. The zero value proves nothing.
type Proof struct {
	Log       uint64
	Seq, Hash uint64
	Tenure    uint64 // the batch's; 0 if it is not known
	Position  entry.Position
	Block     uint64
	Time      uint64
	Roster    uint64 // the revision that the node knew at the time
}

// MadeUnder returns the revision of the roster under which the batch was made, if its Tenure says so.
// Roster is only a stand-in for that: a node may have learned of another branch's roster before it saw the batch.
func (p *Proof) MadeUnder() uint64 {
	if revision, isKnown := entry.RevisionIn(p.Tenure); isKnown {
		return revision
	}
	return p.Roster
}

// Proof names the head's last batch, but not its log.
func (h *Head) Proof() Proof {
	return Proof{Seq: h.Seq, Hash: h.Hash, Tenure: h.Tenure, Position: h.Position, Block: h.Block, Time: h.Time}
}

// ProofOf names a batch, but not its log.
func ProofOf(b *entry.Batch) Proof {
	return Proof{Seq: b.Seq, Hash: b.Hash, Tenure: b.Tenure, Position: b.Last, Block: b.Block, Time: b.Time}
}

// A Testimony is what a node knows of the log.
type Testimony struct {
	Proof  Proof   // its Log is set even if the node has seen no batch
	Roster *Roster // if it may be news to the receiver
	// Witness is set by a sequencer whose log is known to lack the Proof. It names the node that had it.
	Witness string
	// Recalled is set by a sequencer, host, relay or history node that is asked. It is from its machine's memory, and may be of another log than Proof.
	Recalled Proof
	// SawGrowth says that the sequencer's machine has not restarted since the log last grew there, so no old disk has set Recalled back.
	SawGrowth bool `msg:",omitempty"`
	// ReckonedMs is the log's time as the node last had it from a leader, plus its uptime since; or 0 if it has had none since it started.
	// A sequencer gives that of its machine's last process.
	ReckonedMs int64 `msg:",omitempty"`
	// RecalledMs stands in for a ReckonedMs of 0, in other roles. It is by the machine's memory of an earlier process.
	RecalledMs int64 `msg:",omitempty"`
	// SynchronisedMs is the time on a sequencer's clock, if its kernel calls that synchronised, and otherwise 0.
	SynchronisedMs int64 `msg:",omitempty"`
	// Blank says that no leader has answered the node since its disk was empty. Any Proof is then only a copy, of a log that stands still.
	Blank bool `msg:",omitempty"`
}

// A Ruling answers a Testimony.
type Ruling struct {
	// Astray says why the caller, and not the log, must stop. It is empty otherwise.
	Astray string
}
