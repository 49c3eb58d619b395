# Bug 212: a gateway on a slow link holds up polls of filters at the others (still open)

## How it showed
The check of the promises found it, with `go run ./lab/promises -strict -parallel 1 -scenario narrow -seed 5`. One gateway's links were held to 30 kB/s for 10 s.
A poll at a healthy gateway took 5.18 s, over the bound of 5 s, and four more took 2 to 3 s. The rest took 10 to 220 ms. No answer was wrong.
But a gateway stores nothing, so nothing should wait for one (L1, O4). The bound was passed in one run: that depends on how the polls interleave.

## Cause
Two waits add up, in `internal/gateway/filters`. The test shows the first. The second is from the check's record and from reading the code.

1. `Find` waits up to 2 s for each keeper, though its own gateway may have a copy. A keeper that takes longer is suspected, and nobody waits for it. But any answer ends the suspicion, however late.
   So a silent keeper costs 2 s once, and a slow one again and again. `inquire` asks in the same way, up to twice each time.
2. A poll at the slow gateway held the filter's lease for 2.8 s. Other polls of that filter must wait for a lease that is finishing, for the reason in [bug 155](bug-155-a-filter-waits-for-a-silent-gateway.md).

## What was tried
To end a suspicion only on an answer that came within the 2 s. With those two lines the test below passes, but events can come twice, so they were left out.

A keeper may be the only node to have heard that a reply was written, and a suspected keeper's answer is not used. The trial had three gateways and a cursor at 10.
One keeper answered late once, and was quick again. A lease's holder, with a reply up to 20, was dead, and only that keeper had the news.
The next poll went on from 20 as the code is, and from 10 with the change, in three runs of three each. That would widen [bug 86](bug-86-a-reply-that-is-lost.md) to save a wait.

By reading, `Install`, `search` and the question to a lease's holder would also go without that gateway's word for longer.

Not tried: to let only `Find` go on without a slow keeper, once it has a copy. A poll could then start from an older cursor, so that needs its own proof that no event is repeated. It would leave the second wait.

## Tests
`TestASlowKeeperHoldsUpOnlyOnePoll`, in `internal/gateway/filters`, is expected to fail. It counts the polls that wait for a keeper whose every answer is late: three of three.

## Cost
None: only a test was added. The check of the promises does not excuse these waits.

## Review
