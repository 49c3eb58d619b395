# One kind of admission, and why an overload carried nothing

## The problem
At twice its ceiling the network's rate fell to almost nothing, and stayed there after the load had stopped. The pool had four controllers, with exceptions for each other: credit, brakes, pace and release rounds.

## The cause
We guessed resends, then the brakes. Both guesses were wrong. On four cores that carry about 5,500 tx/s, we offered 16,000 of `hot-pool` from 20,000 senders, and read the pool's states each second.
The rate was down to a fifth **before the first resend.** Transactions that waited for a nonce grew as fast as signatures were checked.

The cores' queue took turns between a client's *contracts*. The router had two fifths of the calls, and one turn in a thousand. So every sender soon had a call in the router's queue, and the cores checked only its later nonces, which could not run.
That needs no new load: it lasts until every other contract's queue is empty.

| Receipts in second | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 10 | 15 |
|---|---|---|---|---|---|---|---|---|---|
| Contracts take turns | 3,839 | 3,177 | 2,145 | 2,023 | 1,053 | 191 | 230 | 95 | 55 |
| In the order of arrival | 3,943 | 5,704 | 5,498 | 5,704 | 4,397 | 5,506 | 4,865 | 2,585 | 2,480 |

These are single runs on a busy machine, with resends after 5 s. `TestAnOverloadedGatewayCarriesItsCeilingInEverySecond` shows the cause.

The second run fell to about 500 a second once the pool was full, for a like reason: a transaction that was shed came back behind its sender's later nonces. So a transaction that is turned away now keeps its place (`resends.go`).
A flood of one contract still lets its client's other calls pass, but only one for each sixteen of the flood (`streak`).

## A second cause: a full pool
On a quiet machine with 32 cores we then offered 90,000 tx/s for 15 s, over three times the ceiling, with resends after 5 s. Seconds 2 to 5 mostly had 20,000 to 29,000 receipts. Second 6 had 3,000 in five runs of six, and after the load the rate stayed near 4,000.
Three runs had the allowances for resends, and three did not. They made no difference, so they are deleted.

The fall came as a client reached its limit of waiting sends, which is below what the pool could hold. The front then ended the *oldest* waits, whose receipts were next.
So the pool now sheds the newest, at once and by measured delay: a long queue for the cores takes only what first arrived within two seconds of its front. That horizon moves through the shed transactions in their first order (`TestWhatIsShedGetsBackInByItsTurn`).
A WebSocket holds the answer back until about the transaction's turn, and for four seconds at most.

