package protocol

import (
	"encoding/binary"

	"cmp"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/platform/rpc"
)

//msgp:tuple FollowRequest FollowFields TailRequest TailReply StreamRequest LastEntry LatenessReply
//msgp:ignore FollowReply

// Relays, and the relay inside each sequencer, answer these. A request with a
// Seq is answered only from a log at least that long: the relay waits a moment,
// then says rpc.NotReady. What is older than its retention is rpc.Pruned.
var (
	// Follow returns a group's next entries, if the relay's log has the batch of the caller's Proof.
	Follow = rpc.Define[FollowRequest, FollowReply](30, "Follow", host, operator)
	// FollowPacked is Follow for a caller that decodes the Part itself: see FollowReply.Unpack.
	FollowPacked = rpc.WithReply[FollowFields](Follow)
	// Tail returns the next batches, waiting up to a second for the first.
	Tail = rpc.Define[TailRequest, TailReply](31, "Tail", sequencer, relay, forerunner, history, operator).Batched()
	// Stream is Tail for a caller that keeps several requests open. See package logstream.
	Stream = rpc.Define[StreamRequest, TailReply](151, "Stream", relay, forerunner, sequencer, history).Batched()
	// Lateness is a follower's probe, which the relay answers at once. See package relaychoice.
	Lateness = rpc.Define[None, LatenessReply](170, "Lateness", host, history, forerunner, operator)
	// Entries returns the entries at the given positions, in that order.
	Entries = rpc.Define[EntriesRequest, EntriesReply](32, "Entries", host, gateway, lane, operator)
	// Find returns a transaction's attempts, oldest first; none if it is unknown.
	Find = rpc.Define[FindRequest, EntriesReply](33, "Find", gateway, lane, operator)
	// Holds says for each of many transactions whether Find would return any attempt.
	Holds = rpc.Define[HoldsRequest, HoldsReply](38, "Holds", gateway, lane)
	// Block describes a block, waiting until it is sealed.
	Block = rpc.Define[BlockRequest, BlockReply](34, "Block", sequencer, relay, gateway, lane, operator)
	// Locate finds a block by its hash, by that of its Opening transaction, or by that of a settled void's Voided.
	Locate = rpc.Define[FindRequest, LocateReply](47, "Locate", gateway, lane, operator)
	// Share lists a page of the entries that a group takes part in.
	Share = rpc.Define[ShareRequest, ShareReply](48, "Share", gateway)
	// LastEntries says which groups have entries in a stretch of the log's last second or so.
	LastEntries = rpc.Define[LastEntriesRequest, LastEntriesReply](55, "LastEntries", gateway)
	// Sender counts a sender's transactions.
	Sender = rpc.Define[SenderRequest, SenderReply](35, "Sender", gateway, lane, history, operator)
	// Code returns code by its hash, or NotReady. Relays have all that an entry
	// has witnessed, for ever; hosts answer too, for their own contracts.
	Code = rpc.Define[CodeRequest, CodeReply](36, "Code", sequencer, relay, host, gateway, lane, forerunner, history, operator)
	// Restarts tells what the relay's own followers have said of their disks.
	Restarts = rpc.Define[None, RestartsReply](37, "Restarts", sequencer, relay, operator)
)

// A LatenessReply says how long a saved batch lately takes until the relay hands it out.
type LatenessReply struct{ Micros int64 }

// A FollowRequest is answered as soon as the group has an entry after After, or
// Need is not 0 and the log reaches it, or a moment after one of Unsettled is settled, or else in about a second.
type FollowRequest struct {
	Group entry.Group
	After entry.Position
	Need  entry.Position
	// Durable is where the host would start again after a power loss. Relays keep
	// what a group needs from there on, even beyond their retention.
	Durable entry.Position
	// FromGenesis is set by a host whose Durable is 0. Other callers leave both out, and hold nothing back.
	FromGenesis bool
	// Placements is how many of the log's the caller has.
	Placements int
	// Unsettled are entries that the host has, and whose settlements it wants.
	Unsettled []entry.Position
	// WantKnown asks for the reply's Known, for which the relay has to decode entries.
	WantKnown bool
}

// A FollowReply holds all the group's entries after the request's After, up to Watermark.
type FollowReply FollowFields

