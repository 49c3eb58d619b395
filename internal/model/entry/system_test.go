package entry

import (
	"testing"

	"github.com/ethereum/go-ethereum/core/types"

	"weft.dev/weft/internal/model/compat"
)

// Ponder stops at a block in which any nonce is above 2³¹−1.
func TestSystemTransactionsHaveNonce0AfterTenYears(t *testing.T) {
	const seconds = 10 * 366 * 24 * 3600
	for _, system := range []SystemTransaction{OpeningWithLog(seconds * BlocksPerSecond), Voided(compat.Version2, seconds*100_000)} {
		var tx types.Transaction
		if err := tx.UnmarshalBinary(system.Raw); err != nil || tx.Nonce() != 0 {
			t.Errorf("%x has the nonce %d: %v", system.Raw, tx.Nonce(), err)
		}
	}
}
