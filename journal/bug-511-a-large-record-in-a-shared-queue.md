# Bug 511: one large transaction stalls the log if each sequencer has one slow queue

**Narrowed, and open.** No answer was wrong, and nothing was lost.

## How it showed
A tester of the fix of [bug 493](bug-493-copies-fill-a-slow-link.md) used `tc` to limit all that goes into each of three sequencers, and sent six transactions of 120 kB in turn. At 37 kB/s there was mostly no receipt in minutes, and a new term every 2 s.

## Causes
1. While nobody led, the gateway sent the whole request to each sequencer in turn, every 5 ms.
2. Probably, and not traced on processes: in a shared queue, a former leader's record delays the next leader's messages whole. [Patience with slow links](bug-172-a-large-record-on-slow-links.md) begins only once bytes arrive, so each leader is deposed, and the next sends the record again.

## Fix of the first
A request of over 8 kB is sent again only to a sequencer that has just answered a small call as the leader. That costs such a request one round trip to a quorum after a change of leader.
`TestALargeRequestIsNotSentRoundDuringAnElection` fails without it. The figures before are the tester's, and the machine was busy in all runs.

| Rate | Before | After |
|---|---|---|
| 100 kB/s, two runs | 4 to 72 s for a receipt | 5 to 21 s |
| 37 kB/s, with the gateway's links not slowed | it sent 1.36 GB in 110 s | it sent about 8 MB, and still got no receipt |
| 37 kB/s | no receipt in 110 s | the same |

## An attempt at the second, which failed
[This patch](patches/stretched-elections.patch) doubles the time-outs of elections, up to 16 times, with each term after the third that passes amid slow messages. At 37 kB/s, three of four runs still had no receipt in 110 s, and the fourth had two. It was left out.
`TestTheLogGoesOnThoughEveryMessageQueuesForASecond` shows that delays of whole messages stop the log, and is expected to fail.
