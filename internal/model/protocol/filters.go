package protocol

import "weft.dev/weft/internal/platform/rpc"

// Gateways call these on each other, so that any of them can answer for a filter that a client has installed.
var (
	// KeepFilter reads or changes the gateway's copy of one filter.
	KeepFilter = rpc.Define[KeepFilterRequest, KeepFilterReply](105, "KeepFilter", gateway)
	// ListFilters returns a page of the gateway's copies, ordered by ID.
	ListFilters = rpc.Define[ListFiltersRequest, ListFiltersReply](106, "ListFilters", gateway)
)

// An InstalledFilter is what eth_newFilter or eth_newBlockFilter made.
type InstalledFilter struct {
	ID     string
	Client string    // whose share of the room it takes
	Logs   *LogQuery // nil in a filter for blocks
	// Cursor is the last position that the client has been told of, or the last block. It only grows.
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

// A KeepFilterRequest that has only an ID reads the filter. Otherwise it has one more field.
type KeepFilterRequest struct {
	ID        string
	Install   *InstalledFilter
	AdvanceTo uint64
	Remove    bool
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
