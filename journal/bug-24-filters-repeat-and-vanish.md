# Bug 24: filters repeated events, and were "not found", while their keepers ran

## How it showed
Two gateways that could not reach each other each gave every event. A gateway that restarted meanwhile said "filter not found", on which viem makes a new filter and misses events.

## Cause
Any one keeper could move a cursor, and one keeper's "I don't have it" outweighed any number of silent ones.

## Fix
- The log decides on the cursor, as [bug 23](bug-23-filters-skip-events.md) describes. So gateways need not reach each other to agree. A majority of the keepers would have done that too,
  but a network of two gateways could then not be polled while one restarts.
- "Not found" is said only if the log has no cursor for the filter, or every gateway on the newest list has answered that it has no copy. Every gateway is asked, since keepers change
  when gateways are added. If one is silent, the poll is told to try again.
- An uninstalled filter stays so, although a keeper has missed that.
- A gateway that starts goes on asking a silent gateway for its copies, until it has them.

## Tests
`TestGatewaysThatAreApartAgreeOnTheCursor` and `TestAFilterIsGoneOnlyIfNobodyCanHaveIt`, in `internal/gateway/filters`. The two tests of filters in each of `lab/cases/reads`
and `lab/cases/pool` first showed the bug.

## Cost
That of bug 23. Besides, a filter whose every copy is lost says "try again", and not "not found", for as long as any gateway on the list is down. Uninstalling needs the sequencers.

## Review
A tester who had not written the fix read every way to "not found": a suspected keeper counts as silent, the list of gateways is brought up to date first, and a cursor is swept only long after its filter may be.
No wrong one was found. Events could still come twice when a reply was slow: see [bug 84](bug-84-a-slow-reply-repeats-events.md). The tests that first showed the bug lost only their marks.
