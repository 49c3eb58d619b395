package teams

import (
	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/version1"
)

//go:generate go tool msgp -io=false -tests=false -unexported
//msgp:tuple lastReport contract holder book Tally share
//msgp:vartuple record
//msgp:replace common.Address with:[20]byte

// A State is a registry as a snapshot stores it.
type State struct {
	Version   uint64 // counts the changes and reports
	Teams     []record
	Reports   map[string]lastReport // by gateway
	Contracts []contract            // those with state that a team has paid for
	Holdings  int                   // counts the holders of all those
	Books     []book
}

// A book compares what the log has run for a payer with what its gateway has reported. See books.go.
type book struct {
	Payer      version1.Payer // without an IP
	Gateway    string         // empty until it has reported
	Unfinished int            // transactions that are saved, and not settled for good
	AtMs       int64          // of the last attempt, settlement or report
	Corrected  bool           // since then
	Error      Tally          // settled, less reported
	Posted     Tally          // how much of that the account includes
	// GasPerSecond is the quota under which the gas was taken. See version1.OwedAt.
	GasPerSecond int64
	// Added is all the state that its settled transactions have added, by contract as in a Tally. See advanceCharges.
	Added map[string]int64
}

// A Tally is a use, which may be negative.
type Tally struct {
	Usage     version1.Usage   // leaves out the clearable state, and refusals
	Clearable map[string]int64 // by the bytes of a contract's address; none is 0
	ByIP      map[string]share // the IP addresses' parts of the above; none is zero
}

// A share is a version1.IPUsage without its address.
type share struct{ Gas, StateBytes, ClearedBytes int64 }

// A record is all that is known of one team. Snapshots and replies share its lists and maps, so those are replaced, never edited.
type record struct {
	Team             version1.Team
	Changed, Charged uint64 // the versions that last touched Team, and the rest
	Total            version1.Usage
	Holdings         int              // counts the contracts of which it is a holder
	StateByIP        map[string]int64 // see countStateOfIPs
	Created          []common.Address // the last contracts that it deployed

	AtMs              int64 // the fields below are as of this time
	GasDebt           version1.GasDebt
	Current, Previous version1.Usage // by period; they leave out clearable state

	Indirect []common.Address // like Created; see version1.TeamUsage
}

type lastReport struct{ Life, Number uint64 }

// A contract says who has paid for the storage at one address.
type contract struct {
	Address common.Address
	Holders []holder // in the order of Team, and never empty
}

type holder struct {
	Team  int   // indexes State.Teams
	Bytes int64 // positive
}
