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
