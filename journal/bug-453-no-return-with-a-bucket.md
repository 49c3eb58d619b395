# Bug 453: with a bucket, a copy of the backup did not let one return to the first release

**Open.** The procedure is mended, and no code. A tester of recoveries found it.

## How it showed
After an upgrade by the manual, the first release's `weft recover` failed on the copy of the backup: "unknown version 2 of the wire protocol".

## Cause
A backup has no copy of a bucket, and a recovery also reads a shared folder. Later releases add their objects to the same store.

## Fix
The upgrade's first step now copies the store too, and a return puts that copy back. The first release can't be changed, and later ones must go on writing where the second release reads.
Whoever has upgraded without that copy still has no way back.

## Test
The tester's case was run with the new step, a bucket, and the first release's binary.
`TestTheFirstReleaseRecoversFromAStoreThatALaterOneHasUsed` leaves that step out, and is expected to fail.

## Why no code can mend it
The first release reads every object in `segments`, `indexes` and `unsealed`, and fails at a version that it does not know. An upgrade from it passes through rules 2, under which a node may go back to the second release.
So this release must then write version 2 into those very directories. Neither old binary can change.
A command could take the later objects out again. That is the return by hand, without the copy, and it can't bring back the first release's indexes of dropped blocks, which later merges have replaced.
