# Bug 515: a filter that was polled in time was deleted

**Fixed.** A tester of clients found it.

## How it showed
A network had no history, and a retention of 30 s. A filter on a quiet contract was polled every 13 s, at three gateways in turn. The third poll said "filter not found", and its event was lost.

## Cause
An empty poll noted its progress only at its own gateway, which told the log at its next poll. Another gateway searched from the log's old cursor, which had been pruned.

## Fix
An empty poll saves its watermark if the log's is 10 s behind (`Registry.Pass`). `TestARareEmptyPollMovesTheCursorForAllGateways` fails without that.

## Cost
Such a poll makes one more record, and waits for it. No format or message changed.
