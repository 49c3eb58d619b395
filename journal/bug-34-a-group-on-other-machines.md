# Bug 34: a group that returned on other machines was never used again

## How it showed

All hosts of a group went down while a witness fetch was open, and the group came back with `weft node add` or at other addresses. That gateway parked the group's transactions until it was restarted.

## Cause

A question kept asking the members that it began with. The fetch has no deadline, and the group is suspected for as long as it is unanswered.
Every other long question had the same flaw: for outcomes, inputs and code, and those to relays and history.

## Fix

A question that is put to a group's hosts, the relays or the history nodes reads that list again at each round (`peers/list.go`). It is recognised in `peers.Go`, so no caller can forget it.
A question to members that the caller has picked stays with those, since `weft verify` and others need that very node's answer.

## Tests

`TestAnOpenQuestionReachesNodesThatAreListedLater` in `internal/platform/peers`, for each kind of list, with dead and hung nodes. The reproducer is in `lab/cases/pool`.

## Cost

A lookup in a map for each question, which was not measured. A list that is mixed from several groups is still fixed: it is asked only beside the lead's hosts, or with a deadline.

## Review

A tester who had not written the fix read how a question follows its list: with members that are gone but still open, with an empty list, and with two changes in a row. The pool's fetches pass the list as the network gave it out.
The reproducer was run again, and had changed only by its mark. Nothing was found.
