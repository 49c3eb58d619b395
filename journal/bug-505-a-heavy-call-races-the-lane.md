# Bug 505: a heavy call of a busy contract races the lane

**It is open.** It costs attempts, and breaks no promise.

## How it showed
A developer restored [a check that was loosened](loosened-checks.md) when lanes came: a burst of 200 mints, of which every eleventh is heavy, has no void attempt. It had one, at one of six speeds.

## Cause
A heavy call would hold up the lane, so its gateway predicts and submits it. The lane does not know of that attempt, and whichever of the two comes second in the log has claimed the wrong slot.

## Fix
None was tried. The lane could run every heavy call, or hold for it, but then all light calls would wait for it.

## Test
`TestHeavyCallsAmongLightOnesAreNotVoid`, in `gateway/txpool`, is expected to fail. It sends a steady stream after the burst, so that the race is certain.
