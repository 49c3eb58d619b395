package order

import (
	"maps"

	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/limits"
	"weft.dev/weft/internal/model/protocol"
)

// logIndices hands out the indices of the open block's logs, and its room in a reply. Its zero value is that of a block without entries.
//
// An exact attempt emits all the logs that it claims. Any other may leave its indices unused, and enough of those would push
// other transactions' indices past 65,535 in a block with few logs. So inexact attempts share an allowance: see risk.
type logIndices struct {
	taken uint64 // the sum of the entries' LogRoom
	// takenBy has the part of that in claims of more than limits.OrdinaryLogs, by payerName. Rules 2 do not keep it.
	takenBy map[string]int
	// bytes and bytesBy are the same for the entries' replyBytes, and for those of over ordinaryBytes. Rules 2 keep neither.
	bytes   int
	bytesBy map[string]int
	// risked is how much of the allowance is used, and the sum of riskedBy. It is below limits.InexactLogs.
	risked   int
	riskedBy map[string]int // by payerName
}

const (
	// reservedLogs of a block are only for claims of up to limits.OrdinaryLogs.
	reservedLogs = 8192
	// A payer may take logsPerFree times what it leaves free. That admits the 44,000 logs that one transaction has the gas for.
	logsPerFree = 4
	// reservedBytes are only for attempts of up to ordinaryBytes.
	ordinaryBytes = 16 << 10
	reservedBytes = 8 << 20
	// fixedReplyBytes is more than the JSON of a receipt without logs, or of a transaction without data.
	fixedReplyBytes = 1300
)

func payerName(payer *protocol.Payer) string { return payer.Team + " " + payer.IP }

// A sharing divides something that a block has only so much of. The last part is reserved for ordinary claims, which are not counted by payer.
type sharing struct{ size, ordinary, reserved int }

var (
	ofIndices = sharing{limits.BlockLogs, limits.OrdinaryLogs, reservedLogs}
	ofBytes   = sharing{limits.BlockBytes, ordinaryBytes, reservedBytes}
)

func (s sharing) admits(claim, taken, takenByPayer int) bool {
	left := s.size - taken - claim
	if claim <= s.ordinary {
		return left >= 0
	}
	return left >= s.reserved && takenByPayer+claim <= logsPerFree*left
}

func (s sharing) charge(takenBy *map[string]int, payer *protocol.Payer, claim int) {
	if claim <= s.ordinary {
		return
	}
	if *takenBy == nil {
		*takenBy = map[string]int{}
	}
	(*takenBy)[payerName(payer)] += claim
}

// replyBytes bounds what an attempt adds to the JSON of its block's receipts, of its logs or of its transactions.
func replyBytes(a *entry.Attempt) int {
	ofReceipt := 2 * (max(limits.ShortReasonBytes, entry.ClaimedSize(a.LogClaim)) + len(a.Raw)) // it is made from the signed bytes, which take room too
	return fixedReplyBytes + max(ofReceipt, len(a.Raw)*13/4)                                    // an access list grows most
}

// hasRoom reports whether the block can take an attempt, and still has room for other payers.
func (l *logIndices) hasRoom(payer *protocol.Payer, a *entry.Attempt) bool {
	return ofIndices.admits(int(entry.ClaimedLogs(a.LogClaim)), int(l.taken), l.takenBy[payerName(payer)]) &&
		ofBytes.admits(replyBytes(a), l.bytes, l.bytesBy[payerName(payer)])
}

// take gives an entry its indices and its bytes. room is its LogRoom.
func (l *logIndices) take(payer *protocol.Payer, e *entry.Entry, room uint32) {
	if l.taken += uint64(room); !e.Rules.Has(compat.BoundedBlocks) {
		return
	}
	bytes := replyBytes(&e.Attempt)
	l.bytes += bytes
	ofIndices.charge(&l.takenBy, payer, int(room))
	ofBytes.charge(&l.bytesBy, payer, bytes)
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
	im.TakenBytes, im.TakenBytesBy = l.bytes, maps.Clone(l.bytesBy)
}

func (l *logIndices) restore(im *image) {
	l.taken, l.takenBy, l.riskedBy = im.TakenLogs, im.TakenLogsBy, im.RiskedLogs
	l.bytes, l.bytesBy = im.TakenBytes, im.TakenBytesBy
	for _, risked := range l.riskedBy {
		l.risked += risked
	}
}
