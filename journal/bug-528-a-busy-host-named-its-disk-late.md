# Bug 528: a busy host named a hanging disk late

## How it showed
`TestAHostBlamesItsDiskOnlyLongAfterAnInputHasCome` failed in a full run of CI, at a load average of about 200. Thirty seconds after its input had come, the host still said that it lacked one.

## Cause
A stuck host looks at itself every 10 ms, and counted each look as 10 ms, so that a pause of the process would not count. On busy cores a look takes several times as long, and so did the 10 s.

## Fix
The time since the input came now counts as it passes, but at most a second for each look. When a host first calls itself stuck has not changed.

## Test and cost
The test above, unchanged. With 25 ms added to each look, it fails without the fix and passes with it. The fix costs nothing.
