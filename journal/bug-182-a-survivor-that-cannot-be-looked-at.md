# Bug 182: a recovery passed over a survivor's folder that it could not look at

## How it showed
A tester of the operator's tools suspected it from reading. In the test below, a sequencer's Raft log gives "permission denied". `weft recover` said nothing of that, and ended at position 116 of 459.

## Cause
Any error from `stat` was taken to mean that a folder is not there.

## Fix
Only "does not exist" and "not a directory" mean that (`exists`, in `ops/backup/folder.go`). With any other error the recovery fails, and has changed nothing.

## Tests
`TestASurvivorThatCannotBeLookedAtIsNotPassedOver` fails without the fix.

## Cost
If such an error can't be mended, the operator has to give a copy of the folder without that part.

## Review
A tester made each part of a sequencer's folder, the folder itself, and three directories of a surviving store unreadable in turn, with a link to itself, and ran `weft recover`.
It failed with that error wherever it needed the part, and otherwise reached the last receipt. The test fails without the fix.
A Raft log that is a link to nowhere, as to a disk that is not mounted, still counted as not there. The recovery then ended at position 15 of 65 without a warning: that is [bug 207](bug-207-a-link-to-nowhere.md).
