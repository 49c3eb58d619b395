# Bug 417: a huge retention pruned everything at once

**Fixed.** A tester of settings found it.

## How it showed
`retentionSeconds` was set to 9999999999, for "for ever". Ten seconds after the restart, a network without history had lost its old receipts. `limits.waiting` at 2⁶³−1 made a gateway refuse every send.

## Cause
The file had no upper bounds, and the numbers overflowed when they were turned into nanoseconds or bytes. So did `backlogMiB` and the check of `simulatedRttMicros`.

## Fix
The retention in force is at most a century, and every limit at most 2⁴⁰. A round trip is checked before it is converted.
Larger values are not refused: their meaning is plain, and a refusal would stop an upgrade, or a recovery from a backup that has such a file. The fix costs nothing.

`TestAHugeSettingDoesNotOverflow` fails without the fix. It sets every number in `Limits`, so it covers later ones too.
