# Bug 577: a full host filled its disk with errors

**Fixed.** It lost nothing, but used up the room that [the floor](full-disks.md) keeps for a snapshot.

## How it showed
Three hosts on tmpfs of 300 MiB, filled by `weft bench --workload fill`. After three and a half minutes at the floor, one host's log had 4.4 MB, beside its store: 21 KB a second.
That takes the largest floor, of 256 MiB, in under four hours. We had reckoned with 18.

## Cause
Pebble tries a failed flush or compaction again at once, and the brake lets it try about ten times a second. Each failure was logged. The floor's error comes from creating a file, where Pebble adds a stack trace, so a line had 2 KB.

## Fix
Each database logs such a failure once a minute at most, and only its words. Damage is reported separately, and so is never left out.

## Test
`TestADatabaseThatLacksRoomLogsLittle`, in `internal/platform/database`.
