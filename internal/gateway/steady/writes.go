package steady

import (
	"slices"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

// Writes has at most mostContracts. The busy ones come first.
const mostContracts = 32

// Writes is what a lane has yet to be told of the samples that other lanes have had.
// Without that it would follow the values of a contract that steady calls keep writing, and wait for each such write.
type Writes []protocol.SteadyWrites

// Add takes the claims of a sample that stands for so many calls.
func (all *Writes) Add(claims entry.Claims, calls uint32) {
	for i := 0; calls > 0 && i < len(claims); i++ {
		contract := claims[i].Address
		writesContract := func(c entry.Claim) bool { return c.Write && c.Address == contract }
		if slices.IndexFunc(claims, writesContract) != i {
			continue
		}
		if at := slices.IndexFunc(*all, func(w protocol.SteadyWrites) bool { return w.Contract == contract }); at >= 0 {
			(*all)[at].Calls += calls
		} else if len(*all) < mostContracts {
			*all = append(*all, protocol.SteadyWrites{Contract: contract, Calls: calls})
		}
	}
}
