# Bug 195: resends kept a void orphan from running while history was down

## How it showed

The tester of the fix of [bug 152](bug-152-a-void-that-was-pruned.md) found it on real processes. The case is the same, with history down, but the clients do as they are told and keep sending the same bytes.
Half a minute after the group's return, 10 of 16 saved transactions had not run with one gateway, and 5 of 16 with two. No answer was wrong.

## Cause

The resend's job learned that its nonce was taken, and looked for its original, which only history had. That failed after 5 s, and the next resend began it again.
Adoption passes over a transaction that has a job, so the gateway never acted on the sequencers' word that the attempt was void.

## Fix

`adoptVoid` also takes a job that is `checking` and has not heard of that attempt. Its search is dropped, and it is tried again as an adopted one is. Such a job has nothing with the lane or the sequencers, and if the list is out of date, they turn its attempt down.

## Tests

`TestAResendDoesNotKeepAVoidOrphanWaitingForHistory`, in `gateway/txpool`, fails without the fix. The tester's case was run again with one gateway and with two, and all had run within about a second of the group's return.

## Cost

None is known.

## Review

The tester who found it wrote this fix. A second tester ran the case again on real processes, with two gateways and history down: all 16 voids ran once, within about a second of the group's return, and so did their next nonces. The unit test fails without the fix.
Only read: the other waits that count as `checking`, for a refusal's confirmation and for code to be sent. Their late answers are dropped, and a job that is known to be saved is never refused.
