# Bug 637: the stream could not get past a batch that deploys contracts and calls them

**Fixed.** A model that tested the clients' interfaces found it on real processes.

## How it showed
One sender deployed 80 contracts, and called each with its next nonce. Twelve seconds later one of two groups was killed, and a reader resumed before that batch. It got 30 s of silence and a closed connection, at every try, though history had all that was needed.
With 250 contracts and round trips of 20 ms, it took no fault at all.

## Cause
A settlement has no inputs if one of them is new code. The stream fetched those entry by entry, group by group, and then each code during its run. With a group down, each waited a second before history was asked.
A page had 15 s, and one that failed kept nothing, so each try repeated the one before.

## Fix
- **A page keeps what it has finished,** and the next begins there. So any work that is merely slow ends.
- Inputs and code are fetched for 32 entries at a time, before the runs, and no longer while a run holds a core. That has a third of the page's time, so that what has come can still be run.
- History is asked beside the hosts after 100 ms, and seals early if it lacks the position.

History's `Stretch` has all inputs in one reply. It was not used, since a stretch that is sealed only in part would still need the other way.

The first version failed its own test. Readers share pages, and one in the middle of a page kept joining those of a slower reader, which all ended before its position. So a retry now takes only a page that begins at its own position, or is finished.

## Tests
`TestAStreamPassesCallsOfNewContractsWhileTheirGroupIsDown`, in `internal/ops/roles`, and `TestAPageThatRunsOutOfTimeKeepsWhatItHasFinished`, in `internal/gateway/stream`. Both failed before.
