# Bug 136: one flipped bit among its keys cost a last store

## How it showed
A tester of the fix of [bug 124](bug-124-a-store-given-up-for-read-errors.md) ran the case `UnnoticedRot` of `TestADamagedArchiveHostIsKeptWhileHistoryHasAGap` on a busy machine, and it failed six times in thirteen.
The test flips a bit in the archive host's largest file. In the five failures whose files were kept, that was a table, and not a file of code. The host moved its store to `state.aside` as it started, and history could not build another.

## Cause
A store reads its keys when it opens, to fill a filter that only makes reads quicker. One damaged block among them kept it from opening, and a store that did not open was given up unasked, unless the error was `EIO`.

## Fix
If nothing can replace a store that does not open, the host opens it again without that filter and without compactions, and it serves what it can (`useStore`, in `host/disk.go`). Any store with known damage does without the filter. Only one that still does not open is set aside.

## Tests
`TestTheLastStoreOutlivesDamageAmongItsKeys` fails without the fix. Three of the networks that had failed were started again with their damaged stores, and each host kept its store.

The test that showed it now flips its bit in the largest file of code, as it meant to. In a table the bit may hit the very counter that the test reads, which no host could then give.

## Cost
Such a store grows, and reads more and more slowly, until it is replaced or its host restarts. A store that does not open may wait for one reading of history before it is set aside.

## Attempts that failed
Leaving out only the filter was not enough: in one run of the test a compaction was due, and met the damage while the store opened.

## Review
One doubt is from reading: a last store whose damage is met by a compaction only after it has opened is opened again each second, with compactions, and may get little done. It was real, and is [bug 143](bug-143-a-compaction-meets-a-last-stores-damage.md).

A tester who had not written the fix read the change, ran nothing, and found nothing more. The changed test demands all that it did, but of a narrower fault: its bit never lies in a table now.
That case is left to `TestTheLastStoreOutlivesDamageAmongItsKeys`, which has no real processes, no archive host and no gap in history.

A developer then ran the case `GapInTheMiddle` four times with the bit in the largest table, on real processes. Each time the archive host kept its store, and said that it served what it could. Its old values were not read.
