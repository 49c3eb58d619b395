# Bug 264: history stayed not ready after the log was back

## How it showed
A tester cut the log and mended it. History said "no relay gives the log" for over 45 s more.

## Cause
Only a new segment cleared the failure of a writer, and a segment takes a minute to fill.

## Fix
That one failure now names the batch that was awaited, and ends as soon as a relay gives it. Other failures still last until a seal.

## Tests
`TestHistoryIsReadyOnceTheLogIsBackAndBeforeItsNextSeal` fails without the fix. It also checks that the node is not ready while the log stands still.

## Cost
One call to each relay in each round, while the failure lasts.

## Review
A tester paused all sequencers of a real network until history said that no relay gives the log. All three history nodes were ready 1.2 s after the sequencers went on. The test fails with the fix taken out. That other failures still last was only read.
