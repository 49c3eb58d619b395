# Bug 131: polls of one filter that overlapped had their connections closed

## How it showed
A tester of the fix of [bug 126](bug-126-a-lease-was-broken-after-its-write.md) polled each filter at three gateways at once, on real processes and with no fault, while other transactions ran between the events.
Ten replies of 2,758 broke off before their last byte. No event was lost or repeated.

## Cause
A lease counted as overtaken if the cursor had moved at all. But a poll that finds nothing moves it too, up to just before the next event.
That had been so since bug 84. It seldom showed, because a quick reply was not checked again until bug 126's fix.

## Fix
A lease knows its reply's first event, and holds until the cursor reaches that. A poll whose events have all been given by others gives its lease back before it answers.

## Tests
- `TestPollsThatOverlapCloseNoConnection`, on real processes, in `lab/cases/reads`. Without the fix it failed in four runs of four.
- `TestALeaseHoldsUntilTheCursorReachesItsFirstEvent`, in `internal/gateway/filters`.

The tester's case then had no error in 7,082 polls.

## Cost
None. No format or message changed.

## Review

A tester who had not written the fix attacked it, by reading only, and found nothing. A poll that finds nothing can't move the cursor to the lease's first event, since it would have found that.
A lease that was broken is not granted again while another is finishing, so a reply that has been written is never overlooked. A poll that is left with no event gives its lease back without moving the cursor.
