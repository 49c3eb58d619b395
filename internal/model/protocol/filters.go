package protocol

import "weft.dev/weft/internal/platform/rpc"

//msgp:tuple CursorRequest FilterCursor CursorChange

// Gateways call these on each other, so that any of them can answer for a filter that a client has installed.
var (
	// KeepFilter reads or changes the gateway's copy of one filter.
	KeepFilter = rpc.Define[KeepFilterRequest, KeepFilterReply](105, "KeepFilter", gateway)
	// ListFilters returns a page of the gateway's copies, ordered by ID.
	ListFilters = rpc.Define[ListFiltersRequest, ListFiltersReply](106, "ListFilters", gateway)
)

// CopyFilters has a gateway take copies from others, before one is removed. It fails unless it has gone through all of theirs.
var CopyFilters = rpc.Define[CopyFiltersRequest, CopyFiltersReply](104, "CopyFilters", operator)

// Only the leader answers these. The log decides how far each filter has got, so that gateways can't disagree.
var (
	// ReadCursor reads from a state that holds all that was saved before the call.
	ReadCursor = rpc.Define[CursorRequest, FilterCursor](108, "ReadCursor", gateway).Batched()
	// ChangeCursor answers once the change is saved, with the cursor after it. Sending it again is safe.
	ChangeCursor = rpc.Define[CursorChange, FilterCursor](109, "ChangeCursor", gateway).Batched()
)

// LeaseBlocks is how long a lease on a filter lasts unless it is renewed, or is Finishing. Blocks stand still while nobody leads.
const LeaseBlocks = 20

// A CursorRequest names a filter.
type CursorRequest struct {
	ID string
}

// A FilterCursor says how far a filter has got. It is zero if the log knows no such filter.
type FilterCursor struct {
	Found bool
	// Given is the last event, as package ethapi numbers them, or the last block, that has been written to the client. It only grows.
	Given uint64
	// Lease names the one poll that may give what follows, up to LeaseTo. It is 0 if there is none.
	Lease, LeaseTo uint64
	LeasedAt       uint64 // the block in which that was last taken or renewed
	UsedAt         uint64 // the block of the last change
	Now            uint64 // the open block; only in replies
	Holder         string // the gateway that has the lease
	// Finishing means that the holder may have written its reply. No time ends such a lease, or the events could be given twice.
	Finishing bool
}

// Expired reports whether the lease in a reply has not been renewed in time.
func (c *FilterCursor) Expired() bool { return c.Now >= c.LeasedAt+LeaseBlocks }

// A CursorChange is applied in the order of its fields.
type CursorChange struct {
	ID           string
	Open, Remove bool
	Given        uint64 // it ends a lease that reaches no further
	Release      uint64 // a lease whose poll will give nothing more
	Break        uint64 // a lease to end if it has expired, and is not Finishing
	// Lease is taken, or renewed, unless another is held or all up to LeaseTo has been given.
	Lease, LeaseTo uint64
	Holder         string
	Finish         bool // makes that lease Finishing
}

// An InstalledFilter is what eth_newFilter or eth_newBlockFilter made.
type InstalledFilter struct {
	ID     string
	Client string    // whose share of the room it takes
	Logs   *LogQuery // nil in a filter for blocks
	// Cursor is a FilterCursor's Given, as far as the keeper has heard. It is never too far, and it only grows.
	Cursor uint64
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

// A KeepFilterRequest that has only an ID reads the filter. Otherwise it has one more field, besides Granted.
type KeepFilterRequest struct {
	ID        string
	Install   *InstalledFilter
	AdvanceTo uint64
	Remove    bool
	// Granted says that the client has the filter that is to be installed already. Its copy is kept even if there is no room.
	Granted bool
	// Lease asks the holder of one, and not a keeper. Found then says that its poll is under way, and Cursor how far that has given.
	Lease uint64
}

// A KeepFilterReply describes the gateway's copy as it was before the request, or after it if that was to install.
type KeepFilterReply struct {
	Found  bool
	Cursor uint64
	Filter *InstalledFilter // only for a read
}

// A ListFiltersRequest asks for the filters after an ID.
type ListFiltersRequest struct {
	After string
}

// A ListFiltersReply is empty at the end.
type ListFiltersReply struct {
	Filters []InstalledFilter
}

// A CopyFiltersRequest names gateways.
type CopyFiltersRequest struct {
	From []string
	// Among are those that stay and run. The gateway takes the filters that it would keep if there were no others.
	Among []string
}

// A CopyFiltersReply says how many copies the gateway has afterwards.
type CopyFiltersReply struct {
	Kept int
}
