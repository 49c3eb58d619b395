# Bug 520: a damaged archive host never copied its whole twin

**Fixed.** A tester of the operator's tools found it.

## How it showed
After a drop of history and a recovery, a group's two archives both began at a position above 0. One flipped bit then kept one of them down for good, and every further drop was refused.
The host also advised an empty disk "to have all of the past", which is false after a drop.

## Cause
A damaged archive took a copy only from one that began at position 0.

## Fix
It takes one that begins no later than its own, as it already did when catching up. The advice names its condition. This costs nothing.
A store that does not open at all can't say where its own past began: see [bug 524](bug-524-a-last-store-that-did-not-open.md).

## Test
`TestADamagedArchiveHostCopiesATwinThatBeginsAsLate` fails without the fix, on real processes.
