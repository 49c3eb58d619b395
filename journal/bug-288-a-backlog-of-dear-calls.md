# Bug 288: a backlog of dear calls on one key takes over 45 s

**Fixed for a flood of dear calls. [Some backlogs](#what-is-left) can still take longer.** It costs time, and no answer is wrong or missing.

## How it showed
A tester ran the scenario `overload` of `lab/promises` twice on a busy machine, and both runs broke L5. About 700 calls of 1.2 million gas on one key were left after the flood, and drained steadily at 9 or 10 a second.

## Cause
The backlog is bounded in bytes, and not in work. It is capacity, and no collapse as in [bug 72](bug-72-resends-feed-an-overload.md). On the scripted network, with runs of 24 ms, a call costs no more in a long backlog than in a short one:

| Calls | 50 | 250 | 700 | 2,500 |
|---|---|---|---|---|
| All had receipts in | 3.7 s | 18 s | 50 s | 160 s |

That is up to three times a run's own time. Each call was run about two and a half times at the gateway, where a client with slow runs has one core and rests after each.

On real processes few attempts are void: 145 in a whole run of 30,000 transactions. The lane pauses after each slow run, for the sake of light calls, so it gives the flood half of its time at most.
A faster lane would only move the limit: at one run each, 2,500 of these take a minute, and `waiting` has room for 120,000.

## Fix
A gateway can't know beforehand how fast a backlog will drain, since other gateways and clients share the key. So it measures that, in `gateway/txpool/pace.go`.
Once a second it counts a client's dear transactions that have ended after waiting for over a second. After three such seconds it keeps as many as would end in 20 s at that pace, and refuses the rest with "try again later".

- Refusals go through `refuse`, and only for a transaction that neither the log nor a lane may have.
- The furthest nonces go first, and then the newest. No nonce is refused before one that stays.
- A second in which none has ended does not count, so a stall is not taken for an overload.
- A transaction that has waited for a group is never refused for this. Nor is one that was late while others of its client did, since it may not have run yet. While the client has any that wait in an outage, none of its transactions is.

A first version kept no least number. It refused some of a burst of 60 calls of 150 ms, which two older tests demand to run. So 64 are always kept.

These are the seconds from the end of each flood of `overload` until its backlog had gone, with the client's resends. Each row is one run, on a machine that others used too.

| Cores | Seed | Before | After |
|---|---|---|---|
| 4 | 5 | 32 and 34 | 28 and 25 |
| 4 | 83 | 25 and 30 | 25 and 30 |
| 2 | 5 | Over 45 in the first flood. L4 and L5 broke | 42 and 36. All promises were kept |

That is more than 20 s, since refused calls come again for some seconds, and what the lane has already can't be refused when the pace falls. On two cores the margin is thin.

## Cost
A client's burst of over 64 dear calls that would take 20 to 45 s used to run whole. Now a part of it has to be sent again. While dear calls are late, the pool looks at all its transactions once a second.

## What is left
These can still take over 45 s:
- What has waited for a group, which P5 forbids to refuse, or for a nonce at another gateway, which looks the same.
- 64 calls for each client and gateway, and those that the lane has already, if each takes long enough.
- Calls of under 3 ms, which are bounded only in bytes.
- One sender's chain of over 1,024 dear nonces. Some far ones reach the lane ahead of their turn and can't be taken back, so those before them stay too.

## Tests
They are in `gateway/txpool/dear_backlog_test.go`. `TestABacklogOfDearCallsOnOneKeyEndsIn45Seconds` and three others fail without the fix, and two show that a stall and an outage only delay.
`TestAVeryLongDearChainEndsIn45Seconds` shows the last case above, and is expected to fail.

## Review
A reviewer tried three things on real processes, once each, with two gateways. Each hash's receipt was looked up afterwards, and the contract counted its calls.

| Load | Fault | Ran | Refused |
|---|---|---|---|
| 5,500 dear calls on one key, in four bursts | The leader was paused three times for 1.5 s | 5,022, as the counter says | 478, none with a receipt |
| 1,600 at once | Their group was paused for 6 s | All | None |
| 10 a second for 20 s | None | All | None |

On the scripted network, 8 calls a second were never refused: with one gateway or three, a key that was hot or not, and the group or the log away for 3 or 40 s.
Of 32 kinds of burst in an outage, two were refused in part, which is [bug 318](bug-318-a-burst-in-an-outage-was-refused.md). The tests passed once with the race detector, and the first fails without the fix.
All of a client's late calls count as dear while its runs take over 3 ms on average, even the cheap ones.

## A fix that was taken back
We let a client keep only as many expensive calls as its measured runs fit into 15 s, and the scripted test passed. But on slow cores that refused part of a burst of 45 calls, all of which `TestABurstOfLongRunsThatReadTheBlockEnds` expects to run. It failed in two of five runs on a busy machine.
The two tests ask for opposite things of nearly the same load. A long wait for a few dozen calls is what clients have had so far, so that stays.
