package teams

import "weft.dev/weft/internal/model/protocol"

//go:generate go tool msgp -io=false -tests=false -unexported
//msgp:tuple record lastReport

// A State is a registry as a snapshot stores it.
type State struct {
	Version uint64 // counts the changes and reports
	Teams   []record
	Reports map[string]lastReport // by gateway
}

type record struct {
	Team             protocol.Team
	Changed, Charged uint64 // the versions that last touched Team, and the rest
	Total            protocol.Usage

	AtMs              int64 // the fields below are as of this time
	GasDebt           int64
	Current, Previous protocol.Usage // by period
}

type lastReport struct{ Life, Number uint64 }
