# Bug 349: a backup lacked what follows an unsettled entry

**Fixed.** The [second fix of bug 108](bug-108-history-keeps-what-it-sealed.md#the-second-fix-no-block-is-sealed-without-its-settlements) caused it, so no release had it.

## How it showed
A reviewer killed the only gateway at 2,000 tx/s, ran `weft backup`, and deleted the network. The backup warned, and exited with 0. A recovery from it ended at position 17,389, though the log had stood at 17,573 or beyond for seconds.
A backup copied only segments, and history no longer seals the first block with an unsettled entry, or any later one. Those blocks also have entries whose clients got receipts. The release sealed them within two seconds.

## Fix
When history has not sealed up to the log's end, a backup fetches the rest from the relays, and saves it as `unsealed` in its copy of history (`history/rest.go`). A recovery already reads that directory in every store.
One round does so after its wait for history. A backup that keeps running does so every 5 s, once a segment is overdue. It saves about 128 MiB at most, and a bucket already has those batches from the writer.

| Option | |
|---|---|
| Fail the backup | True, but an operator whose gateways are down needs a backup most |
| Copy the writer's `unsealed` | It needs new calls, trails by two seconds, and ends after a minute of the log |
| Fetch the batches from the relays | **Chosen** |

The same run then recovered 19,075 positions, beyond its snapshots at 19,068. `TestABackupKeepsWhatFollowsAnUnsettledEntry` fails without the fix.
