# Bug 176: while a group was down, two clients' long searches held up everybody's polls

## How it showed
A tester of clients' tools paused a group, and had two indexers search 120,000 transactions for a rare topic. A third client's polls of a filter without an address took 17 s (R6).

## Cause
The events of a group that is down are rebuilt from its entries' outcomes, in one of the gateway's eight turns. A search kept its turn for its whole range, and every poll without an address needs one.

## Fix
A turn lasts for one page of 64 entries (`rebuildSome`). Between turns, what a search has found counts against its client's memory, and if that has no room its page ends there.

## Tests
`TestLongSearchesOfAGroupThatIsDownHoldUpNoShortOne`, in `internal/gateway/chain`, whose long searches never end. In the tester's run the polls now take 0.2 s at most.

## Cost
Long searches now all advance together, in place of eight at a time. So if there are many, all may time out where the first would have ended. No format or message changed.

## Review
A tester paused a group, on real processes, and had three clients make 24 searches at once, each of 1,000 events of 2 KB. Every answer was the same as with the group up. The test fails without the fix.
By reading only: a page that ends for want of memory has always advanced, and goes on just after its last entry. The first tester's polls were not timed again.
