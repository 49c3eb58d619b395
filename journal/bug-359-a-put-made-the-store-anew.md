# Bug 359: a write made history's folder anew

## How it showed
`TestReceiptsOutlastHistorysStore` failed once in CI. It had moved history's folder away, and could not move it back, because another folder had that name.
The developers of [the faster design](the-faster-design.md) found the cause by reading. The failed run left no trace.

## Cause
`Put` checked that the store was there, and a few system calls later made the object's directory with all its parents. If the store went away in between, that made the store's own folder again.
The object was not called stored, so nothing was lost. But an operator who mounts the store again would find something in its place.

## Fix
The draft is written first. A missing directory is made only afterwards, and only if the draft is still there.

## Test
`TestAPutDoesNotMakeAFolderAnewThatHasGoneAway` moves the store away at just that moment, and fails without the fix.

## Cost, and what is left
No cost. A window of two system calls is left, for the first object of each directory, since the file system's interface can't make a directory without its parents.
