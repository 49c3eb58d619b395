# Bug 163: small simulations of empty blocks stopped a gateway for everybody

## How it showed
A tester of clients' tools sent `eth_simulateV1` requests of 200 bytes, each for 250 empty blocks with a time of its own. At 200 a second, another client's reads waited 15 s and its transfers 37 s.

## Cause
Each block's header took two walks along its 257 ancestors. A cache usually spares the hashing, but simulations with different times evicted each other from it, so one request could make 65,000 hashes.
That work needed no core of the calls', and nothing waited for the debt that the reply was charged to.

## Fix
A simulation carries the hash from block to block, so each takes one. Beyond 16 blocks the client pays for them before they are made (`payForBlocks`).
The blocks and the calls' logs also count towards the reply's size, so a large one waits for its client's debt and for a turn, as in [bug 166](bug-166-calls-that-revert-with-much-data.md).

## Tests
`TestManySimulatedBlocksWaitForTheirClientsDebtAndKeepTheirHashes`, in `internal/gateway/ethapi/calls`, on a fake clock. In the tester's flood the other client's longest wait is now 53 ms, and 278 ms at 900 requests a second.

## Cost
A client's long simulations wait for its earlier costly reads, and it gets about one core for them. No format or message changed.

## Review
A tester simulated 40 blocks with calls, and 250 from block 0, on real processes. Parents' hashes, `BLOCKHASH`, and the hashes in transactions and logs all agreed.
Beside 200 callers who simulated 240 blocks each, half of whom hung up early, a bystander waited 56 ms at most. The client itself was answered at once afterwards. The test fails if blocks and replies wait for nothing.
