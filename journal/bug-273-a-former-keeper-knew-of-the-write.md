# Bug 273: a reply came twice after gateways were added

## How it showed
The reviewer of [bug 219](bug-219-a-silent-keeper-knew-of-the-write.md) suspected it from reading, and a developer showed it in a test. A gateway writes a poll's reply, tells the filter's keepers, and dies before the log has heard.
Gateways are added before the next poll, and become its keepers. That poll gives the same events again, though a running node knows of the write (E2).

## Cause
`inquire` asked the filter's present keepers, and the holder had told those of its own time.

## Fix
It asks every gateway, as `search` and `Remove` do for the same reason. A finishing lease is taken for unwritten only once each has answered, or its port refuses connections.

## Tests
`TestNoPollRepeatsAReplyThatOnlyAFormerKeeperKnowsOf`, in `internal/gateway/filters`, fails without the fix.

## Cost
Availability, in a network of more than three gateways. If one dies in the few milliseconds in which it writes a reply's last bytes, that one filter now waits for any gateway that is out of reach, and not only for a keeper:
see [bug 155](bug-155-a-filter-waits-for-a-silent-gateway.md). No format or message changed.

## Review
A tester had eight filters polled by two clients each, at random ones of four gateways. Those were killed eight times, half of them while a fifth gateway was frozen. In 11,395 polls each filter gave its 592 events once, and no running gateway refused a poll.
The kills were not aimed at a reply's last bytes, and no gateway was added, so only the test shows that moment. It fails without the fix, and passed five times.
