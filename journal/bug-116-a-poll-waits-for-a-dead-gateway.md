# Bug 116: a poll waited for over 5 s after a gateway was killed in one

## How it showed
The check of the promises found it, in `events` and `growth` with seed 5. A gateway was killed while it held a filter's lease, and polls at the healthy ones waited for 5.0 to 6.3 s. It came with the fix of [bug 23](bug-23-filters-skip-events.md).

## Cause
Time alone ended a lease, and that time was 5 s.

## Fix
It shares the fix of [bug 126](bug-126-a-lease-was-broken-after-its-write.md), whose page has the cost. A lease whose reply has not been finished expires after 2 s. One that is finishing ends as soon as its holder is known to be dead.

## Tests
`TestALeaseEndsIfItsHolderIsKnownToBeDead`, in `internal/gateway/filters`. No test times the 2 s, apart from the check's bounds on polls.
