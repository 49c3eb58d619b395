package order

import (
	"maps"

	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/limits"
	"weft.dev/weft/internal/model/protocol"
)

// logIndices hands out the indices of the open block's logs. Its zero value is that of a block without entries.
//
// An exact attempt emits all the logs that it claims. Any other may leave its indices unused, and enough of those would push
// other transactions' indices past 65,535 in a block with few logs. So inexact attempts share an allowance: see risk.
type logIndices struct {
	taken uint64 // the sum of the entries' LogRoom
	// takenBy has the part of that in claims of more than limits.OrdinaryLogs, by payerName. Rules 2 do not keep it.
	takenBy map[string]int
	// risked is how much of the allowance is used, and the sum of riskedBy. It is below limits.InexactLogs.
	risked   int
	riskedBy map[string]int // by payerName
}

const (
	// reservedLogs of a block are only for claims of up to limits.OrdinaryLogs.
	reservedLogs = 8192
	// A payer may take logsPerFree times what it leaves free. That admits the 44,000 logs that one transaction has the gas for.
	logsPerFree = 4
)

func payerName(payer *protocol.Payer) string { return payer.Team + " " + payer.IP }

// hasRoom reports whether the block can take a claim, and still has room for other payers.
func (l *logIndices) hasRoom(payer *protocol.Payer, claim uint32) bool {
	left := limits.BlockLogs - int(l.taken) - int(claim)
	if claim <= limits.OrdinaryLogs {
		return left >= 0
	}
	return left >= reservedLogs && l.takenBy[payerName(payer)]+int(claim) <= logsPerFree*left
}

// take gives an entry its indices.
func (l *logIndices) take(payer *protocol.Payer, e *entry.Entry) {
	room := e.LogRoom()
	if l.taken += uint64(room); room <= limits.OrdinaryLogs || e.Rules < compat.Version3 {
		return
	}
	if l.takenBy == nil {
		l.takenBy = map[string]int{}
	}
	l.takenBy[payerName(payer)] += int(room)
}

// risk charges an inexact attempt's claim of more than limits.OrdinaryLogs to the allowance, or reports false.
// No payer may use more than it leaves free. So the first can use half, and there is room for the next.
func (l *logIndices) risk(payer *protocol.Payer, claim uint32) bool {
	name, more := payerName(payer), int(claim)-limits.OrdinaryLogs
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

func (l *logIndices) save(im *image) {
	im.TakenLogs, im.TakenLogsBy, im.RiskedLogs = l.taken, maps.Clone(l.takenBy), maps.Clone(l.riskedBy)
}

func (l *logIndices) restore(im *image) {
	l.taken, l.takenBy, l.riskedBy = im.TakenLogs, im.TakenLogsBy, im.RiskedLogs
	for _, risked := range l.riskedBy {
		l.risked += risked
	}
}
