# Bug 414: damage in a Raft log was taken for its end

**Fixed.** A tester of operators' slips found it.

## How it showed
After an outage and one flipped bit in a Raft segment, a lone sequencer went on from before the bit. It gave positions out again, and old receipts became null.
With three sequencers, `weft node give-up` counted the damaged disk as whole, with the same end.

## Cause
The log ended at the first wrong checksum, as it must after a torn write. Only the memo could say that a disk had forgotten, and a reboot ends the memo.
For the same reason an empty disk counted as whole after a reboot, as soon as it had a snapshot.

## Fix
`raftlog/loss.go` tells damage from a torn write:

- One sync now writes one record, so any later record proves that the bad one had been synced. Each entry has a tag, in four bytes that older releases ignore, by which it is found beyond the damage.
- The file `end` says how far the log has been synced. It gives away a segment that is zeroed, cut short or gone.

A disk that lacks records gets a file `forgot-…`, which stays until the sequencer has caught up. Such a disk does not count in giving up.
Its sequencer also reports the last record that it is known to have had. If no voter has that, and a quorum may have had it, all wait (`consensus/damage.go`). Otherwise they go on by themselves.

| Option | |
|---|---|
| Look for records that continue the stored checksums | A reused file is full of those, and a client could put some in its calldata. A torn write of several records would look like damage too |
| Sync `end` before each acknowledgement | Exact, but two syncs in a row for every receipt |
| Tags, and `end` without a sync of its own | **Chosen** |

## Cost, and what is left
One more write of 44 bytes for each sync, which was not measured. A lone sequencer with a damaged log now waits, even if only empty blocks were lost.

After a real loss of power `end` may be some seconds old. Damage that then takes the very last record, or all records from some point in those seconds, leaves what a torn write leaves.
A log that only an older release has written has neither tags nor `end`.

## Tests
`TestALoneSequencerDoesNotGoOnFromDamage` and `TestADamagedDiskDoesNotCountInGivingUp` fail without the fix.
`TestDamageThatLosesEntriesIsRemembered`, `TestATornWriteIsNoDamage` and `TestDamagedDisksWaitOnlyIfNobodyHasTheirRecords` cover its parts.
