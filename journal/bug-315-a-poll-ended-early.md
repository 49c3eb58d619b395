# Bug 315: a poll was empty or short, though earlier receipts had events for it

## How it showed
A tester had 48,000 matching events before a filter's `fromBlock`, and one after it. Two polls were empty before the third gave it (E2).
After a transaction with more events than a reply holds, the second poll gave its rest, and not the next transaction's one event. Nothing was lost, but a client took itself to be up to date.

## Cause
The events were cut to a reply's room first. Only then were those dropped that had been given already, or lay before the range.

## Fix
Those that have been given are left out as they are gathered (`EventsFrom`). If some lie before the range and the room was used up, the poll passes them and reads again (`eventsAfterCursor`).
They are not simply left out too: a poll that had too many to read would then fail at the same place for ever. Now it fails with its progress kept.

A reply still ends before a later transaction whose events don't all fit. It is never empty then, and `docs/events.md` now says so.

## Test
`TestEventsThatAPollDoesNotGiveTakeNoneOfItsRoom`, in `internal/gateway`, has both cases on real processes. Both fail without the fix.

## Cost
A poll behind several replies' worth of events before its range may fail and have to be made again, where it was empty. No format or message changed.

## Review
A reviewer ran the tester's script again, which now passes, and found a third case. Two polls that overlapped read the same reply's worth of a longer backlog. One gave it, and the other was empty, though more events waited.
Such a poll now gives back its room and reads on from where the other ended (`nextEvents`). It moves the filter only past what has been written. That costs it another read.
`TestAPollThatAnotherHasOvertakenGoesOnToLaterEvents` failed three times of three without that.
With up to three polls at once at two gateways, transactions of up to 19,000 events and 72,000 events before the range, each event came exactly once, before that change and after it.
With four readers of one backlog while a gateway was killed or paused, or the leader killed, none was skipped or repeated either. A poll that is overtaken several times may fail with "response too large", and has then not moved the filter.
