# Bug 474: `weft verify` could not say which of two replicas was wrong

**Fixed.** A tester of the operator's tools found it, by flipping a bit in a running node's memory.

## How it showed
A group's two hosts differed, and both stopped. The manual sends the operator to `weft verify`, which failed after 30 s, and listed no mismatch.

## Cause
A disputed host refused the operator's questions too. And verify expected every host to reach the log's end.

## Fix
A disputed host gives its stored outcomes, state and code to the operator, and still to nobody else. Verify compares each such host at the position where it has stopped, and ends the replay where nobody has an outcome.

## Test
`TestVerifySaysWhichOfTwoReplicasIsWrong` fails without the fix.

## Cost
One more pass over the replay's state for each stopped host.