**Bug 72 stays open.** On a quiet machine the horizon [carries no more](#review) than the allowances did. Each resend is still parsed and hashed, and a client with a time-out of 5 s sends its whole backlog that often. The horizon covers only the cores' queue, and not a backlog that waits for the lane.

## What replaced what
| Before | Now |
|---|---|
| Credit for each flow | A `window` whose resource is the lane's queue |
| Brakes: a rate for each group | The same `window`, of run time, for each client and group |
| Allowances for resends | The horizon, and a backoff |
| Release rounds after a pause | Nothing. The backlog is a flow of its own, and meets the windows |
| Pace: a measured rate of expensive calls | A backlog of over 64 loses what has waited 15 s without a fault, with its later nonces |

A window shrinks only when the client's *own* entries have waited, and that wait does not fall. So a group that works off an outage holds up no first transaction, whichever gateway has seen the outage. That closes [bug 120](bug-120-a-brake-on-an-outages-backlog.md).
The last case of [bug 288](bug-288-a-backlog-of-dear-calls.md) came from far nonces that got a flow of their own, and overtook the rest of their chain.

## What failed
- **Shrinking a group's window by half in a trip, as the lane's does.** After two stalls a trip took a minute, and the hosts never caught up. The window is now also cut to what would fit in twice the target.
- **Comparing each answer's wait with the last.** The first entry of a batch waits longer than the last of the batch before, so a falling wait seemed to rise.
- **Shedding unchecked transactions after 15 s too.** Those are first in line, so every later nonce stopped.
- **Holding every shed answer for two seconds.** That made more calls than the clients' own time-outs had. One run on four very busy cores carried a quarter of its ceiling.
- **Taking a group for down after one second without progress.** A host reports its progress in jumps of 64 entries. On a very busy machine it ran 17 a second, so its window was reset again and again, and `TestFirstTransactionsDoNotLeaveARealHostBehind` failed. The limit is now 2.8 s, about what the brakes had.
  The test then passed, but with a faster host. A host that takes longer than that for a jump still passed for down: see [the review](#review).
- **A target of 400 ms.** Other clients' calls then waited 322 ms for a witness of a busy key.
- **Returning a group's window by the table of health** was not built. A group that only has first transactions is asked for no witness, so it sends no report, and a report does not tell light entries from heavy. The table does choose which host is asked.

## Cost
An expensive backlog is first refused after 15 s, where the pace took about 4. When each resend waited another 15 s, the scenario `surge` did not drain in time, so later refusals take 2 s.
A client keeps 64 at each gateway, however long those take. A client that has been idle at a group may send it two seconds of work from each shard before anything is measured.

The pool, its driver and the rules for resends had 5,092 lines and 52 durations. With the shards they have about 5,160 and 36.

## Tests that changed
- `TestAGroupThatHasReturnedIsNotCalledSilent` now has slow cores. Without rounds, nothing else keeps a backlog waiting. It demands the same words.
- The transcript `paused_group` has two fetches in the order of arrival, and a chain in its gateway's own lane.
- `jsonrpc/resends_test.go`, `jsonrpc/shed_test.go` and `txpool/dropped_test.go` pinned the allowances. Every resend is now served, and `TestWhatIsShedGetsBackInByItsTurn` and `TestHeldAnswersTakeNoneOfTheirClientsSends` replace them.
- `TestAnUnknownSaysHowItsResendsMayBePutOff` became `TestAShedSendIsAnsweredWellWithinItsTimeOut`.
- `TestAResendIsServedOnceAnotherCallHasGotItsReceipt` now demands the receipt, where it only forbade one error.
- The tests of bugs 120 and 288 lost their marks.

## Review
### The horizon, timed
A quiet machine with 32 cores ran the generator and a network with three gateways, of one shard each. It carries about 32,000 tx/s of `hot-pool`. We offered 60,000 for 20 s, with resends after 5 s, and the two versions took turns.
Each run was cut off after about 45 s, with its backlog left, so its answers were not checked.

| In thousands, three runs | With the allowances | With the horizon |
|---|---|---|
| Receipts in 40 s | 493, 736, 609 | 688, 603, 607 |
| Receipts in the worst second | 3.1, 0.0, 0.0 | 4.4, 4.7, 4.9 |

**Neither is near the target of 90% in every second.** Both carry about half of the ceiling. With the horizon the fall comes sooner, after 7 to 9 s, but no second is empty. It stays, since it is no worse in all and is less code. The cause of the fall was not found.

### What was found
- **Bug 356: a swamped host passed for down.** With jumps of progress 4 s apart, the scripted hosts were 80 s behind after 40 s, and `TestFirstTransactionsDoNotLeaveARealHostBehind` failed on a busy machine.
  A host now also says how long ago its last run ended. That alone changed nothing, since samples of the wait expired after 2.8 s too. Now only an outage or an idle time ends a sample. The lag is then 0.2 s, and the real test passed twice. A host whose single run takes over 2.8 s still passes for down.
- **Each shard kept 64 expensive calls.** The shards now share the count, and a client that has just been refused keeps 16.
- **A hand-over between shards began a transaction's first second anew,** so what had no room stayed for up to two. Seed 100615 of the simulation found it.
- **`TestAKeyIsNotHeldUpByAWriterWhoseGroupAnswersOnlyPings` missed its moment.** Its stand-in for a hung host gave an error when asked for its progress, so the gateway knew that the group was down. The stand-in now answers, as a real host does.

**Bug 288 is open again:** a client's last 64 calls at a gateway are never refused, however long each takes.

`surge` passed with one shard in each gateway, before these mends. With four shards forced, `pauses` passed. `surge` broke L4 and L5 on starved cores: about 350 of the flood's calls were not refused, and ran at five a second. On the scripted network such calls are at the lane, from which nothing can be taken back.
To weigh their credits by cost hardly helped, since the lane returns credit before a call waits for its key. So an expensive call now also keeps its credits until it ends. `surge` then passed once with four shards, on cores that were less busy.
No refused transaction ran in any of these runs. The hand-over's races and the backoff were only read.

The changed tests were later compared with those before them. None demands less, and the deleted ones pinned only the allowances.
