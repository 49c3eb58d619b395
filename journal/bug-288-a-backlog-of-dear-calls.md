# Bug 288: a backlog of dear calls on one key takes over 45 s

**Open.** It costs time, and no answer is wrong or missing.

## How it showed
A tester ran the scenario `overload` of `lab/promises` twice on a busy machine, and both runs broke L5. About 700 calls of 1.2 million gas on one key were left after the flood, and drained steadily at 9 or 10 a second.

## Cause
The backlog is bounded in bytes, and not in work. It is capacity, and no collapse as in [bug 72](bug-72-resends-feed-an-overload.md). On the scripted network, with runs of 24 ms, a call costs no more in a long backlog than in a short one:

| Calls | 50 | 250 | 700 | 2,500 |
|---|---|---|---|---|
| All had receipts in | 3.7 s | 18 s | 50 s | 160 s |

That is up to three times a run's own time. Each call was run about two and a half times at the gateway, where a client with slow runs has one core and rests after each.

## Why it stays
Calls on one key run one after the other. So even at one run each, 2,500 of these take a minute, and `waiting` has room for 120,000. A faster lane would only move the limit.
To keep 45 s for any backlog, a gateway would have to refuse by the work that waits, at a rate that it can only guess, since other gateways and clients share the key.
It would then refuse in an outage what P5 says is only delayed. No fix was built.

## Test
`TestABacklogOfDearCallsOnOneKeyEndsIn45Seconds`, in `gateway/txpool`, is expected to fail: 1,876 of 2,500 calls are unfinished after 45 s.
