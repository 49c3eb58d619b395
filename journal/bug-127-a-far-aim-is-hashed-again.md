# Bug 127: a far aim was worked out again at every block

## How it showed

The fix of [bug 59](bug-59-one-transaction-freezes-the-lane.md) lets a search aim an hour ahead. A tester of that fix read the code, and timed it: it takes 6 µs for each block on the way, so 35 ms for ten minutes and 210 ms for an hour.
The lane's one loop would spend that in every block of 100 ms in which the search runs, and all other hot transactions would wait. The scripted network's clock does not count that time.
It was not shown on real processes, where a search needs many minutes to aim so far.

## Cause

`predict.Log` dropped the blocks that it had worked out whenever a new one began, and each needs a header's hash.

## Fix

If the new block is the one that was expected, those after it are kept, and only their times are checked (`beginWith`, in `attempt/predict/log.go`). The results are the same.

## Tests

In `attempt/predict/log_test.go`: `TestAFarAimIsNotWorkedOutAgainAtEachBlock` counts 63,000 allocations a block without the fix. `TestAnAimDoesNotDependOnEarlierOnes` compares with a log that has kept nothing, beside a leader that stalls.

## Cost

None. After a stall of the leader they are all worked out again, once.

## Review

Another tester found nothing, by reading: a block is kept only if its time and all blocks before it are as they would be worked out anew.
On real processes, 300 dear calls of one busy contract each logged their own block and that of the call before, rightly. A far aim was not tried there.
