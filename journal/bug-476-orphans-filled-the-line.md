# Bug 476: saved transactions that waited for a group were sent to their gateway again and again

## How it showed
A tester of slow links had 9 MB of saved calls wait for a paused group. The leader sent their gateway 37 MB a second, and on a line of 12 Mbit/s unrelated calls waited for 17 to 30 s.

## Cause
A gateway asks for orphans five times a second, and got every old void attempt in full, even those that it held already.

## Fix
The request names the attempts that the gateway is dealing with (`Pool.KnownOrphans`), and the leader leaves those out.

## Test
`TestAGatewayIsNotSentTheOrphansThatItHasAlready`, in `gateway/txpool`, fails if the leader ignores them.

## Cost
`OrphansRequest` has a new field, `Known`, of up to 32,768 positions. A leader of the release before ignores it.
