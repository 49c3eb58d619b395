package order

import (
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

// A contract may not send transactions, even if somebody has its key (EIP-3607). To read the sender's code
// would make every transaction wait for the sender's group. Instead, a contract's address counts
// as a sender that has used up all its nonces, which costs nothing to check.

// noteGenesisCode bars the contracts that a file lists, and marks its accounts that have delegated.
func (s *senders) noteGenesisCode(file *cluster.File) {
	for address, account := range file.Genesis {
		if file.IsContract(account) {
			s.nonces.set(address, protocol.ContractNonce)
		} else if len(account.Code) > 0 {
			s.nonces.setMarked(address, account.Nonce, true)
		}
	}
}

// barCreated bars each address at which an attempt may create a contract, before its verdict is known. That wrongs
// nobody: the address is a hash that the EVM derived, so whoever has its key searched for the collision.
// An address that has sent is left alone, as its saved transactions must run; once one has, creation there fails.
// So an address that has neither sent nor been barred has the nonce 0, which gateways tell without asking its group.
func (s *senders) barCreated(a *entry.Attempt) {
	authorities := a.Delegations.NextNonces()
	for i := range a.Claims {
		if c := &a.Claims[i]; c.MayCreate() && authorities[c.Address] == 0 && s.nonces.get(c.Address) == 0 && s.pending.of(c.Address) == nil {
			s.nonces.set(c.Address, protocol.ContractNonce)
		}
	}
}