// FollowFields are those of a FollowReply, with their generated encoding.
type FollowFields struct {
	// Only Part is sent. A relay cuts it from its batches, and leaves the next three empty. A caller gets those, and no Part.
	Part    entry.CompressedPart
	Entries []*entry.Entry     `msg:"-"`
	Records []entry.RecordSum  `msg:"-"` // one for each of Entries
	Settled []entry.Settlement `msg:"-"` // of Unsettled and Entries, without their Outputs

	Watermark  entry.Position    // never below After; below Last if the reply was full
	Last       entry.Position    // the end of the relay's log
	Placements []entry.Placement // those that the caller lacks, up to Last at least
	// Known has parts of other groups' outcomes that the group needs for the Entries which it leads.
	Known []*entry.Outcome
	// Sealed is how far history has the log. The host must keep what comes after.
	Sealed entry.Position
	// Reached names the relay's newest batch, which covers all of the reply.
	Reached Proof
	// Leader is the relay's name if its sequencer leads. The caller should then prefer another relay.
	Leader string
}

// Msgsize implements msgp.Sizer.
func (r *FollowReply) Msgsize() int {
	size := (*FollowFields)(r).Msgsize()
	for _, e := range r.Entries {
		size += e.Msgsize() + binary.MaxVarintLen32
	}
	for i := range r.Settled {
		size += r.Settled[i].Msgsize()
	}
	return size
}

// MarshalMsg implements msgp.Marshaler. It takes a reply that has been decoded, too.
func (r *FollowReply) MarshalMsg(b []byte) ([]byte, error) {
	fields := FollowFields(*r)
	if len(r.Entries)+len(r.Settled) > 0 {
		var part entry.Part
		for i, e := range r.Entries {
			if i < len(r.Records) {
				part.AddSummed(e.PackAlone(), 0, r.Records[i])
			} else {
				part.AddEntry(e.PackAlone(), 0)
			}
		}
		for i := range r.Settled {
			part.AddSettlement(r.Settled[i].AppendPacked(nil), true)
		}
		fields.Part = part.Compress()
	}
	return fields.MarshalMsg(b)
}

// Unpack replaces the Part by what it holds.
func (r *FollowReply) Unpack() (err error) {
	r.Entries, r.Records, r.Settled, err = r.Part.Unpack()
	r.Part = nil
	return err
}

// UnmarshalMsg implements msgp.Unmarshaler.
func (r *FollowReply) UnmarshalMsg(b []byte) (rest []byte, err error) {
	if rest, err = (*FollowFields)(r).UnmarshalMsg(b); err == nil {
		err = r.Unpack()
	}
	return rest, err
}

// A TailRequest asks for the batches after a Seq.
type TailRequest struct {
	After uint64
	// OrOldest asks for the relay's oldest batches, which begin a block, if it has pruned the next.
	OrOldest bool
}

// A StreamRequest asks for the batches after those in the reply to the request before it, which has the same ID.
type StreamRequest struct {
	ID    uint64
	Turn  uint64 // counts a stream's requests from 0
	After uint64 // the Seq after which the stream begins, and never 0
}

// A TailReply holds consecutive batches of a bounded size.
type TailReply struct {
	Batches entry.CompressedBatches
	End     uint64 // the relay's newest Seq
	// Tenures is set if OrOldest has left batches out. It has the log's up to the last of those.
	Tenures entry.Tenures
}

// An EntriesRequest names saved positions.
type EntriesRequest struct {
	Positions []entry.Position
	// Sources asks also for the recent entries that those take inputs from, back to settled ones.
	Sources bool
	// Limit, unless it is 0, is a number of entries beyond which no source is added.
	Limit int
}

// A FindRequest names a transaction or, for Locate, a block.
type FindRequest struct {
	Seq  uint64
	Hash common.Hash
	// Through is for history nodes: the last block to search. They must have searched all up to it, to say that there is none.
	Through uint64
}

// A HoldsRequest names transactions.
type HoldsRequest struct {
	Seq    uint64
	Hashes []common.Hash
}

// A HoldsReply answers for each of them.
type HoldsReply struct {
	Held []bool
}

// An EntriesReply holds entries.
type EntriesReply struct {
	Entries []*entry.Entry
	Settled []entry.Settlement // with Sources
	// PrunedThrough is the last block that the relay has pruned, or 0. Find could not search those, and what Entries gives of them was spared.
	PrunedThrough uint64
}

// A BlockRequest names a block by its Number or, if At is not 0, by a position in it.
type BlockRequest struct {
	Seq    uint64
	Number uint64
	At     entry.Position
	Open   bool // do not wait for the seal: describe the block so far
	List   bool // fill in Entries
	Raw    bool // with their signed bytes
	// Through, unless it is 0, asks where each block from Number up to it begins. The reply then describes
	// the last of those that the node has, of at most entry.AncestryDepth, and has Firsts. It lists no entries.
	Through uint64
}

