# Bug 455: an archive host at a gap in history served none of the state that it held

## How it showed
A tester of recoveries kept an archive host down while history was dropped, or in a network without history. Once it was back, reads of its old state timed out.

## Cause
Only the engine answered reads, and a host starts that only once it can follow the log.

## Fix
A stranded archive host answers reads and code from its store (`host/stranded.go`), unless its replicas dispute that. Beyond its end it says "pruned", if neither history, the log nor an archive host that is away may have the position.
`weft history drop` refuses while an archive host is away, so it strands none.

The host still does not get past the gap: an archive has no holes.

## Test
`TestAStrandedArchiveHostAnswersForWhatItHolds` fails without the fix. The tester's case passes.
