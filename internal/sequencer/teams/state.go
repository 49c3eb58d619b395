package teams

import (
	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

//go:generate go tool msgp -io=false -tests=false -unexported
//msgp:tuple lastReport contract holder group record UnclaimedCredit
//msgp:replace common.Address with:[20]byte
//msgp:replace entry.Group with:uint16
//msgp:replace entry.Position with:uint64

// A State is a registry as a snapshot stores it.
type State struct {
	Version   uint64 // counts the changes, charges and reports
	Teams     []record
	Reports   map[string]lastReport // of refusals, by gateway
	Groups    []group               // by number
	Contracts []contract            // those that still have state which a team paid for under rules 1. See inherited.go
	// Unclaimed has the latest credits that no IP address had cleared state for, oldest first. Rules 2 keep none.
	Unclaimed []UnclaimedCredit `msg:",omitempty"`

	// See vouchers.go.
	Vouchers []protocol.Voucher `msg:",omitempty"`
	Vouched  uint64             `msg:",omitempty"` // no voucher has a later version
	Swept    uint64             `msg:",omitempty"` // no voucher that has been forgotten had a later version
	SweptAt  int64              `msg:",omitempty"` // in Unix seconds
}

// An UnclaimedCredit is for what a group cleared after one position, up to another. The settlement that names an IP address for it may be yet to come.
type UnclaimedCredit struct {
	Team           uint16
	Group          entry.Group
	After, Through entry.Position
	Bytes          int64
}

// A group has the totals of credit that its hosts have reported, and the accounts include.
type group struct {
	Through   entry.Position        // every total that last changed up to here is as the hosts have it
	Teams     []protocol.TeamBytes  // sorted
	Contracts []entry.ContractBytes // sorted
}

// A record is all that is known of one team. Snapshots and replies share its lists, so those are replaced, never edited.
type record struct {
	Team             protocol.Team
	Changed, Charged uint64 // the versions that last touched Team, and the rest
	// Total's state is all that the team was charged, less its credits. It is below 0 for a moment if a credit comes before its settlement.
	Total       protocol.Usage
	StateByIP   map[string]int64 // see ips.go
	ClearedByIP map[string]int64 // likewise
	Created     []common.Address // the last contracts that it deployed

	AtMs              int64 // the fields below are as of this time
	GasDebt           protocol.GasDebt
	Current, Previous protocol.Usage // by period; they leave out credits

	Indirect []common.Address // like Created; see protocol.Payer.IsDirect
}

type lastReport struct{ Life, Number uint64 }

// A contract says who paid for the storage at one address under rules 1.
type contract struct {
	Address common.Address
	Holders []holder // in the order of Team, and never empty
}

type holder struct {
	Team  int   // indexes State.Teams
	Bytes int64 // positive
}
