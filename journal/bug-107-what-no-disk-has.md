# Bug 107: a recovery loses what no surviving disk has

**A limit,** outside the fault model. It is from the inventory of documented limits, and is what [bug 16](bug-16-recovery-ignores-survivors.md) leaves.

## How it shows
Every sequencer and relay loses its disk, which is more than the promises cover. `weft recover` keeps what history and the backup have, and says where that ends. Later transactions are gone, though they had receipts.
Their signed bytes can run again, perhaps with another result, and their blocks' numbers are used again.

## Why no fix is possible
The signed transactions are then on no disk. One more synchronous copy would only raise the number of disks that must be lost, as more sequencers do.

Hosts may survive, and have the results. To go on from their state was considered, and would be worse. A result has neither its sender nor its nonce: only sequencers and relays count those.
So the new log would keep a transaction's effects while its nonce was free again, and it or a rival for that nonce would take effect a second time. The blocks could be neither served nor run again, and a group without a survivor would have half of each such transaction.
Gateways keep no transactions on their disks.

## What was mended
A surviving host does know how far the log had got, but `weft recover` refused its folder, and passed over the hosts in a machine's. So it could not say whether anything was lost at all.
It now reads them, and says the furthest position that any survivor had reached. `TestASurvivingHostTellsHowFarTheLostLogHadGot` fails without that. A host that crashed knows that as of its last sync.

The rest of that row of the inventory is fixed: what survivors have is kept (bugs 16, 101 and 105), and a frozen history node's late segment counts for nothing ([bug 15](bug-15-a-late-segment-of-the-old-log.md)).

## Test
`TestARecoveryKeepsReceiptsOfWhichNoDiskIsLeft`, which is expected to fail.

## Review
A tester gave `weft recover` a host's folder alone, on separate processes. One that had been stopped gently told the position of the last receipt. One that was killed before it had synced told nothing, as this page says.
With each file of its store deleted, cut in half or overwritten in turn (33 cases), the recovery went on, and gave the right position or a warning. Nothing in the folder changed but the store's lock file. The test fails without the change.

A second developer looked for a fix, and found none.
- *History's writer could put each batch on its disk at once,* rather than when the log falls silent. That would help only if its machine fails within the same two seconds as every sequencer and relay, and keeps its disk while they all lose theirs.
  It would still lack the last 50 ms, unless receipts waited for it. It would then be one more sequencer.
- *The new log could skip the lost blocks' numbers.* Nothing bounds those but a survivor, and blocks are numbered without gaps, so they would come back as empty blocks: other contents all the same.
- *It could refuse the lost transactions, so that none runs again.* Their hashes and nonces are lost with them.

The same review closed one more way in which a recovery passed over a disk that was there: [bug 226](bug-226-an-empty-mount-point.md).

## A limit, and no longer a listed bug
The argument was checked once more, and holds: the signed transactions are on no disk. What could be mended was the position that a recovery names, which is [bug 313](bug-313-a-recovery-vouched-for-replaced-records.md#the-second-fix-no-majority-is-trusted).
The marked test became `TestARecoveryWithoutAnySurvivorNamesWhatItKeeps`, which asserts what is kept: the recovery claims none of the lost positions, and the restored network has exactly the effects of the receipts up to the one that it names.

## What a surviving disk had got, and had not written
A tester of recoveries killed all nodes and recovered from a relay's folder, which lacked the last 5 s of receipts, against the manual. Its archive has no write-ahead log.
The argument above also let history's writer hold up to a minute of the log only in memory, and a running backup wait for the next segment. Each now writes what it has:

| Survivor | Writes | Loses about |
|---|---|---|
| A relay | each batch to a journal as it arrives (`relay/journal.go`), which it and a recovery read | one sync |
| History's writer | its new transactions to `unsealed`, every 200 ms | 250 ms and one upload |
| A running backup | the unsealed batches in every round, unless each round brings a segment | 5 to 10 s |

Those times are by design, and were not measured. To flush the archive more often would make thousands of small files, and Pebble's own log ends the process on a full disk.
The cost is that a relay writes the log twice, and that history's store gets it once more, uncompressed: at full load several times the bytes of its segments, in up to five objects a second. No receipt waits for any of it.

`TestARecoveryKeepsWhatAKilledProcessHadGot` and `TestARelayKeepsWhatItHadNotFlushed` fail without these. What no surviving disk has got stays lost, so the bug is listed again, with `TestARecoveryKeepsReceiptsOfWhichNoDiskIsLeft`.

Clients still have the signed bytes, but no receipt is signed, so none can prove its position to a recovery. They may send those transactions again, as the guide says.

## A gap in a relay's journal
A tester of the fix cut the power of a quiet network, and a recovery from a relay gave 1 of 21 transactions. Empty batches are not synced, and a file was closed with some at its end. The next file, though synced, then continued nothing.
A file is now synced before the next is begun, which is one more sync for each flush. `TestAJournalHasNoGapAfterALossOfPower` fails without the fix.
