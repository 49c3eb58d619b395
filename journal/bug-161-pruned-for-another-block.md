# Bug 161: relays pruned blocks for which history had others of the same numbers

## How it showed
A developer found it while doubting the argument of [bug 108](bug-108-history-keeps-what-it-sealed.md). In the test below, history returns after more than the retention, with a segment that is not of the relays' log.
That takes a fork, or a log that has [gone back](bug-96-a-log-goes-on-unheard.md). History and the sequencers noticed at once, but the relay pruned its own blocks all the same, in three runs of three.
Those were the only copy, and the guide to [a fork](../docs/upgrades.md#a-fork) relies on them.

## Cause
A relay had history read blocks through by their numbers alone.

## Fix
The request has the hash of the last batch that is to be pruned, which covers all before it. The reading fails if history's block ends with another (`readThrough`, in `history/claim.go`).
A relay that can't read that batch in its own archive sends no hash.

## Tests
`TestNoBlockIsPrunedForAnotherOfTheSameNumber` fails without the fix.

## Cost
`ReadThroughRequest` has a new field.

## Review
A tester looked for a false difference, which would stop pruning. In two runs of random procedures on separate processes, each with a recovery, no node logged one, and in a third recovered network no relay said that it kept more than its retention.
The test fails without the fix. No fork was made on separate processes.