// A BlockReply covers the positions from First to Last; Last is First-1 if there are none.
type BlockReply struct {
	Number   uint64
	Time     uint64
	Ancestry entry.Ancestry
	First    entry.Position
	Last     entry.Position
	Entries  []Summary
	Firsts   []entry.Position // the First of each block from the request's Number to this one
}

// A LocateReply names a block, if one was found.
type LocateReply struct {
	Found bool
	Block uint64
	// PrunedThrough is the last block that could not be searched, or 0.
	PrunedThrough uint64
}

// A ShareRequest asks about the saved positions after After, up to Last.
type ShareRequest struct {
	Group       entry.Group
	After, Last entry.Position
}

// A ShareReply has all the group's entries up to Through, without their verdicts.
type ShareReply struct {
	Entries []Summary
	Through entry.Position
}

// A LastEntriesRequest asks about the saved positions after After, up to Last.
type LastEntriesRequest struct {
	After, Last entry.Position
}

// A LastEntriesReply has an element for each group that takes part in any of those entries.
type LastEntriesReply struct {
	Entries []LastEntry
	TooOld  bool // some of them have left the relay's memory, so it lists nothing
}

// A LastEntry is the position of a group's last entry in a stretch.
type LastEntry struct {
	Group    entry.Group
	Position entry.Position
}

// A Summary is an entry without its claims.
type Summary struct {
	Place   entry.Place
	Hash    common.Hash
	Sender  common.Address
	Nonce   uint64
	Raw     []byte
	Verdict entry.Verdict // 0 if not yet settled: ask a participant
	GasUsed uint64

	Delegations entry.Delegations // like Raw, only if that was asked for
}

// Summarize leaves out the verdict, and the signed bytes unless raw.
func Summarize(e *entry.Entry, raw bool) Summary {
	s := Summary{Place: e.Place, Hash: e.Hash, Sender: e.Sender, Nonce: e.Nonce}
	if raw {
		s.Raw, s.Delegations = e.Raw, e.Delegations
	}
	return s
}

// A SenderRequest asks about the log up to At.
type SenderRequest struct {
	Seq     uint64
	Address common.Address
	At      entry.Position
}

// A SenderReply gives the nonce at a position: the larger of Nonce and one more
// than the nonce of any of Unsettled that turns out not to be void.
type SenderReply struct {
	Nonce      uint64
	Unsettled  []Summary
	Pending    uint64 // the first nonce that has no attempt at all in the relay's log. A void authorization counts, though its nonce may stay free
	WorkMicros int64  // that a relay or history took to find this
}

// A CodeRequest names code.
type CodeRequest struct {
	Hash common.Hash
}

// A CodeReply holds code.
type CodeReply struct {
	Code []byte
}

// A RestartsReply has an element for each group whose hosts the relay has heard.
type RestartsReply struct {
	Restarts []Restart
}

// A Restart is the lowest Durable that a group's hosts gave in their last seconds with a relay.
type Restart struct {
	Group   entry.Group
	Durable entry.Position
	Block   uint64 // in which one was last heard
}

// BlockBeforeLog describes a block up to the genesis's. That block and block 0 are both empty, and end at position 0. Those in between were another chain's.
func BlockBeforeLog(number, genesis uint64) (*BlockReply, error) {
	if number != 0 && number != genesis {
		return nil, rpc.Errorf(rpc.Pruned, "pruned history unavailable: block %d is of the chain that this network took over from, after block %d", number, genesis)
	}
	return &BlockReply{Number: number, Ancestry: entry.GenesisAncestry(number), First: 1}, nil
}

// Extend answers the Through of a request. r must describe the request's first block, and describe gives any later block.
// The reply ends early at a block that the node can't describe: the caller asks for that block next, and then learns why.
func (r *BlockReply) Extend(through uint64, describe func(number uint64) (*BlockReply, error)) *BlockReply {
	firsts := []entry.Position{r.First}
	for r.Number < through && len(firsts) < entry.AncestryDepth {
		next, err := describe(r.Number + 1)
		if err != nil {
			break
		}
		r, firsts = next, append(firsts, next.First)
	}
	r.Firsts = firsts
	return r
}

// IsOpening reports whether the event is that of a block's opening transaction. Its Position is then the last before the block.
func (e *Event) IsOpening() bool { return e.Log.Address == entry.Emitter }

// CompareEvents orders events as the chain has them.
func CompareEvents(a, b Event) int {
	return cmp.Or(cmp.Compare(a.Record.Position, b.Record.Position), cmp.Compare(a.Record.Block, b.Record.Block), cmp.Compare(a.Index, b.Index))
}
