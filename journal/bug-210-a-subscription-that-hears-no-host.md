# Bug 210: a subscription stayed open and silent at a gateway that heard no host

## How it showed

A tester of the fix of [bug 199](bug-199-a-cut-off-gateways-subscriptions.md) found it with real processes. One of two gateways was cut off from every host, but not from the sequencers, and the other saved an event.
70 s later the first one's subscriber had neither the event nor a closed connection, one of which is promised (E5). Its `/readyz` passed.
The event did come if the gateway heard another group, which recomputed it.

## Cause

The fix of bug 199 asked only for the end of the log. But the followers also wait for a group's events, for the groups' last entries and for a block's header, and did so for ever.

## Fix

Each of the three loops that wait for other nodes has a watchdog (`Hub.watchdog`), which goes by the loop's own progress. That replaces bug 199's separate questions.
If the fetch of a group's events gets nowhere for 30 s, the subscriptions that wait for it are ended, and the close frame says why. Those that watch other groups, or began after the missing events, go on.

A group that is down must not stop subscriptions, and does not: the log alone gives every entry's outcome, so any other group recomputes it. A transaction that needs that group's state waits outside the log, or as a void attempt.
Each entry that is rebuilt counts as progress, so a long page does not end anything.

## Tests

`TestASubscriptionAtAGatewayThatHearsNoHostDoesNotStaySilent`, on real processes. On a fake clock, `TestEventsThatNoHostGivesEndOnlyTheSubscriptionsThatWaitForThem` and
`TestSubscriptionsEndIfTheLogNamesItsEndAndNothingElse`. All three fail without the fix. `TestEachRebuiltEntryCountsAsProgress` is in `internal/gateway/chain`.

## Cost

Availability. A gateway can't tell its own cut from hosts that have all stopped. So if every host of the network is away for over 30 s, and there are events to fetch, the subscriptions that wait for those are closed,
where they used to go on afterwards. That includes a network whose only group is down. No format or message changed.

## Review
A tester had subscribers at five gateways, on real processes. For 45 s one gateway was cut off from all hosts, one only heard none, and one was cut off from one group. The first two closed their subscriptions, and said why. The third went on, as did all through a group's restart and a cut of 20 s.
No subscription had a gap or a repeat, there or among the faults of [bug 212's review](bug-212-a-slow-gateway-holds-up-polls.md#review). The test of the fetch's watchdog fails without it. A long overload was not tried.
