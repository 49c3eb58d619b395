# Gaps in history, and receipts that differ

**Problem.** A review with real processes got four wrong answers out of history, each after an operator had followed the documents: logs missing
without an error, a restore that lost a payment, and twice a receipt that became null. All came from one setting, `droppedBeforeBlock`, which both
silenced an alert and told reads that the blocks before it did not matter. Four bugs planted in the same review passed every test.

## Choices

None of these was measured: each is about what is right.

**What the setting means.** It now affects only what is reported, refilled and waited for. No read looks at it. The price is that a store which has lost an index
answers every unknown hash with an error, for good, as does a network without history after its retention. The other choice was a second setting to accept null, which
is how the first one went wrong: an operator sets it to clear an alert, and a payment service then pays twice.

**When pruning stops.** At the first gap that the operator has not given up. Each relay could have gone on if it had pruned the gap's blocks already,
but hosts prune by the same mark and may have the last copy of those receipts. So a lost segment now fills disks until somebody acts, and at last new transactions are refused.
Holding the blocks is of use only if something puts them back, so the writer first seals what the relays have of each gap.

**When an index may be deleted.** Only when other objects cover its blocks and have just been read through. That reads each merged index once more.
Trusting the listing would have been free, but a merged index that was damaged as it was written would have replaced the only good ones.

**How history knows the receipt that was given.** A settlement had only the verdict and the gas, which say nothing of the logs. It now has a checksum of the logs
and of a revert's data, which adds 9 bytes to each transaction in the log. The outcome's digest was at hand, but also covers the state changes, which a sealed record lacks,
so a settlement that comes after a restart could not have been compared. Waiting for every settlement before sealing would let one stopped group stop pruning for all.

**A void that meets a fault.** Chaos made a void after the faults had healed, so its demand for one proved nothing. Counting the voids that happen during faults
would fail by chance, as it once did. Now every run holds a void in the log, by keeping gateways from hearing hosts, strikes one of its nodes, and asks the log afterwards whether it was void.

## The planted bugs

| Planted | Caught by |
|---|---|
| `Search` returns one position too many at its limit | `catalog`: `TestWritersThatOverlapMakeOneHistory`, with a filter of 600 addresses |
| `Trim` deletes files of the saved snapshot | `table`: `TestTrimKeepsTheSavedSnapshotThoughItsRunsAreMergedAway` |
| `fromLog` ignores a void previous attempt | `history`: `TestAnAttemptThatFollowsAVoidIsVoid` |
| `Find` turns "pruned" into "not found" | `peers`: `TestAHashIsUnknownOnlyIfHistorySaysSo` |
