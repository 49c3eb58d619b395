# Bug 80: a gateway or a lane said that it was ready while the log had stopped

## How it showed
A tester of the fix of [bug 6](bug-06-a-log-that-has-gone-back-is-continued.md) stopped the sequencers. The gateways could answer next to nothing, and said `ok` on `/readyz`.
So did one that was merely cut off from the sequencers, and a load balancer kept sending it clients.

## Cause
A gateway or lane became ready when it first heard a leader, and that claim never expired.

## Fix
Each asks the leader for the end of the log once a second (`ReadyWhileLed`). Once such a question has had no answer for 5 s, the node is not ready, until one has.

## Tests
`TestAGatewayAndALaneAreNotReadyWhileTheLogIsStopped`.

## Cost
One call a second from each gateway and lane. While the log is stopped a load balancer has no gateway left, so clients get its error and not Weft's.

## Review
With real processes, all sequencers were paused for 8 s. All three gateways said so, and one was ready again 50 ms after the pause. A stopped log gave the same. Nothing was found.
