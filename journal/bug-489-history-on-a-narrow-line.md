# Bug 489: history and backups never got a page of the log that took over 3 s

## How it showed
The tester of [bug 479](bug-479-a-relay-on-a-narrow-line.md) found it by reading. In a test, a page of 400 KB never came over a line of 100 KB/s. A backup's copy of the unsealed log uses the same code.

## Cause
Each page had a fixed deadline.

## Fix
A page may take as long as bytes keep arriving, as a snapshot's chunk may (`Peer.WhileArriving`).

## Test and cost
`TestAPageOfTheLogMayTakeAsLongAsItsLineNeeds` fails without the fix. A relay that stops in the middle of a page is left after up to 6 s, and a slow one is not left for a quicker one.
