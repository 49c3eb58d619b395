# Bug 68: nothing held back calls that need no witness

Partly fixed: see "What is left".

## How it showed

One client sent calls that only emit an event, at twice the hosts' speed for 30 s. The group was then 30 s behind, and another client's mint waited for as long.

## Cause

The only brake on a group that lags is that its witnesses expire. Such a call has only claims that are good for ever. So has one that neither reads, writes nor logs, though some group must run it.

## Fix

A gateway now has a run wait until each group that will repeat it has given a recent witness, of any key (`inspectParticipants`, in `gateway/txpool/prepare.go`).
It remembers each group's newest witness, so a busy gateway needs no further fetch. If the group is down, the call is parked like any other that touches it.

## What is left

An account's first transaction writes to that account's group, and P5 says that it does not wait for that group. A gateway can't tell a group that lags from one that is down.
So a flood of first transactions still adds to their senders' group's lag, bounded only by the client's quota of gas. `TestFirstTransactionsCannotLeaveTheirSendersGroupBehind` shows it, and is expected to fail.
To mend it, hosts could set "has sent" without repeating the run, if the entry writes nothing else of theirs. That was not tried.

The brake is also as late as ever: on the scripted network a group can fall about 6 s behind before it holds. A real host gives a witness of a quiet key as soon as it has
taken the entries in, and takes up to 50,000 or 64 MiB ahead of its work. So there the brake holds only then. That is from reading the host, and was not measured.

## Tests

In `gateway/txpool`: `TestCallsThatNeedNoWitnessWaitForHostsThatLag`, which fails without the fix, and the reviewers' `TestAuditKnownOneClientCannotLeaveHostsBehindWithoutBound`, where the lag is now 6 s, as in its control.

## Cost

Such a call may take one more round trip, about once a second for each group and gateway. It is now delayed while its contract's group is down, as P5 allows. Not measured on real processes. No format changes.

## Review

A reviewer tried to mend what is left, and failed. With first transactions waiting for their sender's group, the marked test passed, but six tests of P5 failed, such as `TestACrowdThatWaitsForAGroupHoldsUpNobodyElse`.
Nor can a gateway wait only for a group that lags: a host that has been behind for 2.5 s gives no witnesses at all, just as one that is down. So the fix must be the hosts', and needs a change
of protocol, since the sender's group is the only one that runs a first transaction which writes nothing else. That was not tried.
