# Bug 11: history's scrub ended at the first read error

## How it showed
By reading, and then in a test. A segment on a bad sector was never replaced, and no later segment was ever scrubbed.

## Cause
Only a wrong checksum counted as damage. Any other error ended the pass, and the next pass began with the same segments.

## Fix
An object that fails to be read twice, while the store answers, is damaged, whatever the error. So is one that gives `EIO` to any reader. The pass goes on, and the node copies the segment from another.
A fault that passes is forgotten when the object is read again. Four more ways in which damage could stay were mended with it:

- A pass began at the oldest segment after each start, so a node that restarted more often than a pass ended never reached the rest. It now begins at a random object.
- A shared store was not scrubbed at all. Its writer now does that.
- A segment was mended only from one of the same name. If the other node has those blocks with other bounds, they are now copied and read back, and then the damaged one is deleted.
- One object that the source could not give ended the whole copy. Other gaps and damaged segments are now still tried.

## Tests
`TestAScrubGoesPastWhatItCannotReadAndThatIsMended`, `TestADamagedSegmentIsMendedFromSegmentsOfOtherBounds`.

## Cost
A shared store is read at up to 10 MB/s, with a rest of half the retention, or ten minutes, between passes. On S3 that is up to ten requests a second. Not measured.

## Review
A reviewer deleted segments, cut them short or to nothing, and changed bits at random places, in [twelve rounds](bug-08-pruning-after-the-store-is-lost.md#review) on real nodes. All became ready again by themselves, and no receipt changed.
