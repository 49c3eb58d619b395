# Bug 15: a late segment of the old log passed the recovery's fence

## How it showed

An S3 server stored one upload only after the recovery. The new history took its blocks for its own: a saved transaction had a null receipt, a lost one had a receipt, and sealing stopped.

## Cause

The fence was a wait of 5 s, and a segment did not say which log it was of.

## Fix

As for [bug 14](bug-14-an-index-of-lost-blocks.md): the segment names the old log and reaches beyond its end, so no catalog lists it, whenever it arrives. The wait remains only so that such a segment is usually kept. It now comes before any change, and nothing's safety depends on it.

## Tests

`TestALateSegmentOfTheOldLogIsNotTakenForTheNew`, on real processes, and `TestObjectsBeyondTheEndOfTheirLogDoNotCount`.

## Cost

As for bug 14.

## Review

A reviewer took one network through three recoveries in a row, under load and with moves under way: with a shared folder, with stores of their own, and with a bucket. The third began from a backup that had not seen the first two.
After each, every earlier receipt was the same (about 3,000 at the end), and `weft verify` passed. Nothing broke.
