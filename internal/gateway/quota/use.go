package quota

import (
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/internal/model/entry"
)

// keyBytes is what a storage slot, a balance or a nonce counts for: about what it takes on a host's disk.
const keyBytes = 100

// A Use is what one transaction takes.
type Use struct {
	Gas        uint64
	StateBytes int64 // what it adds, less what it clears
	Deploys    bool  // it creates a contract, itself or through another
}

// UseOf measures an outcome, or the prediction of one. A void attempt takes nothing.
func UseOf(o *entry.Outcome) Use {
	if o == nil || o.Verdict == entry.Void {
		return Use{}
	}
	use := Use{Gas: o.GasUsed}
	var codeBytes map[common.Hash]int64
	for i := range o.Changes {
		c := &o.Changes[i]
		was, is := c.Before != common.Hash{}, c.After != common.Hash{}
		switch {
		case was && !is:
			use.StateBytes -= keyBytes
		case !was && is && c.Key.Kind == entry.Code:
			if codeBytes == nil {
				codeBytes = sizes(o.Code)
			}
			use.StateBytes += keyBytes + codeBytes[c.After]
			use.Deploys = true
		case !was && is:
			use.StateBytes += keyBytes
		}
	}
	return use
}

func sizes(codes [][]byte) map[common.Hash]int64 {
	bytes := make(map[common.Hash]int64, len(codes))
	for _, code := range codes {
		bytes[crypto.Keccak256Hash(code)] = int64(len(code))
	}
	return bytes
}
