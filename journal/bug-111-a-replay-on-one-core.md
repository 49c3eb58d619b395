# Bug 111: a host that was built from history got one core, and never caught up with a busy group

## How it showed

It is from the inventory of documented limits. An archive host, or a host that [neither a replica nor the log can help](bug-33-a-stranded-host-turns-to-history.md), has history run its group's entries again.
A group runs on many cores, so under a load of more than one such a host was never ready.

## Cause

History ran each page's entries one after another, though each record has all its inputs.

## Fix

It runs them on all its cores (`resultPage`, in `history/serve.go`). The node must still be faster than the group, as any replica that catches up must be.

## Tests

`TestAPageOfResultsIsComputedOnAllCoresAndHasNoHole`. On real processes and four cores, a wiped host took 62,000 entries, of which some burnt much gas, in 25.9 s before and 7.6 s after. That is one run each, with no load meanwhile.

Later an archive host was added to a group under `steady`, with the whole network and its load on four cores, once at each rate. At 3,000 tx/s, 35 s in, it was ready after 8 s.
At 5,000 tx/s, 45 s in, the cores were overloaded: it gained on the group all the while, and was ready after 59 s, as the load ended.

## Cost

While a host is built, history's writer and its answers share the cores with it.

## Review

A tester read `resultPage`: each record that is taken is finished, a failure fails the whole page, and a short page ends at its last result. No hole was found.
On real processes, only the rebuilding of an archive host in `TestADamagedArchiveHostIsKeptWhileHistoryHasAGap` was run, and its old values were right.
