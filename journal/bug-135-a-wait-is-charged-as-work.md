# Bug 135: a wait for history was charged to the client as work

## How it showed

The check of the promises found it, in `lone-history` with seed 23. After paused history nodes had resumed, one client's logs, blocks and traces stood still for 9 to 14 s. No answer was wrong.
It came with the fix of [bug 65](bug-65-old-nonces.md).

## Cause

A gateway charged an old nonce, or the block of an old position, by its own clock. So the seconds that a request had waited for a paused node became the client's debt.

## Fix

History says how long it took to count a nonce, as relays do, and the gateway charges that, or a millisecond if that is more. The block of an old position costs that millisecond.
Nothing else in `gateway/chain` charges by the gateway's clock. A node that stalls in the middle of a request still reports that time, as for a search.

## Tests

`TestAClientPaysForHistorysWorkAndNotForItsSilence`, in `internal/gateway/chain`, fails without the fix.

## Cost

The millisecond is an estimate, and was not measured. On a distant bucket, finding an old position's block takes longer than it is charged. No format changed.

## Review

A tester who had not written the fix attacked it, by reading only, and found nothing beyond what is said above. History that reports no time, as an older release does, costs the millisecond.
History times the count by its own clock, so a wait for a slow bucket within it is charged too. That was not tried.
