package evm

import "github.com/ethereum/go-ethereum/common"

// keyBytes is what a storage slot, a balance or a nonce counts for: about what it takes on a host's disk.
const keyBytes = 100

// StateBytes returns how much state a finished run adds, less what it clears.
func (r *Result) StateBytes() (bytes int64) {
	for i := range r.Accesses {
		switch was, is := r.Accesses[i].Before != (common.Hash{}), r.Accesses[i].After != (common.Hash{}); {
		case is && !was:
			bytes += keyBytes
		case was && !is:
			bytes -= keyBytes
		}
	}
	for _, code := range r.Code {
		bytes += int64(len(code))
	}
	return bytes
}
