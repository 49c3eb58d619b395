# Bug 192: two archive hosts that were removed at once each counted on the other

## How it showed
The author of the fix of [bug 183](bug-183-the-last-archive-host.md) foresaw it, and a tester showed it on real processes, twice in two runs. History had been dropped, and `weft node remove` was run for both of a group's archive hosts at once.
Both went, their folders were called needless, and old reads were "pruned". One after the other, the second was refused.

## Cause
The command checks for another copy, and the leader did not know which one it had found.

## Fix
The request names that node as its `Keeper`, as for a history node. The leader makes one change at a time, and refuses if the keeper is no longer on the list (`checkLeaving`, in `sequencer/roster/editor.go`).

## Tests
`TestTwoArchiveHostsThatCountOnEachOtherDoNotBothGo` fails without the fix. The tester's case passed in two runs of two.

## Cost
None. A leader of an older release ignores the keeper.

## Review
A tester ran the first case again on separate processes. One host was refused, and old reads went on. The test fails without the fix.
Longer chains of hosts that count on each other, and a change of leader between two removals, were only read, and nothing was found.
