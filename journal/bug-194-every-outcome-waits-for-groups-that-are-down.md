# Bug 194: every outcome waited again for neighbouring groups that were down

## How it showed
A tester of the fix of [bug 179](bug-179-five-neighbouring-groups-down.md) searched the events of 6,000 transactions of group 0, of twelve groups. With the first five paused that took 16 s, and with nine it timed out (R6).

## Cause
Each outcome waited 50 ms for every four bystanders, also if they were known to be down. It then pinged them one after another, which takes 200 ms if they are silent. A suspicion lasts no longer, so the next outcome began anew.

## Fix
There is no such wait if the first of the four is already suspected, and they are pinged together (`askBystanders` and `allSuspected`). All four are still asked, and the next four only once all are suspected.

## Tests
`TestNotEveryOutcomeWaitsForBystandersThatAreKnownToBeDown`, in `internal/platform/peers`, fails without the fix. The tester's searches now take 1.6 s and 4.7 s, in one run each. Only that run shows that the pings go together.

## Cost
While a recomputation is awaited, four groups are pinged in place of one. No format or message changed.

## Review
A tester searched 3,000 events on real processes, with twelve groups of one host, on a busy machine. Every answer was whole and in order. It took 0.7 s with the first five groups paused, 3.5 s with nine and 11 s with eleven.
It also held with only the first bystander paused, with all four but that one, with all groups paused until one returned, and with five killed and four more paused half-way. The test fails without the fix.
