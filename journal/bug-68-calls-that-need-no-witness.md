# Bug 68: nothing held back calls that need no witness

## How it showed

One client sent calls that only emit an event, at twice the hosts' speed for 30 s. The group was then 30 s behind, and another client's mint waited for as long.

## Cause

The only brake on a group that lags is that its witnesses expire. Such a call has only claims that are good for ever. So has one that neither reads, writes nor logs, though some group must run it.

## Fix

A gateway now has a run wait until each group that will repeat it has given a recent witness, of any key (`inspectParticipants`, in `gateway/txpool/prepare.go`).
It remembers each group's newest witness, so a busy gateway needs no further fetch. If the group is down, the call is parked like any other that touches it.

That left two holes. An account's first transaction writes to that account's group, and P5 says that it does not wait for that group, which a gateway could not tell from one that is down.
And a real host gives a witness of a quiet key as soon as it has taken the entries in, up to 50,000 or 64 MiB ahead of its work. On real processes, with a host that ran for a tenth of the time,
a gateway gave 10,654 receipts while the host ran 947 of those entries.

So lag is now measured, and not inferred from witnesses (`gateway/txpool/brakes.go`):

- **Hosts say how far they have got,** also while they are behind the log (`protocol.Progress`). That is the position before the first entry that waits for a core, so
  one that waits for an input is no lag. A gateway asks each group that it gives work twice a second, and goes by the best replica.
- **A group that is over 1.2 s behind, and moves, but does not gain on the log, gets a brake:** a rate for the jobs that it would have to run. That grows by a quarter with each answer that shows a gain,
  and halves with each that shows the group neither gaining nor keeping up. The least is 10 a second, and one for heavy jobs, which have their own brake. Clients share it by fair queueing,
  and half is kept for those with nothing in the queue.
- **P5 holds.** A group that is catching up gains, and so gets no brake. One that stands still is down: after a second the rate doubles every 0.2 s, and after three the brake is off.

## Tests

In `gateway/txpool`: `TestCallsThatNeedNoWitnessWaitForHostsThatLag`, which fails without the fix, and the reviewers' `TestOneClientCannotLeaveHostsBehindWithoutBound`, where the lag is now 6 s, as in its control.

For the brake, `TestFirstTransactionsCannotLeaveTheirSendersGroupBehind`, which was expected to fail, now has a lag of 0.5 s and not 16 s. In `TestAFloodOnQuietKeysIsHeldToTheHostsPace` the scripted hosts give witnesses as real ones do,
and one or three gateways send three times what they can run. The lag reaches 4.5 s once, and then stays under 1.3 s, with the hosts busy for 95% of the time; without the brake it is 52 s after 25 s.
Two more tests in `brakes_test.go` are of P5. On real processes: `TestFirstTransactionsDoNotLeaveARealHostBehind`, in `lab/cases/pool`, which fails without the fix.

## Cost

Such a call may take one more round trip, about once a second for each group and gateway. It is now delayed while its contract's group is down, as P5 allows. Not measured on real processes.

The brake adds a method, and two small questions a second from each gateway to each group in use. While it is on, a transaction that has to wait is run once more, and beyond the gateway's room it is refused
with "group N is overloaded: try again later". That now goes for a first transaction too, whose sender is in that group. It comes on about 2 s after a flood begins, so the first lag is that long times the overload.
A flood of first transactions while their group is down still gives that group a longer backlog, as P5 demands.

## Attempts that failed

A brake that came off after a second without an answer never held on real processes: a swamped host has 64 runs on its cores, and takes 0.1 s of its own time to answer anything.
A rate that grew for as long as the group was within 0.3 s of the log overshot to eight times the hosts' speed.

## Review

A reviewer tried to mend what is left, and failed. With first transactions waiting for their sender's group, the marked test passed, but six tests of P5 failed, such as `TestACrowdThatWaitsForAGroupHoldsUpNobodyElse`.
Nor can a gateway wait only for a group that lags: a host that has been behind for 2.5 s gives no witnesses at all, just as one that is down. So the fix needed a change of protocol.
The brake is that change. The tester of the first fix wrote it.

Another tester sent 330 first transactions a second to real processes, a third of them from accounts of a group with one host. That host was paused for 8 s, killed for 8 s, or run for only a moment in every 0.7 s.
No brake came on, and none waited for over 60 ms. But a host that came back slow to a dear backlog got one, and they waited for 17 s: that is [bug 120](bug-120-a-brake-on-an-outages-backlog.md).
Floods in pulses, and replicas at different positions, were not tried. The test that lost its mark is otherwise unchanged.
