# Bug 212: a gateway on a slow link holds up polls of filters at the others (partly open)

## How it showed
The check of the promises found it, with `go run ./lab/promises -strict -parallel 1 -scenario narrow -seed 5`. One gateway's links were held to 30 kB/s for 10 s.
A poll at a healthy gateway took 5.18 s, over the bound of 5 s, and four more took 2 to 3 s. The rest took 10 to 220 ms. No answer was wrong.
But a gateway stores nothing, so nothing should wait for one (L1, O4). The bound was passed in one run: that depends on how the polls interleave.

## Cause
Three waits added up, in `internal/gateway/filters`.

1. `Find` waited up to 2 s for each keeper, though it had a copy already. A keeper that takes longer is suspected, and nobody waits for it. But any answer ends the suspicion, however late.
   So a silent keeper cost 2 s once, and a slow one again and again.
2. `inquire` waited up to 2 s for a lease's holder, and as long for the keepers, though the log might have heard the holder meanwhile.
3. A poll at the slow gateway held the filter's lease for 2.8 s. **This is what is left.**

## Fix
A keeper can know of a written reply that the log does not only while the log has that reply's lease as finishing. For a lease is finishing before the write, and what ends it carries the news.
At any other time a keeper's cursor is further than the log's only across stretches without events, so the log's repeats nothing.

So once `Find` has a copy, it waits only 50 ms for more. If a lease is finishing it waits as before, unless a copy has passed that lease or the log has ended it.
Answers that come later still give a copy to a keeper that lacks one, and a cursor to the poll's own gateway. `inquire` likewise stops as soon as the log has ended the lease. Who is suspected has not changed.

## What is left
A poll waits for a slow gateway that is answering a poll of the same filter, until that one's word has crossed its links. Once its lease is finishing nothing else can do, for the reason in [bug 155](bug-155-a-filter-waits-for-a-silent-gateway.md).
Before that the lease could be broken sooner. But then two polls that overlap could take it from each other for ever, wherever the log is distant.

Installing a filter still waits up to 2 s for a slow keeper, since its client should not get it before its copies are made. So does uninstalling one, so that its room is free afterwards.

## An attempt that failed
To end a suspicion only on an answer that came within the 2 s. That removes the first wait, but events can come twice.
A keeper may be the only node to have heard that a reply was written, and a suspected keeper's answer is not used. With such a keeper and a dead holder, the next poll repeated the reply in three runs of three.
That could happen without the change too: [bug 219](bug-219-a-silent-keeper-knew-of-the-write.md).

## Tests
In `internal/gateway/filters`, `TestASlowKeeperHoldsUpOnlyOnePoll`, `TestAPollGoesOnOnceTheLogHasHeardASlowHolder` and `TestAnswersThatComeAfterTheirPollStillCount` fail without the fix.
`TestAPollDoesNotWaitForASlowGatewaysPollOfItsFilter` is expected to fail. The run that first showed the bug, made once more, had no wait over 2.02 s.

## Cost
A poll that waits beside a finishing lease reads the log's cursor every 50 ms. One that went on without a keeper may search a stretch without events again.
A keeper that lacks a copy and is over 50 ms away gets it just after a poll, and not before its reply. No format or message changed.

## Review
A tester ran five minutes of polls of 16 filters at five gateways, over HTTP and WebSockets, with a time-out of 10 s, and with half of the filters polled by two callers at once.
Meanwhile came 48 faults: gateways frozen, killed, cut off or on a lossy link, one killed while another was frozen, and leaders killed or paused. In 28,298 polls of 2,368 events none was skipped or repeated, and no filter was "not found".
That checked answers and not waits, and the `narrow` scenario was not run again. The argument that one copy is enough unless a lease is finishing was read, and no hole was found. With the early end of the wait taken out, `TestASlowKeeperHoldsUpOnlyOnePoll` fails.

## Installing and uninstalling no longer wait
Queries are now [in the log](bug-329-a-restart-loses-filters.md), and there are no keepers. To install, find or uninstall a filter asks no other gateway (`TestAFilterNeedsNoGatewayThatHasSeenIt`).
What is left is a poll that meets a slow gateway's finishing lease on the same filter. That is [bug 155](bug-155-a-filter-waits-for-a-silent-gateway.md)'s wait, with a holder that is slow and not silent.
