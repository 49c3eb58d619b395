# Bug 512: a recovery ended silently at a missing object of unsealed batches

## How it showed
A tester found it by reading, and a test of the check confirmed it. A tester of the fix then showed it on real processes.

## Cause
A recovery looked beyond its end only if an object of `unsealed` was damaged. One that is missing gives no error, so the saved transactions after it were given up without `--until-gap`.

## Fix
A recovery that ends at a hole in a store's unsealed batches is refused if entries follow the hole. So is one that lacks their start in history's own store. In a backup, whose segments may trail, a missing start is no damage, so it goes on and says how far the old log had reached.

## Test and cost
`TestARecoveryDoesNotEndAtAHoleInTheUnsealedBatches` fails without the fix, which costs nothing.

## The first fix had two faults
That tester found that the refusal always said "after position 0", and that a missing first object passed. The salvage never filled in its head's position, and the test had made up its own head.
`TestARecoverySaysWhereHistorysUnsealedBatchesLackAnObject` runs whole recoveries, and failed for both.

## A survivor that ends inside the hole
A later tester gave the recovery a relay too, whose log ended within the lost object. It went through, and gave up about 300 saved transactions without `--until-gap`, in three runs of three. The check saw only a hole that began just at the recovery's end.
In history's own store, any entry beyond a missing next batch now refuses it. `TestARecoveryDoesNotEndInsideAHoleOfHistorysOwnBatches` fails without that, and the tester's script now gets the refusal.
A backup's copy keeps the narrower check, since its old batches may lie before a gap that is no damage. Such a recovery says how far the old log had reached.
