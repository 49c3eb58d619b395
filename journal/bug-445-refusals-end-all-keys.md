# Bug 445: one team's refusals ended all teams' keys

**Fixed.** A reviewer suspected it, and a tester showed it.

## How it showed
The followers' syncs hung, so the leader answered reads and saved nothing. One team was being refused for its quota. After 10 s every other team's key got HTTP 503, while clients without a key read on.

## Cause
A gateway renewed its lease on the keys only after its count of refusals had been saved.

## Fix
The report is made in the background, and the reading waits half a second for it at most. While the log is slower than that, `weft_quota` may leave out the refusals that are on their way.

`TestTheKeysAreReadWhileTheLogSavesNoReport` fails without the fix.
