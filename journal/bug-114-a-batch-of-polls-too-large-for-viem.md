# Bug 114: filters that were polled in one batch never moved again for viem

## How it showed
A tester of the fix of [bug 100](bug-100-a-poll-too-large-for-viem.md) had viem run two watchers with its `batch` option, on real processes. After 10,000 events between two polls, neither got an event again.

## Cause
Each poll kept within 9 MiB, but viem's 10 MiB bound the whole reply.

## Fix
The polls of one request share the 9 MiB. One that has room for no event gets -32005, and has not moved. The request's first event always has room, so some filter always moves.

## Tests
`TestNoBatchOfPollsGivesMoreThanTenMiB`, in `internal/gateway`. The tester's script passes.

`TestAFilterKeepsTheEventsThatItsReplyHasNoRoomFor` is unchanged, but now meets this bound before `replyBytes`. So `TestAFilterKeepsItsEventsIfOtherCallsFillTheReply` was added for that one. Each fails if a poll moves its filter at the bound that it meets.

## Cost
Filters that are polled together work off their backlogs no faster than one would. No format or message changed.

## Review
A tester who had not written the fix polled 40 filters in one batch, on real processes. Each had 10 MiB of events waiting, so that together they passed `replyBytes` too. Every batch but the last gave 9 MiB, and each event came once and in order.
If a poll moves its filter when the reply has no room, the new test fails and the old one no longer does. So both are needed, and together they are as strict as before.

Polls of block filters did not count towards the 9 MiB: that is [bug 154](bug-154-block-filters-in-a-batch-of-polls.md).
