# Bug 56: an interrupted `weft node add` could not be run again

## How it showed
The command ended after it had saved the cluster file. The second run said "Added", and made no certificate.

## Cause
The other files were written only if the log's list of nodes was newer than the cluster file.

## Fix
Every request for a change writes them, also when the change is in effect already. Two other interruptions were mended with it. `remove` and `replace` failed with "no such node" once the log had the change, and now succeed for a name that has been retired.
And a certificate appears whole or not at all, since an empty one would never have been made again.

## Tests
`TestAnInterruptedNodeAddCanBeRunAgain`, `TestARemovalOrReplacementThatHasTakenEffectCanBeRunAgain`.

## Cost
None.

## Review
A reviewer repeated `weft node add` and `replace` after they had succeeded, and killed `replace` of a history node 32 times at random moments. Running it again always finished the job.
