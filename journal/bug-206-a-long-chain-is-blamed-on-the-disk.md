# Bug 206: a host that recomputed a long chain said that its disk may hang

## How it showed
A tester of the fix of [bug 31](bug-31-a-group-returns-after-the-retention.md) stopped groups for longer than the retention, in a network with history, each just after it had taken a value from a long chain of creations.
On their return they recomputed the chain: 92 s for 2,103 links, at a round trip of 20 ms. From the tenth second on, `/readyz` said *its disk may hang*. The disk was well, and a restart begins the chain anew.

## Cause
The host gave that reason whenever its store stood still while entries waited.

## Fix
If the first entry that is not stored lacks an input, the store has nothing to take. The host then says that instead (`Graph.AwaitsInput`). It is not ready in just the same cases as before.

The wait itself is [bug 228](bug-228-a-long-chain-that-history-has.md). It is now that long only while history is away: about two round trips for each link that the relays have spared.

## Tests
`TestAHostThatWaitsForAnInputDoesNotBlameItsDisk`, in `internal/host`. `TestAHostThatStandsStillSaysSo` now demands the other reason too.

## Cost
None.

## Review
A tester ran the first case again on real processes. Three hosts came back, after 18, 42 and 67 s, with the right values, and gave the new reason while they waited.
But each blamed its disk once more as its chain ended, which is [bug 214](bug-214-the-disk-is-blamed-as-a-chain-ends.md). The test fails without the fix.
