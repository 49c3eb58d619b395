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

## Review
A tester who had not written it found nothing. With real processes, both of the first tester's cases now exit 1.
On a healthy network that was over 150 s old, with a retention of 30 days, the status passed every time once the nodes were ready: after each sequencer was restarted or wiped, after all were restarted, after the whole network was killed, and after a recovery.
With one of three history nodes dead or paused, restarted sequencers did not say that sealing trails. With all three dead they said so at once, which is the cost above, and the status passed as soon as history was back.
The test passed five times, and fails without the fix.
