# Bug 266: a recovery spliced the two sides of a log that had gone back

**Open in part:** see [what is not compared](#what-is-not-compared).

## How it showed
A tester of the fix of [bug 251](bug-251-a-store-in-a-machines-folder.md) let a log [go back unheard](bug-96-a-log-goes-on-unheard.md), on separate processes. One history node kept the first side, and all others had the second.
`weft recover` was given every survivor, as the guide says, and it and the restore passed with no warning. Then a counter was at 80, though eight of its receipts were null. In another run, three receipts of the side that was kept were null or wrong.
Two more runs were refused, but for a gap or for damage, and one of those was told to add `--until-gap`. Without that node's store, all was right.

With history down during the second side, the backup took a snapshot of it. The restore replayed the first side onto that, and had the state of both.

## Cause
Both sides have the same log's name, so the lineage takes both. A recovery put all stores into one catalog, which chains segments by their blocks' numbers alone, and took any snapshot whose position history had.
Only a relay or sequencer that reached beyond history was compared. This is older than the fix of bug 251, which takes in more stores.

## Fix
**A recovery refuses to join two sides,** before it changes anything (`ops/backup/sides.go`). It does not choose, since both may have had receipts.
- Each segment that it reads through must agree with the one before it: in a block's last batch where they overlap, and in the parent's hash where they meet.
- The proof in a snapshot that a restore would begin from must fit history: in its block's time and last batch or, if that block is beyond history, in its position.
- A relay or sequencer whose side is not history's, and is shorter, gives nothing. It gets a warning.

## Tests
`TestARecoveryDoesNotSpliceTwoSidesOfHistory` and `TestARecoveryDoesNotReplayOneSideOntoASnapshotOfTheOther`, on real processes, fail without the fix. Each then leaves one side out, and checks the receipts and both counters.
The tester's five cases with two sides in the stores or the snapshot are now refused.

## Cost
A few more small reads for each segment. The operator has to choose a side.

## What is not compared
Two cases show on real processes, and have tests that are expected to fail. No fix has been tried for either.
- **A history node copies the other side** (`TestAHistoryNodeDoesNotCopyTheOtherSide`). When a node returns with the longer side, the others fetch its segments beyond their own end, since `catalog.Copy` checks no continuity.
  A recovery refuses such a store, but it is no longer enough to leave out the node that returned: the copied segments must be moved out of the other stores. A backup copies with the same code.
  A fix would compare the first new segment with the store's last, as `fits` does.
- **Two sides with a gap between their segments** (`TestARecoveryDoesNotJoinTwoSidesAcrossAGap`), if a snapshot lies beyond the gap. The recovery says that no state is lost. Then a counter is at 90, and some of its receipts are null.
  Nothing that is left links the two ends, so a fix might refuse segments before a gap that no store has together with those after it.

History keeps only the last batch of each block, so these pass too. They were reasoned about, and not tried.
- A bucket's old segments, which are not read, and a snapshot whose proof's block is [damaged there](bug-269-damage-that-no-restore-needs.md).
- Sides whose blocks have the same times, as when a release forks the log, if their segments only meet, or a snapshot's proof is in the middle of a block.
- A snapshot whose host had seen a block beyond history's end and at least as many positions, but had run no more than history has.

`weft restore` without a recovery makes none of these checks.

## Review
The tester who found it wrote this fix. A second tester tried it on real processes.
- Three networks, with two groups and two stores of history, were each killed and recovered four times in a row: with and without a new backup, with a history node that lagged, and with the recovery repeated.
  None of the 18 runs was refused, and every receipt and counter was right.
- One rightful recovery was refused: [bug 269](bug-269-damage-that-no-restore-needs.md).
- A history node copied the other side in four runs of four, in one of them with the sequencer down. Each of the three recoveries that followed was refused. No backup was seen to copy it: the one run that was tried did not end in the 8 s that it was given.
- Sides with a gap were joined in three runs of three. Without the other side's store, no receipt was null.

A lagging host's snapshot and `weft restore` without a recovery were not tried, and the two tests of the fix were run only with it.
