# Bug 632: a replacement that never got ready kept its group at one copy

**Fixed.** A model that tested healing found it on real processes, with bugs 633 to 636.

## How it showed
A host's machine died, and its replacement's disk filled during the copy. A second host then died, and was never replaced, though three machines were empty.
The stuck node also counted as half of the group's hosts, so the group refused all new state, and `weft balance` waited for ever.

## Cause
A new node that answered at all was never given up, and a set has one repair at a time. The healer had a separate rule for each way of failing that somebody had thought of, and its random test had no copy that stalls.

## Fix
A new node has one deadline (`sequencer/healer/trial.go`): the healing delay, kept within 30 s to ten minutes, and two minutes at most if it does not answer or lacks room.
Only a new best extends it: more of a snapshot than ever before, or less distance to the log's end. Status says what each repair waits for.

| Option | |
|---|---|
| Give up at once if the disk lacks room | A copy that ends within the reserve is still a copy |
| Any change counts as progress | A copy that keeps beginning again, or a node that trails the log, would go on for ever |
| A fixed deadline for the whole copy | None suits both 2 MiB and 200 GB |
| The same deadline for each try | A slow step that shows nothing would be cut short for ever. So it doubles, three times |
| Bar the failed machine for 30 minutes, as before | If it is the only one, nothing is tried meanwhile. It is now only the last choice |

A transfer is now checked for room when its turn comes, and is dropped if its machine stays silent. A host that has no state yet no longer counts towards a full group.

## Cost
A copy that really stands still for the whole deadline begins again elsewhere. Its remains stay until its set is whole. A new leader begins the deadlines again.
A group with no host to copy from still waits, since another replacement could do no better.

## Tests
`TestAReplacementThatNeverGetsReadyIsGivenUp`, `TestASlowCopyIsNotGivenUp`, and `TestANewHostWhoseCopyDoesNotFitMakesNoGroupFull` in `host`.
`TestEverySetReachesItsSizeOnceFaultsStop` aims half of its faults at repairs, leaves some of them in place, and then demands every set whole within an hour. It passed with `-seeds 1000`. With the earlier waits put back, four of its first ten seeds fail.
`TestManyCopiesThatEndAtOnceAreTakenUpAFewAtATime` held its copies still, which now ends them, so they creep instead.
