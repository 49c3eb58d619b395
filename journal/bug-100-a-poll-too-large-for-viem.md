# Bug 100: a filter with a large backlog never moved again for viem

## How it showed
The tester of clients and connectors had 17,000 events come between two of viem's polls. It got no event ever again, in three runs of three.

## Cause
A poll gave up to 48 MiB, and viem hangs up on a reply of over 10 MiB. Since the fix of [bug 23](bug-23-filters-skip-events.md) the cursor then rightly stays, so the next poll was as large.
A proxy that had taken the whole reply would have made the filter skip it instead.

## Fix
A poll gives 9 MiB at most. One transaction can emit more, so a cursor now names an event, and not a position.

## Tests
`TestNoPollGivesMoreThanTenMiB`, in `internal/gateway`. Two tests were sized for the larger page, and check what they did before:

- `TestAFilterKeepsTheEventsThatItsReplyHasNoRoomFor` polls ten filters with four events of 1 MiB each, in place of four with ten.
- `TestAReplyThatWasOvertakenIsNeverFinished` has 50 events in place of 120, so that they are one reply.

## Cost
A backlog takes five times as many polls, and a poll covers all earlier receipts only if their events fit. At viem's usual 4 s between polls, a watcher falls behind beyond about 3,000 transfers a second. A cursor's number means something else than before.

## Review
A tester who had not written the fix had five pollers overlap at three gateways, while 343,476 events came in transactions of 1 to 30,000, so that most polls ended within one. Each event came once.
Polls in one batch could still pass 10 MiB together: [bug 114](bug-114-a-batch-of-polls-too-large-for-viem.md).

Both changed tests are as strict as before. The first fails if a poll without room moves its filter. The second fails in all four of its faults if the last bytes are written without a check.

A poll gives nothing from before its filter was installed, whatever `fromBlock` says. That was left: go-ethereum does the same, and `eth_getFilterLogs` obeys it. Clients that call both would get those events twice.
