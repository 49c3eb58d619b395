# Bug 287: `weft status` passed while nothing was sealed, if the leader had not heard from history since its start

## How it showed
A tester of the operator's tools started a network whose bucket had a wrong address. After 170 s nothing was sealed, and the status exited 0, where the guide promises 1 after 140 s.
On another network the store went away and the status failed, but it passed again once the sequencers had restarted.

## Cause
The fix of [bug 233](bug-233-a-restarted-relay-counts-all-as-unsealed.md). A relay that has not heard from history assumes that all but what is beyond its retention is sealed, so as not to refuse transactions on a guess. The status used the same figure, and so passed on a guess.

## Fix
The status goes by history's word alone (`stalledSealing`). The rule for refusing transactions is as it was.

## Tests
`TestARelayThatHasNotHeardFromHistorySaysThatSealingTrails` fails without the fix.

## Cost
After a restart of the leader, the status fails until enough history nodes have answered, and its figure is then all of the log that the leader keeps.
