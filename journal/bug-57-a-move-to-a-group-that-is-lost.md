# Bug 57: a move could not be cancelled if its new group was lost for good

## How it showed
It was found by reading, and then shown by a test. A move to a group that is down was cancelled. The range could not be moved anywhere else, and the move kept one of the 16 places.

## Cause
A cancelled move ends only when its new group has been scanned, and has dropped what it copied. Until then it was in the way of every other move of the range.

## Fix
Those copies matter only if the range goes to that same group again: a key that has been cleared since would come back. So a cancelled move is now in the way only of moves to its own group,
and does not count among the 16. When another move of the range begins, it becomes `Superseded`. It goes on by itself if the group returns.

A move is now named by its range and its new group: in the sequencers' rules, the mover, the backup's ledger and `weft verify`.

A move to a lost group is still listed for ever, and at most 256 moves are kept in all. To forget it would be safe only if that group could never return, which nothing proves.

## Tests
`TestACancelledMoveHoldsUpOnlyMovesToItsGroup`, in `internal/sequencer/order`. With real processes, `TestARangeCanBeMovedElsewhereAfterItsNewGroupIsLost` and `TestAGroupThatReturnsDropsWhatASupersededMoveGaveIt`, in `internal/sequencer/mover`.

## Cost
The sequencers' rules take requests that they refused before, and a move has one more phase. So the golden log of the rules was recorded again. Speed was not measured.

## Review
A reviewer read the rules for requests that overlap a cancelled move, and gave the lost group new, empty hosts after the retention, when it had an outdated copy and its move was superseded.
They replayed history, dropped the copy and ended the move, and the range could be moved there again: `TestNewHostsEndTheCancelledMoveOfALostGroup`, in `internal/host`. So that is how to get such a move off the list.
The golden test itself is unchanged. Only its recording is new, as the rules are.

## One lost group took all 256 places
**Fix.** The leader proposes no new move to a group whose cancelled moves outnumber the free places (`Machine.CheckRoom`). So one lost group takes about half of the places, the next half of the rest, and a group without cancelled moves is never refused for that.
To raise the limit would have changed what old records give, and each listed move has a driver that asks the leader for the whole list.

**Tests.** `TestMovesGoOnAfterManyToALostGroupWereCancelled` fails without the fix. The marked test wanted all 300 moves to the lost group itself to be taken.
`TestCancelledMovesToALostGroupStopNoOthers` now demands what its name says, with up to nine groups lost before.

**Cost.** To begin a move takes one more round trip to a quorum. A log that has 256 such moves already still needs new hosts for the lost group, and so would one with over twenty lost groups.
