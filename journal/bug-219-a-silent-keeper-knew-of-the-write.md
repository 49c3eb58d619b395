# Bug 219: a reply came twice, though a keeper had heard that it was written

## How it showed
A developer of the gateway found it while reviewing the argument of [bug 86](bug-86-a-reply-that-is-lost.md), and showed it in a test. A gateway writes a poll's reply, tells only one other keeper, and dies.
That keeper is paused, slow or cut off, and a third gateway gives the same events again. The promise allows that only if no other node had heard of the write.

## Cause
`inquire` ended a dead holder's lease with what the keepers had said, and took a keeper that did not answer for one that knew nothing.

## Fix
A finishing lease is taken for unwritten only once every other keeper has answered, or its port refuses connections. Until then polls of that filter fail with "try again".

## Tests
`TestNoPollRepeatsAReplyThatOnlyASilentKeeperKnowsOf`, in `internal/gateway/filters`, fails without the fix.

## Cost
Availability. If a gateway dies in the few milliseconds in which it writes a reply's last bytes, that one filter now also waits for a keeper that is out of reach, until it is back, dead or removed.
That widens [bug 155](bug-155-a-filter-waits-for-a-silent-gateway.md) to narrow bug 86. No format or message changed.

## Review
A tester killed a gateway while another was frozen, ten times among the faults of [bug 212's review](bug-212-a-slow-gateway-holds-up-polls.md#review), and no event came twice. Those kills were not aimed at a reply's last bytes, so only the test shows that moment. It fails without the fix.
Only read: the inquiry asks the filter's present keepers. If gateways are added just after the holder's death, a former keeper that heard of the write is not asked. That was real: [bug 273](bug-273-a-former-keeper-knew-of-the-write.md).
