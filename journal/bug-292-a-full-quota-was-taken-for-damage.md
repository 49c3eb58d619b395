# Bug 292: a backup took a full quota for damage to its snapshots

## How it showed
A tester suspected it from the code. A developer then made the scrub's copy of a snapshot fail to open, with `EDQUOT`, `ENFILE`, `ENOMEM`, `ENOLCK` or `ESTALE`.
Each time every good snapshot was renamed `damaged-group-…`, and no restore uses those. With a full quota no new one could be taken either.
`weft restore` and `weft recover` judge snapshots by the same function.

## Cause
`isDamagedSnapshot` listed three of the system's errors as no damage, and took all others for damage.

## Fix
It asks `database.IsDamage`, as nodes do. Of the system's errors only a missing file and `EIO` are damage. Any other fails the round, and renames nothing.

## Tests
`TestATroubleOfTheMachineIsNoDamageToASnapshot`, in `internal/ops/backup`, fails without the fix for each of the five. The errors are injected: no real quota was used.

## Cost
A file system that reports lasting damage with another error than `EIO` fails every round, and a restore, until that snapshot is moved away by hand.

## Review
A tester checked that real damage still counts. Each of a real snapshot's 13 files had a bit flipped, was cut in half, or was deleted, before a round of `weft backup`. For every table, the blob file and the current manifest the snapshot was set aside.
For the options, an old manifest and an empty write-ahead log it was not. All 39 rounds passed. The test fails without the fix. No real quota was used here either.
