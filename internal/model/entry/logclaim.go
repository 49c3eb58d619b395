package entry

// A claim of logs has their number in its low 16 bits. It allows ordinaryLogBytes of topics and data for each, on average, and from rules 3 on
// no more than that and logBytesUnit times its high 16 bits. Under earlier rules those are 0, and the bytes have no bound.
const (
	ordinaryLogBytes = 160
	logBytesUnit     = 64
)

// ClaimLogs returns the claim for a prediction's logs. It has no spare index, since that would be a gap in its block. It has an eighth of the bytes to spare.
func ClaimLogs(logs []Log) uint32 {
	count, bytes := uint32(len(logs)), SizeOfLogs(logs)-len(logs)*new(Log).Size()
	more := max(bytes+bytes/8-len(logs)*ordinaryLogBytes, 0)
	return uint32((more+logBytesUnit-1)/logBytesUnit)<<16 | count
}

// ClaimedLogs returns how many logs a claim allows. That is also the whole claim under rules 2.
func ClaimedLogs(claim uint32) uint32 { return claim & 0xffff }

// ClaimedSize returns the SizeOfLogs that a claim allows.
func ClaimedSize(claim uint32) int {
	return int(ClaimedLogs(claim))*(new(Log).Size()+ordinaryLogBytes) + int(claim>>16)*logBytesUnit
}

// SizeOfLogs adds up their Size.
func SizeOfLogs(logs []Log) (size int) {
	for i := range logs {
		size += logs[i].Size()
	}
	return size
}
