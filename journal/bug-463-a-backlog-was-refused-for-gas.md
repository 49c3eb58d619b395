# Bug 463: a pause got a team refused for a quota that it never reached

## How it showed
A tester of teams sent a steady 47% of a quota of gas, and paused the contract's group for 10 s. About 110 of 400 transactions were then refused as over the quota.

## Cause
What waits for a group is admitted when the group returns, all at once. The quota saves up only 2 s of the gas that went unused.

## Fix
Once a transaction comes to the quota after being held up for longer than that, its client's transactions wait for gas, for ten times the delay (`catchUpTimes`, in `txpool/bill.go`). They get no more gas than before.

## Test
`TestABacklogWaitsForTheQuotaOfGasThatWentUnused`, in `gateway/txpool`, fails without the fix.

## Cost
For that time, a client that really is over its quota waits too, as far as there is room.

## Three delays that the fix missed
A tester of the fix still got a team at 45% of its quota refused after a pause of 10 s, at one gateway.

| How it showed, of 400 | Cause | Mend |
|---|---|---|
| One sender had a nonce refused, and about 39 behind it | Its first nonce was held up after its admission, and waiting for an earlier nonce counts as no delay | A delay is also noted when a job passes its nonce on, and when it ends |
| 106 were refused after the gateway itself was paused | Time in a socket did not count | A request says how long it may have lain unread in a pause |
| One of many senders' was refused | Probably this, though it was not traced: a client is forgotten with its last job, but its debt stays | It still waits for gas for 2 s after its last job |

`TestOtherPausesGetNoSteadyClientRefusedForGas` and `TestAClientStillWaitsForGasWhenItsBacklogHasEnded` fail without the mends.
Remembering a client for all ten times the delay was tried first. The first test caught it: a burst long after the backlog was not refused.
The cost above now also follows any transaction that took over 2 s to end, and any that came within a second of a gateway's pause.

## A backlog at another gateway
A backlog kept the team's bucket full, so a gateway that had none of it refused the team. Now a client that is catching up waits as soon as it owes a quarter of the burst (`HasSpareGas`).
The backlog still gets the whole rate that new transactions leave, and ends at most 1.5 s later. `TestABacklogAtOneGatewayGetsNothingRefusedAtAnother` lost only its mark.
Gateways hear of each other's gas twice a second. So by arithmetic, backlogs at four gateways or more can still fill the bucket for a moment.

## A backlog of many wallets
A tester had 500 wallets call a sponsored contract at 46% of its quota, and paused the group for 10 s. About 55 were refused, and so was the team's own back end. Each wallet is a client of its own, but all draw on one bucket.
Backlogs together now get only half of it. While one waits at a gateway, the payer's other clients there wait for gas too, in place of being refused. `TestTheBacklogOfAPayersOtherClientsGetsNoWalletRefused` fails without that.

## A regression: a short pause froze a wallet
A tester of that fix had a back end keep its sponsor's bucket full. A wallet that had met a pause of 6 s then got no gas for a minute, even for new transactions.
New ones no longer wait for spare gas, and ten of a payer's backlog ask the quota each second in any case. `TestAClientThatIsCatchingUpGetsGasWhileOthersKeepTheBucketFull` fails without that.
So, by reading, a backlog can still fill the bucket for other gateways if each of its transactions takes about a tenth of a second's quota, or if it lay in a paused gateway's sockets.

## Three more ways to fill the bucket
A tester saw a sponsored wallet's call take 4.1 s after a group's pause. On the scripted network that, and both cases above, repeat in every run. The tester's own case was not run again.

| How it showed | Cause | Mend |
|---|---|---|
| A call that came just after the return waited for 4.8 s, and now for 3 ms | The backlog's last 2 s counted as new, and took the address's share. The call was postponed once, and so joined the backlog's end | What has waited for a group or a nonce is never new |
| Refusals at another gateway, after a gateway's pause | What lay in the sockets counted as new | A job's age includes that time |
| The same, with transactions of a fifth of a second's quota | Ten a second went without spare gas | Those turns get a tenth of the rate, and at least one comes in 20 s |

`TestANewCallDoesNotWaitForTheGasOfABacklog` and `TestNoKindOfBacklogGetsAnythingRefusedAtAnotherGateway` fail without the mends.
The backlog itself still takes 3 to 6 s after a pause of 10 s at 42% of the quota, since it gets no more than the quota. Its large transactions wait longer while others keep the bucket full.

## Still open
Backlogs at four gateways fill the bucket before they hear of each other, and a fifth then refuses: `TestBacklogsAtFourGatewaysGetNothingRefusedAtAFifth`, in `gateway/quota`, is expected to fail.
To divide the spare gas among the gateways was not built. With twenty of them, a backlog at one would get a tenth of the rate or less.
