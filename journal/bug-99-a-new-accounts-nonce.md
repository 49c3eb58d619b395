# Bug 99: a new wallet could not send while the group of its address was down

## How it showed
The tester of clients and connectors paused a group. An account of that group, which had never sent, called a contract elsewhere. Signed by hand that committed at once, but viem and ethers hung, in three runs of three:
they ask for the nonce first. `eth_simulateV1` without a sender waited for the group of address zero in the same way.

## Cause
An address that has never sent may be a contract, whose nonce is in the state. So the gateway asked its group.

## Fix
The sequencers bar each address at which a contract may be created from sending. For the latest nonce the gateway now asks the leader first, and says 0 if the address has neither sent nor been barred.

The first try gave 0 for a contract without code, whose nonce is 1: only a write of code barred an address. Now a write of its nonce does too, in the sequencers' rules and in the ledger that a recovery uses.

## Tests
`TestANewAccountsNonceNeedsNoGroup` and `TestEveryKindOfContractHasItsNonce`, in `internal/gateway`.

## Cost
A new account's nonce takes a question to the leader in place of one to a host, and a contract's takes both. That was not measured. The rules changed, for addresses whose key nobody has.

## Review
A tester who had not written the fix read every way to a nonce that is not 0: the genesis with and without code, creations that leave no code, void attempts, and the ledger of a recovery. Each leaves its mark at the sequencers, and a deposed leader can't answer.
Only a sender and the EVM's creations write a nonce, so nobody can bar another's account. On real processes `eth_simulateV1` without a sender is answered while the group of address zero is paused. Nothing was found. A recovery was read, and not run.
