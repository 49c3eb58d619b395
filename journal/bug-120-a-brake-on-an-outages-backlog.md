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

## What is left, and attempts that failed

A gateway that has not seen a long stall still takes a dear backlog for an overload. All that it sees is a group which gets through fewer entries than now come, and a flood looks the same until the group has reached the new ones.
Two fixes were built. Each passes the test that is expected to fail, with waits of 1.5 ms in place of 9 s, and every other test of the brakes that was run. But each brings [bug 68](bug-68-calls-that-need-no-witness.md) back, which delays everybody who uses that group, so both were left out.

| On the scripted network | The hosts' worst lag under a flood at three times their speed, through four gateways in turn | At four times, after a stall of 2 s |
|---|---|---|
| As it is | 7 s | 9 s |
| A standstill of half a second counts as an outage | 41 s | 34 s |
| A gateway that was idle spares whatever is in the log already | 33 s | 9 s |

Hosts could instead say where their last outage ended. That was not built. It needs a host to tell a pause or a hanging disk from being swamped, and would still leave the short stall, as in the last column.

## Review

What "Cost" says of an idle gateway and of a short stall is still open. On the scripted network, first transactions then wait for 9 s: `TestNoGatewayTakesADearBacklogForAnOverload` is marked as expected to fail.

Another tester ran the first case on real processes, with the cheap calls at the gateway that had seen the outage, and at one that had not. The longest waits were 46 and 56 ms, in one run each.
So the remainder did not show there, and those runs say little about the fix. By reading only: one failed question before a quiet time passes for an outage, which spares only what is in the log already.
A flood that outlasts an outage is unbraked for a time that grows with both its rate and the outage's length.

A second developer read "What is left", and has no better fix. To tell a backlog from a flood, a gateway needs what the entries that a group has yet to run will cost, and since when they have come. It knows that only of its own. Nothing more was built.
