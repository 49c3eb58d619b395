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
`TestATroubleOfTheMachineIsNoDamageToASnapshot`, in `internal/ops/backup`, fails without the fix for each of the five. The errors are injected: no real quota was used. Nobody else has reviewed it.

## Cost
A file system that reports lasting damage with another error than `EIO` fails every round, and a restore, until that snapshot is moved away by hand.
