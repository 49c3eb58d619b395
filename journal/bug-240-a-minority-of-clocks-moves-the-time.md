# Bug 240: a minority of wrong clocks put `block.timestamp` ahead once other sequencers were away

## How it showed
A tester of the core found it with real processes, under the check of the promises. Two of five sequencers had clocks two hours ahead, which did no harm. Two others were then down for 15 s.
The log's time jumped two hours ahead, and would have needed five days to return. That broke B3.

## Cause
The leader took the median of the clocks that it had heard in the last 10 s, and not of the voters. Two of the three that were left were wrong. A learner's clock counted too.

## Fix
The leader takes the latest time that a majority of *all* the voters has reached (`agreed`, in `sequencer/clock`). One that is not heard counts as behind, and learners do not count. If no majority is heard, the log's time runs on as it did.

**The invariant:** the log's time steps ahead only to a time that a majority of the voters' clocks show or have passed, within a second.

## Tests
`TestAMinorityOfClocksThatAreAheadChangesNothingWhileOthersAreAway` and `TestALearnersClockDoesNotCount` have fake clocks, and fail without the fix. The tester's case now keeps B3.

## Cost
While a bare majority is up, one clock that is *behind* is enough to hold the log's time back: it runs slow by one part in 64, and does not make up for an outage. It catches up at once when another sequencer returns, or that clock is set right.
With three sequencers that was already so. No format or message changed.

## Review
A tester who had not written it found nothing. Under the check of the promises, with real processes, the first case keeps B3. So do five sequencers of which the leader is two hours ahead, one is two hours behind, and two others are down for 15 s.
The first test fails if the majority is counted among the clocks that are heard. The older tests only had the voters passed in, and ask what they did.
Only read: a change of voters. Each stamp goes by one list of them, and a new voter that is not heard counts as behind, so the invariant holds for that list.
