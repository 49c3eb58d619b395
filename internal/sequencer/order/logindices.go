package order

import (
	"maps"

	"weft.dev/weft/internal/model/limits"
	"weft.dev/weft/internal/model/protocol"
)

// logIndices hands out the indices of the open block's logs. Its zero value is that of a block without entries.
//
// An exact attempt emits all the logs that it claims. Any other may leave its indices unused, and enough of those would push
// other transactions' indices past 65,535 in a block with few logs. So inexact attempts share an allowance: see risk.
type logIndices struct {
	taken uint64 // the sum of the entries' LogRoom
	// risked is how much of the allowance is used, and the sum of riskedBy. It is below limits.InexactLogs.
	risked   int
	riskedBy map[string]int // by the payer's team and IP address
}

// risk charges an inexact attempt's claim of more than limits.OrdinaryLogs to the allowance, or reports false.
// No payer may use more than it leaves free. So the first can use half, and there is room for the next.
func (l *logIndices) risk(payer *protocol.Payer, claim uint32) bool {
	name, more := payer.Team+" "+payer.IP, int(claim)-limits.OrdinaryLogs
	if l.riskedBy[name]+more > limits.InexactLogs-l.risked-more {
		return false
	}
	if l.riskedBy == nil {
		l.riskedBy = map[string]int{}
	}
	l.riskedBy[name] += more
	l.risked += more
	return true
}

func (l *logIndices) save(im *image) { im.TakenLogs, im.RiskedLogs = l.taken, maps.Clone(l.riskedBy) }

func (l *logIndices) restore(im *image) {
	l.taken, l.riskedBy = im.TakenLogs, im.RiskedLogs
	for _, risked := range l.riskedBy {
		l.risked += risked
	}
}
