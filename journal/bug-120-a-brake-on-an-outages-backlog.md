# Bug 120: the brake held up first transactions while a group worked off an outage

## How it showed

A group's only host was paused, while 3,000 dear first transactions of its accounts were ordered. It came back slow, and those had stopped coming. Another client sent 330 cheap first transactions a second
to a contract of another group. The third of them whose senders were in the returning group got through at ten a second: after 20 s, 1,800 waited, for up to 17 s.
None touched that group (P5). A tester of the fix of [bug 68](bug-68-calls-that-need-no-witness.md) found it on real processes.

## Cause

The brake takes a group to be catching up only if it passes positions half as fast again as the log makes them. In a dense or dear stretch it does not, whatever comes now.
No brake can help with what is already in the log, so the rate halved to its least and stayed there.

## Fix

A gateway notes where the log ends when a group moves again after three seconds without an answer or any work. That group gets no brake until it has reached that position (`backlogEnd`, in `gateway/txpool/brakes.go`).
A stall that begins while the group is falling behind does not count, or a swamped host's stalls would keep the brake off for good.

## Tests

In `gateway/txpool/brakes_test.go`: `TestAGroupThatWorksOffADearBacklogHoldsUpNoFirstTransaction`, where the longest wait is 9.5 s without the fix and 2 ms with it, and `TestAFloodIsHeldBackAgainAfterAnOutage`, which fails if every stall counts.
On real processes the longest wait is now 0.1 s.

## Cost

A flood that outlasts an outage is held back later: only once the group has worked off the outage. At twice the hosts' speed, with two stalls of 6 s, they caught up after 94 s.
A gateway that has given the group no work during the outage knows nothing of it, and takes the backlog for an overload. So does any after a shorter stall. No format changes.

## Review

What "Cost" says of an idle gateway and of a short stall is still open. On the scripted network, first transactions then wait for 9 s: `TestNoGatewayTakesADearBacklogForAnOverload` is marked as expected to fail.

Another tester ran the first case on real processes, with the cheap calls at the gateway that had seen the outage, and at one that had not. The longest waits were 46 and 56 ms, in one run each.
So the remainder did not show there, and those runs say little about the fix. By reading only: one failed question before a quiet time passes for an outage, which spares only what is in the log already.
A flood that outlasts an outage is unbraked for a time that grows with both its rate and the outage's length.
