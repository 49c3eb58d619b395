# Bug 180: a payment that overtook the nonce which funds it was refused

## How it showed

A tester of the core found it, without any fault. A new account's first nonce claims 100 wei, and its second pays them on. Sent at once to two gateways, the second was refused with "insufficient funds" nine times in ten, though nonces may arrive in any order.

## Cause

`checkFunds` waits for a sender's earlier nonces. But while a gateway knows nothing of a sender, its lowest nonce there passes for the next.

## Fix

It asks the log for the sender's nonce first, as is done before a job is parked or offered to the lane.

## Tests

`TestAPaymentWaitsForTheEarlierNonceThatFundsIt`, in `gateway/txpool`, fails without the fix. The tester's case on real processes was run again, and passes.

## Cost

One more round trip before such a refusal. A payment that has both a gap before it and no funds is refused for the gap, after 5 s.
An earlier nonce that has a position counts as having run. If that attempt turns out void, the payment may still be refused, for a balance that was true at the log's end.

## Review

A tester who had not written the fix ran the first case again, and nothing was refused. The test fails without the fix.
On real processes 16 clients then made new accounts that claimed 100 wei and paid it on in two parts, with the three nonces in any order at two gateways. Of 3,898 such accounts none was refused, whether or not the contract's keys were hot.
While sequencers, gateways and a group were paused in turn, one of 935 was, for its funds. That fits the void attempt under "Cost", but was not traced. A payment that has no funds is still refused.
