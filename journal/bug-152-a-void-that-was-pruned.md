# Bug 152: a saved transaction never ran once its void attempt had been pruned

## How it showed

A tester of the core found it on real processes. A transaction's attempt was void, and its retry needed a group that was down for longer than the retention. The gateways restarted meanwhile.
When the group returned, the transaction did not run, and its sender could send nothing else. Without history that was for good, and otherwise for as long as history was down. That breaks P1.

## Cause

A gateway that adopted an orphan always asked for its outcome first. But a void that is settled does not hold pruning back, so nobody had that outcome any more, and each adoption failed.

## Fix

The sequencers keep the whole transaction and its verdict until it has run. Their list of orphans now says which are void, and `AdoptAll` tries those again at once.
So an orphan is either unsettled, and relays keep what it takes to run it, or void, and needs nothing but what the sequencers keep.

## Tests

`TestAnOrphanThatIsVoidNeedsNobodyToHaveKeptItsOutcome`, in `gateway/txpool`, fails without the fix. The tester's case on real processes was run again, without history and with history down, and passes.

## Cost

`OrphansReply` has a new field, which an older release may ignore. The golden file of messages was recorded again.

## Review
