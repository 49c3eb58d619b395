# Bug 101: a repeated recovery ignored a survivor that did not lengthen the log

## How it showed

The tester of the operator's tools found it. `weft recover` was run again with a sequencer's folder that had turned up late. A key that had been revoked since the backup worked again, and a new team's was refused.
With the same folder in the first run, both were right.

## Cause

If the survivors led no further than the first try, the recovery went on from that try's log, and dropped every survivor of the log before it. So their teams were never read.
Nor were the blocks kept with which they had just filled a gap in history, though they may be the last copy.

## Fix

The teams come from any survivor, whichever log it has. And a plan on the first try's log takes over the whole, committed blocks that the other plan has sealed (`choose`, in `ops/recovery/repeat.go`).

## Tests

The tester's `TestALateSurvivorBringsItsTeams`, on real processes, and `TestALateSurvivorFillsAGap`. Both fail without the fix.

## Cost

None.

## Review

A tester read which drafts a repeated recovery takes over, and ran the test on real processes again. Only blocks that are certain to be in the log's past are taken. No new case was run.
