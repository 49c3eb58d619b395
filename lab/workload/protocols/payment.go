package protocols

import (
	"math/big"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
)

// A Payment is what a call moves if it commits. The replay uses it only to guess, so it may be wrong.
type Payment struct {
	Token  Ledger
	To     common.Address
	Amount *big.Int
	Minted bool // the Amount is new, and goes to many holders

	// If Router is not zero, it makes the payment for the sender. To is then a Uniswap V2 pair, which pays the sender in Bought.
	Router common.Address
	Bought Ledger
}

// A Ledger says where a token keeps its balances and approvals.
type Ledger struct {
	Address common.Address
	// Stablecoin means that it has the layout of OpenZeppelin's upgradeable token, and approvals that are used up.
	Stablecoin bool
}

// upgradeableBalances is the slot that ERC-7201 gives to openzeppelin.storage.ERC20.
var upgradeableBalances = common.HexToHash("52c63247e1f47db19d5ce0460030c497f067ca4cebf71ba98eeadabe20bace00")

// field returns the slot of the balances, the approvals or the supply, which are fields 0, 1 and 2.
func (l Ledger) field(n byte) (slot common.Hash) {
	if l.Stablecoin {
		slot = upgradeableBalances
	}
	slot[31] = n
	return slot
}

// Supply returns the slot of the total supply.
func (l Ledger) Supply() common.Hash { return l.field(2) }

// Balance returns the slot of a holder's balance.
func (l Ledger) Balance(holder common.Address) common.Hash { return mapped(l.field(0), holder) }

// Approval returns the slot of what a spender may still take from a holder.
func (l Ledger) Approval(holder, spender common.Address) common.Hash {
	return mapped(mapped(l.field(1), holder), spender)
}

// mapped returns the slot of a key in a Solidity mapping.
func mapped(mapping common.Hash, key common.Address) common.Hash {
	var words [64]byte
	copy(words[12:], key[:])
	copy(words[32:], mapping[:])
	return crypto.Keccak256Hash(words[:])
}
