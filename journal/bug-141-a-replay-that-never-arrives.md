# Bug 141: a page of a replay could take longer than its host waits, again and again

## How it showed
In [the check of the promises](review.md), a group replayed history for over 45 s on overloaded cores. Reading that code for the cause gave two ways in which a replay never ends, and a test with a fake clock showed each.
Whether that run met one of them is not known.

- One page has up to 8,192 records, and in a large network each lies in another part of the store. From a slow store or on starved cores, reading them takes over 10 s. The host gives up, and asks for the same page.
- With 120 hosts replaying at once, 589 of 620 pages were finished after their hosts had given them up.

## Cause
Only the running of a page's entries was bounded in time, and not the reading of them. And hosts waited for their turns for as long as they waited for the answer, so the one whose turn came had no time left.

## Fix
A page ends after 2 s of reading, once it has one record (`Share`, in `history/catalog/events.go`). A host that has had no turn after 3 s is told that the node is busy, and asks the next, or again (`inReplayTurn`, in `history/serve.go`).

A host with a damaged store gave history only 2 s for a first page, and otherwise took it not to be whole. It now gives it the usual 10 s.

## Tests
`TestEachPageOfAReplayArrivesInTimeFromASlowStore` and `TestEachOfManyHostsGetsItsPagesInTime` fail without the fix.

## Cost
None was measured. A page's first record is now read by itself.

## Review
On real processes a tester had six groups replay some 14,000 transactions at once, from a history node that was stopped for nine tenths of the time. All were ready within 20 s, with the right counts.
That is far short of a page that takes 10 s, or of 120 hosts. Those cases were only read: a page that ends early covers the positions up to just before the first record that it leaves out.
