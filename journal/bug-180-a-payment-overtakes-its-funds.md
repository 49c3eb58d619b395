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

## The residue: an earlier nonce that is void

A tester of suspected bugs showed it in plain use. A faucet of 2M gas is heavy, so an ordinary race makes its attempt void. The next nonce, which paid the money on, was refused in 92 of 600 tries.
`checkFunds` took a nonce that had a position for one that had run.

[Bug 407](bug-407-refused-on-old-values.md) and [bug 426](bug-426-refused-before-the-earlier-nonce.md) have the same cause: a prediction decided a final refusal. So `checkFunds` is gone, and `confirmRefusal`, in `txpool/confirm.go`, decides every refusal for what a transaction would do.
It waits until the leader says that all the sender's earlier nonces are settled and not void. It then makes a dry run at the log's end, as `eth_call` does, and judges that. A request that joins the job meanwhile gets a dry run of its own.
To predict again on fresher witnesses was considered, and not built: those are of different positions, and a busy contract's are never all current.

`TestAPaymentWaitsForTheRetryOfTheVoidNonceThatFundsIt` fails without the fix.

Such a refusal takes one more round trip to the leader, and a dry run. It waits for as long as an earlier nonce does. After nine dry runs that each contradict the prediction or fail, the refusal says "try again".
`NoncesReply` has a new field, `Ended`, which the release before ignores. While a sequencer of that release leads, a nonce with a position still passes for one that has ended.
