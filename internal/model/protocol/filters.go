package protocol

import "weft.dev/weft/internal/platform/rpc"

//msgp:tuple CursorRequest FilterCursor CursorChange Watermark

// Only the leader answers these. The log has every filter's query and cursor, so that a filter needs no gateway, and gateways can't disagree.
// A read is from a state that holds all that was saved before the call.
var (
	// ReadFilter is ReadCursor with the query, which may be too large for a batch.
	ReadFilter = rpc.Define[CursorRequest, InstalledFilter](106, "ReadFilter", gateway)
	// ReadCursor says how far a filter has got.
	ReadCursor = rpc.Define[CursorRequest, FilterCursor](108, "ReadCursor", gateway).Batched()
	// InstallFilter is ChangeCursor for a change with a query.
	InstallFilter = rpc.Define[CursorChange, FilterCursor](104, "InstallFilter", gateway)
	// ChangeCursor answers once the change is saved, with the cursor after it. Sending it again is safe.
	ChangeCursor = rpc.Define[CursorChange, FilterCursor](109, "ChangeCursor", gateway).Batched()
)

// FilterNews is how gateways tell and ask each other whether a poll's reply was written, in case the log has not heard.
var FilterNews = rpc.Define[FilterNewsRequest, FilterNewsReply](105, "FilterNews", gateway)

// LeaseBlocks is how long a lease on a filter lasts unless it is renewed, or is Finishing. Blocks stand still while nobody leads.
const LeaseBlocks = 20

// A CursorRequest names a filter.
type CursorRequest struct {
	ID string
}

// A Watermark covers the start of what a filter has to give. A block without entries has a hash and an opening log too, so positions alone won't do.
//
// Each item is covered by only one of the two fields. Polls give items in the chain's order, so what a cursor covers has no gaps.
type Watermark struct {
	Block uint64 // the last block whose hash or opening log is covered
	Event uint64 // the last of the entries' events that is covered, as package ethapi numbers them
}

// Covers reports whether w has come as far as other in both fields.
func (w Watermark) Covers(other Watermark) bool {
	return w.Block >= other.Block && w.Event >= other.Event
}

// Join returns the watermark that covers what either does, and nothing else.
func (w Watermark) Join(other Watermark) Watermark {
	return Watermark{max(w.Block, other.Block), max(w.Event, other.Event)}
}

// A FilterCursor says how far a filter has got. It is zero if the log knows no such filter.
type FilterCursor struct {
	Found bool
	// Given covers only what has been written to the client, or is not for it. It only grows.
	Given Watermark
	// Lease names the one poll that may give what follows, up to LeaseTo. It is 0 if there is none.
	Lease       uint64
	LeaseTo     Watermark
	LeasedAt    uint64 // the block in which that was last taken or renewed
	UsedAt      uint64 // the block of the last change
	Now         uint64 // the open block; only in replies
	Holder      string // the gateway that has the lease
	HolderStart uint64 // which of that gateway's processes took it, counted from 1
	// Finishing means that the holder may have written its reply. No time ends such a lease, or the events could be given twice.
	Finishing bool
}

// Expired reports whether the lease in a reply has not been renewed in time.
func (c *FilterCursor) Expired() bool { return c.Now >= c.LeasedAt+LeaseBlocks }

// A CursorChange is applied in the order of its fields.
type CursorChange struct {
	ID     string
	Remove bool
	// Install makes a filter if its client has a share left of Room filters, and of the bytes for queries. If not, the reply is not Found.
	Install *FilterQuery
	Room    int
	Open    bool      // makes a cursor that is no filter's
	Given   Watermark // it ends a lease that reaches no further
	Release uint64    // a lease whose poll will give nothing more
	Break   uint64    // a lease to end if it has expired, and is not Finishing
	// Lease is taken, or renewed, unless another is held or all up to LeaseTo has been given.
	Lease       uint64
	LeaseTo     Watermark
	Holder      string
	HolderStart uint64
	Finish      bool // makes that lease Finishing
}

// An InstalledFilter is what eth_newFilter or eth_newBlockFilter made.
type InstalledFilter struct {
	Query  *FilterQuery // nil if there is no such filter
	Cursor FilterCursor
}

// A FilterQuery is the part of a filter that never changes.
type FilterQuery struct {
	Client string    // whose share of the room it takes
	Logs   *LogQuery // nil in a filter for blocks
}

// Bytes is what a filter counts as in its client's share. It is part of the sequencers' rules.
func (q *FilterQuery) Bytes() int {
	const filterBytes, valueBytes = 256, 32
	if q.Logs == nil {
		return filterBytes
	}
	return filterBytes + valueBytes*q.Logs.Filter.Values()
}

// A LogQuery is a filter with a range.
type LogQuery struct {
	Filter   Filter
	From, To RangeEnd
}

// A RangeEnd is a block's number, a position or a tag. Kind says which, as package ethapi numbers them.
type RangeEnd struct {
	Kind  uint8
	Value uint64
}

// A FilterNewsRequest tells a gateway how far a filter has got, unless Given is zero, and asks what it knows.
type FilterNewsRequest struct {
	ID    string
	Given Watermark
	Lease uint64 // if it is set, the question is for that lease's holder, and about that poll
}

// A FilterNewsReply says how far a gateway knows a filter to have got.
type FilterNewsReply struct {
	Given      Watermark
	IsUnderWay bool // the poll with that lease has not ended
}
