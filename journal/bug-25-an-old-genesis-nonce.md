# Bug 25: a genesis account's old nonce turned into 1

## How it showed
An account had nonce 5 in the genesis. Its nonce at an old block was 5, and became 1 once relays had pruned that block, on a network with archive hosts.

## Cause
History counted only the transactions in its segments, and said 0. The gateway then read the account's Nonce key, which says only "has sent".

## Fix
History answers with the genesis's nonce if that is greater, as relays do. `prestateTracer` and `eth_simulateV1` ask the same question.

## Tests
`TestAnOldNonceOfAGenesisAccountNeverChanges`, in `lab/cases/reads`.

## Cost
A history node keeps the genesis's nonces in memory. No format or message changed.

## Review
A tester who had not written the fix looked for accounts that it would get wrong. A contract in the genesis, whose nonce rises as it creates others, is not among the genesis's nonces, so its state is read as before.
An account that has sent since has more than its first nonce. Relays and history take those nonces from one function. Nothing was found, and the test lost only its mark.
