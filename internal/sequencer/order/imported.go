package order

import (
	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/genesis"
	"weft.dev/weft/internal/model/protocol"
)

// ImportedTable returns what a Table must give for a key that was never set, in a network with an import.
// It has no code: like that of any genesis, the code enters the log with the first attempt that needs it.
func ImportedTable(imported genesis.Shared) func(key common.Hash) (uint64, error) {
	return func(key common.Hash) (uint64, error) {
		address := common.Address(key[:])
		if key != nonceKey(address) {
			return 0, nil
		}
		sender, err := imported.Sender(address)
		switch sender.Kind {
		case genesis.Contract:
			return protocol.ContractNonce, err
		case genesis.Delegated:
			return sender.Nonce | delegatedMark<<markShift, err
		}
		return sender.Nonce, err
	}
}
