package certs

import "math"

// The serial numbers of the operator's certificates are of three kinds.
//
// Those below 2^63 come from a clock. Those that replacements give are above, in a series that belongs to one log: the high bits
// are from the log's name, and the low ones count. So a log need not know how far any other has counted with the same authority.
// The highest number of all is that of AsAuthority.
const (
	firstCounted    = 1 << 63
	countBits       = 24
	authoritySerial = math.MaxUint64
)

// Revoked reports whether a certificate is revoked where the log names oldest as the first that is not.
// A node that has yet to hear of a replacement admits its certificate already.
func Revoked(serial, oldest uint64) bool {
	return serial < oldest || oldest >= firstCounted && !SameSeries(serial, oldest) && serial != authoritySerial
}

// SameSeries reports whether replacements on one log can give both numbers.
func SameSeries(a, b uint64) bool { return a >= firstCounted && a>>countBits == b>>countBits }

// NextSerial returns the number that a replacement uses while the log names oldest.
func NextSerial(log, oldest uint64) uint64 {
	if oldest < firstCounted {
		return (firstCounted | log>>1) >> countBits << countBits
	}
	return oldest + 1
}

// MayRevoke reports whether a log may name a number in place of oldest. It must never take up another log's series.
func MayRevoke(serial, log, oldest uint64) bool {
	return serial < firstCounted || SameSeries(serial, NextSerial(log, oldest))
}
