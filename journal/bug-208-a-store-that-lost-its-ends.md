# Bug 208: a store that had lost its ends counted the lost log's segments

## How it showed
A tester of the fix of [bug 178](bug-178-a-refilled-store-had-no-ends.md) suspected it, and another showed it on separate processes. After a recovery, the only history node's store lost its object in `ends`, and the old log's store was merged in.
Of 235 receipts, 20 changed or became null, while the node was ready. With the object in place, none did.

## Cause
That object was the store's only record of where the old log had ended, and a log that `ends` did not name counted in full.

## Fix
The logs of one past follow each other, and the store's label says which is the last. So any other log that `ends` does not name is taken to end before the first segment, of the label's log or a named one, that reaches its beginning
(`Implied`, in `history/catalog/ends.go`). Each full listing works that out again, and nothing is written or deleted. A listing of what is new becomes a full one when it meets another log.

That takes a segment which contradicts the lost ones. The cases without one are open, as [bug 209](bug-209-another-recoverys-segments.md).

## Tests
`TestALostLogDoesNotCountThoughTheStoreHasLostItsEnd` fails without the fix. In the tester's case all 235 receipts are now right.

## Cost
In a network that has been recovered, each full listing reads two more small directories.

## Review
