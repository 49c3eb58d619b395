# Merging the gateway

## The problem

[The faster design](the-faster-design.md) split a gateway's pool into shards, and gave a transaction three new places to be in: an inbox, a hand-over between shards, and a wait for another gateway's original.
The third release's fixes knew only one pool of jobs. Most of them merged without a conflict, and their tests passed, since none of those reached the new places.

## What would have been lost

| Fix | What went wrong | Now |
|---|---|---|
| No "try again" while another gateway has a copy ([29](bug-29-a-refusal-after-unknown.md)) | A gateway looked only among one pool's jobs | It looks in all four places. Each shard is asked twice, since a hand-over is in neither shard for a moment |
| A gateway that wakes sends nothing that was refused meanwhile (29) | It asked only about jobs, and an inbox kept no time of the last request | That time, and any refusal, go with the transaction (`wish`). All that a shard has is asked about when it wakes. What reaches it later is asked about before it is sent |
| No refusal on a prediction ([180](bug-180-a-payment-overtakes-its-funds.md)) | The dry run took the prediction's word on which authorizations are valid. A call with a stale one was refused for a deployment that it would never make | The leader is asked about the authorities first, and the job is predicted again if they differ |
| A client that is catching up waits for gas (463) | Each shard knew only its own delays, so a backlog in one had new transactions refused in the others | All shards share one `catchUps` |
| Known orphans are not sent again (476) | They were one pool's | Each shard keeps those of its senders, and the request has them all |
| A sender's bound (522, 530) | Its hook was in a function that had moved | It is in `joinSender`, which every path calls |
| The newest block that is named has ended ([534](bug-534-the-newest-block-was-open.md)) | Otterscan's searches ended amid the open block, and it goes on from the next | They wait for that block's end |

A lock around one table of all hashes would have answered the first question at once. But every transaction would take it, and the question is asked only before a refusal.

## An old fix that had passed by luck

`TestNoKindOfBacklogGetsAnythingRefusedAtAnotherGateway` failed after the merge. The first guess was the shared `catchUps`, which was wrong: the test has one shard.
A backlog may take a quarter of its payer's bucket, and what was under two seconds old passed for new. The third release happened to admit the young ones first, and took 39 transactions at once.
The faster design goes by arrival. So the old ones took their quarter, the young ones came on top, and 48 filled the address's half. Now only the last half second passes for new, which fits between a quarter and a half at any rate within the quota.

## Resends

Both lines had a cure for [bug 72](bug-72-resends-feed-an-overload.md). The faster design's stays: an inbox, resends that wait for their originals, and an answer that is held back if the transaction is shed.
The allowance of resends is deleted. It demanded two things that had to be carried over:

- Resends over HTTP and in batches are slowed too. The held answer was only for a WebSocket's lone sends, and now is for all.
- A backlog that was shed gets back in within a minute. Only the allowance could have kept it out, so that test went with it. `TestWhatIsShedGetsBackInByItsTurn` and `TestShuffledChainsOfSeveralTimesTheRoomAreWorkedOff` demand it of the pool.

## Replacing a waiting transaction

A tester queued a transaction behind a gap, and sent a cancellation with the same nonce. That won 15 races of 20 on the third release, and none of 20 on the faster design.
Neither had a rule. Both were woken together, and whichever reached the log first ran.

| Option | |
|---|---|
| Restore the old odds | Nothing had set them, so any change of timing would move them again |
| Refuse the old one when its replacement comes, as go-ethereum does | If the replacement is then refused, neither runs |
| **The old one waits while its replacement can go on** | Chosen (`txpool/sender.go`) |

The higher price goes first, since that is what wallets raise. At the same price the later one does: gas is free, so many clients offer nothing. The old one runs if the other is refused, or needs a group that is down.
It holds at one gateway, and only until the old one has been submitted or offered. Two gateways still race.

## Tests

All are on the scripted network in `gateway/txpool`. Each of these was seen to fail with its fix taken out: `TestAGatewayOwnsUpToACopyThatIsBetweenItsShards`, `TestAGatewayOwnsUpToAResendThatWaitsForItsOriginal`,
`TestAGatewayThatWakesSubmitsNothingFromItsInboxThatAnotherHasRefused` and its like for a hand-over, `TestACallIsNotRefusedForWhatItsStaleAuthorizationWouldDo`, `TestABacklogInOneShardGetsNothingRefusedInAnother`,
`TestASendIsProvenNewOnEveryPath`, `TestAWaitingTransactionCanBeReplaced` and `TestAReplacementThatCannotRunHoldsNothingUp`.
