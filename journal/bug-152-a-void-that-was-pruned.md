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

A tester who had not written the fix ran the first case again, without history and with history down, and it passed. The test fails without the fix. Then, on real processes:

- All three gateways were killed under load, with no group down, and stayed away for six times the retention. In two runs they left 733 and 206 orphans, of which 200 and 12 were void. The sequencers were restarted,
  in one run history was killed, and gateways were killed and paused as they adopted. Every saved transaction ran, and a counter for each sender showed that none ran twice. A third run, with the fix taken out, passed too: so gateways that are merely away were not shown to cause the bug.
- Clients kept sending the pruned transactions and their next nonces. With history up that held. With history down it did not: see [bug 195](bug-195-a-resend-hides-a-void-orphan.md).

Only read: an adopter whose list is out of date can't run a transaction again, since the sequencers answer "duplicate" or "nonce used".
