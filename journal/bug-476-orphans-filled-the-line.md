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

## After the group's return
With that alone, the tester's network was still not well 45 s after the group had returned. The retries queue on the line for longer than a witness lasts, are turned down, and queue again.
Now only 256 KiB of the attempts that follow a stale one are on their way at once (`staleBytes`, in `txpool/direct.go`). The same case was then well after 17 s, in one run.
`TestABacklogThatOutlastsItsWitnessesOnANarrowLineDrains` fails without that. Other calls still wait behind the first round of retries, and a lane's attempts are not paced in this way.
