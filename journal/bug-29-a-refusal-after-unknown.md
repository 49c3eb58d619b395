# Bug 29: after "unknown", a refused transaction can still run

**A limit. It is closed where the refusing gateway can know better. For the rest no fix is possible within this API.**

## How it showed

A client sends a transaction to a gateway that is paused, and hears nothing. It sends the same bytes to another, which refuses them for its quota. The first gateway wakes, and runs the transaction.
The refused *submission* never executed, so P4 holds. But dapps.md said that such a transaction never runs, and teams.md that its nonce stays free.

## Cause

The refusing gateway can't know of the earlier submission.

## Why no fix can work

After a refusal for a quota, for overload or for a gap, the client is told to send the same bytes again, and they must then run. Compare two histories, in both of which gateway B refuses at noon and gateway A reads the bytes from a socket a second later:

1. The client wrote them before noon, and they waited in a proxy, in the network, or in A's socket while A was paused.
2. The client wrote them after the refusal, as it was told to.

No node can tell these apart: the bytes are the same, and `eth_sendRawTransaction` has no number or time of a submission. The transaction must not run in the first, and must run in the second.

## Attempts that failed

These were worked through, and not built.

- **A tombstone for the hash in the log, for good.** It decides the first history rightly and the second wrongly: no "try again" could be followed. Anybody who had seen a transaction could also kill it by sending it on an empty quota, and each refusal, which exists to shed load, would cost a record.
- **A tombstone with a position,** against submissions that a gateway had read before it. That misses the case that was seen, in which the paused gateway has not read its socket yet.
- **To ask all gateways before refusing.** The paused one does not answer, so nothing could be refused while any gateway is away, and a proxy may hold the bytes as well.

## What was done

A gateway that had a submission or offer go unanswered never refused that job. But it forgot this when the job ended with "unknown". So the client's next try, at the same gateway,
could be refused for a quota or for overload while a paused lane still had the transaction. A developer of the pool found that by reading, and a test showed it.
The pool now remembers the last 65,536 such transactions (`Pool.unanswered`), and answers "unknown" in place of any "try again later". The client does the same after both.
A refusal that waiting will not change, as for a gap or for funds, is still given: otherwise that client would be told to send the same bytes again for ever. A gateway that restarts forgets.

One that can see the transaction in the log never refuses it, since `refuse` asks the leader. To ask the lane too would not help: the lane that matters is the one that does not answer.

developers.md says what a refusal means after an "unknown", and how to get certainty: another transaction with the same nonce, of which exactly one runs. dapps.md and teams.md speak of the submission.

## Tests

In `internal/gateway/txpool`, `TestARefusalIsOfOneSubmissionAndAnEarlierCopyRunsOnce` shows what is kept. `TestAnotherTransactionWithItsNonceCancelsAnUnknownOne` shows the way out.
`TestAGatewayRemembersWhatALaneMayStillRun` fails without `Pool.unanswered`.

## Cost

Up to 10 MiB at a gateway. After an "unknown", such a transaction's client reads the reason for a wait in the words of another "unknown".

## Review
A tester who had not written this attacked the argument, and it holds: it needs only that the same bytes may be sent again, and that a submission carries no time. These further ways were worked through, and not built.

- **The time-out of `eth_sendRawTransactionSync` as a deadline.** It is a duration, which a paused gateway starts to count when it wakes.
- **To drop a submission whose client has hung up.** That helps only if the client has. And after a cut the bytes arrive before the hang-up does.
- **To call every such refusal "unknown".** Then no refusal is ever untrue of a transaction. But a client that has sent only once loses what it knows today, which is a weaker promise and no fix.

Only `refuse` and "nonce too low" refuse a valid transaction that the pool has, and both ask the log first. A gateway that knows of an earlier attempt of its own answers "unknown".

A second sceptic checked the two histories. They differ only in when the client wrote the bytes, so any rule that the nodes follow treats them alike. The only way out is to make a refusal
final for the transaction and not for its submission, and then no "try again" can be a refusal, which is the third way above. The last sentence of the first review held only while the job lasted: see "What was done".

A third tester tried `Pool.unanswered` on real processes. The log was full, and its sequencer was killed with a submission unanswered. That send got "unknown", and so did the same bytes a second later at the same gateway.
Another gateway refused them, which is the part that is open. The test fails without the change. A paused lane was not tried.

A second developer looked for something that tells the two histories apart and that a node can see. When the connection was opened does not, since a client may use an old one for its next try. The kernel's time of arrival would show bytes that
have waited in a paused gateway's socket, but not those in a proxy or behind a cut, and the gateway could be paused just after it has looked. So the argument holds.

## A limit, and no bug
The argument was checked once more. It needs only that the same bytes may be sent again after a refusal, and that they carry no time. Both are fixed by Ethereum's API, so any node that refuses for load has this limit.
P4 speaks of a *submission*, and holds. The test now asserts that: the refused submission runs nothing, the earlier copy runs once, and a resend gets that receipt.

## The case of a paused gateway, narrowed
Each of two ways above fails alone, but together they close the case that was first seen. If a request has lain unread for over 2 s, and the kernel says that its client has hung up meanwhile, its sends are not submitted (`arriveOn`, in `jsonrpc/watch.go`).
Nobody waits for those, so no client loses an answer. To drop every send that lay through a pause would also fail the clients that still wait, and was not built.

`TestASendThatLayUnreadIsSubmittedOnlyIfItsClientStillWaits` fails without it. A client that sends and hangs up without an answer can no longer count on a gateway that is 2 s behind.

The rest stays open, by the argument above: a copy in a proxy, on a WebSocket that stays open, or in a pool that had read it already. `TestNoCopyOfARefusedTransactionRuns` shows that, and is expected to fail.

## Several sends on one WebSocket
A tester of that change put 40 sends on each of three sockets to a paused gateway, and hung up. From 21 to 114 of the 120 ran.
The replies to the first sends could not be written, so the gateway closed the connection. Its reader went on with what it had buffered, and `hasHungUp`, which can't ask the kernel about a closed connection, said no.

It now says yes. That costs nothing, since no answer can reach the client. `TestASendThatLayUnreadIsAbandonedOnceItsSocketIsClosed` fails without it.
In three runs of the tester's case no abandoned send ran, and all did whose clients waited. What the section above leaves open stays so.

## Narrowed again: gateways ask each other
"To ask all gateways before refusing" was turned down above because a paused one does not answer. But the likeliest case needs no pause: a transaction waits at one gateway, its client times out, and the load balancer gives the resend to another, which has no room or quota for it.

Before a gateway says "try again later", it now asks the others, and answers "unknown" if one may still run the transaction (`submit/copies.go`). A gateway that wakes from a pause asks the other way round: a send that lay unread is not submitted if another gateway has lately refused it.
That covers a WebSocket or a proxy that stays open. Both only turn an answer into "unknown". A gateway that is silent for 0.5 s is left out until it has answered, and one of the release before knows no such question.

`TestNoClientIsToldToTryAgainWhileAnotherGatewayHasItsTransaction` and `TestASendThatLayThroughAPauseDoesNotRunAfterItsCopyWasRefused`, in `lab/cases/pool`, fail without it.
Such a refusal takes a round trip longer, and refusals that come together share one request. A gateway keeps 10 MiB more.

Still open: a copy that a proxy or the network holds back, one in the pool of a gateway that does not answer, and refusals that waiting will not change, as for funds. The first is the argument above. For the second, no other node can learn what that pool has.

A tester found a gap: the other gateway's copy could end between the question to the log and that to the gateways. A gateway now also names what has ended in the last ten seconds without its client (`TestAPoolOwnsUpToACopyThatHasJustRunWithoutItsClient`).
The gap stays if that client gave up without a sign. A reviewer found that the two slow tests tried until they passed. They now try once, and skip only if a gateway has logged that the other did not answer.

## Narrowed a third time: the pool of a gateway that wakes
A reader of this page saw that the paused gateway can learn what no other node can. A pool that has stood still for over the 0.5 s for which the others wait now asks them about all its unsent jobs (`txpool/waking.go`).
It submits none of those until it has the answer, and ends with "unknown" each that another has refused. A resend that comes after the answer runs, since its client was told to send it.

`TestAGatewayThatWakesSubmitsNothingThatAnotherHasRefused` and, on real processes, `TestATransactionInAPausedPoolDoesNotRunAfterItsCopyWasRefused` fail without it. No message changed.
Such jobs wait a round trip longer, or 0.5 s if another gateway is silent. The answer does not say when a copy was refused, so a resend that has itself lain through a pause gets "unknown" too.

| What is left | Why |
|---|---|
| A copy in a proxy or in the network | The two histories above. `TestNoCopyOfARefusedTransactionRuns` stays marked |
| A copy that had left for the lane or the log | No gateway can call it back. Only the tombstones above could stop it |
| The refusing gateway is silent, has restarted, or has refused 65,536 more | Only it knew. To wait for it would let one gateway stop the others |
| The holder was cut off from the other gateways, and not paused | It can't ask while the cut lasts. For a cut that has healed, see the end of this page |

## A regression: a pause dropped a resend
A tester was told to try again by one gateway, and sent the same bytes to another, which was then paused for 1 s. That one dropped them, and answered "unknown" after under 2 s of a time-out of 30 s, in three runs of three.
Before the third narrowing there was a receipt, so this is its regression. The pool did not know that the refusal came before the request.

`CopiesReply` now gives each refusal's age. A copy is dropped only if the refusal may have come after its last request. The reply's trip counts against the copy, so a resend within that time of its refusal can still get "unknown" after a pause.
`TestAResendAfterARefusalRunsThoughItsGatewayThenPauses` lost only its mark. A gateway keeps 1.5 MiB more.

The tester also restarted the refusing gateway during the pause. The earlier copy then ran, in three runs of three, as the table says.

## A regression: gateways of one wire version did not understand each other
That fix changed the type of a field of `CopiesReply`, though gateways of `a46b7932` send the old form under the same wire version. A second reader ran one of each on real processes.
A reply that named a refusal was malformed to the other, and counted as silence. So a send that lay through a pause ran after its copy was refused, whichever gateway was the older.

The field has its old type again, and the ages are in a new field, which the older gateway skips. A refusal without an age counts as new, as it did before.
`TestRefusedCopiesAreExchangedWithAGatewayThatKnowsNoAges` holds the old bytes. With an older gateway, a pause can still end a resend early with "unknown".

## Two holes in a plain pause
Two testers paused a gateway, sent it a transaction, and had another refuse the same bytes. The first copy ran, though nothing in the table above applied.

- **A pause of 0.5 to 2 s.** The others wait 0.5 s, but a send counted as unread only after 2 s. So it asked nobody, and since the fix for resends it also kept an earlier copy alive.
  A send now counts as unread for a second after any gap of over 0.5 s (`pauses.unread`, in `jsonrpc`). Filters still go by the longer pause.
- **The gateway woke while the other was asking it.** Each said that it knew nothing, since each was still waiting for its own answer. A gateway now counts a copy as held, or as refused, from before it asks.

`TestARequestThatIsReadAfterAStallMayBeAsOldAsThat`, `TestAGatewayOwnsUpToACopyThatItIsStillAskingAbout` and `TestAGatewayOwnsUpToARefusalThatItIsStillAskingAbout` fail without this.
With a pause of 1.3 s on real processes, the copy had run in 6 tries of 6. It now ran in 1 of 36. That one was on overloaded cores, and its logs were not kept: an answer may have taken over 0.5 s.
With the other tester's script no refused copy ran in 8 tries of each case, where 10 of 16 and 6 of 6 had.

For a second after such a gap, sends take a round trip longer. A resend in that second gets "unknown" if another gateway has refused it since the gap began.

## A hole in the intake
A request waits in `submit`'s intake between its socket and its pool. It was in neither's care there: the pool took it for new after a pause, and other gateways were told that there was no copy, since their questions pass the intake.
The pool now dates a request from when it was read (`Request.Queued`), and a gateway owns up to every request from then on.
`TestASendThatLayInTheIntakeThroughAPauseDoesNotRunAfterItsCopyWasRefused` and `TestAGatewayOwnsUpToACopyInItsIntake` fail without that.

The memory of unanswered transactions, like those of signers and of gaps, was bounded for each shard. Those bounds are now for the whole gateway.

## Left to try
A reviewer saw that a gateway could ask before it submits any unsent job that is older than 0.5 s, which would cover a cut that has healed. That was worked through, and not built, for lack of time.
A job would hold its run and its credit with the lane while it asks, so one slow gateway might slow every other's backlog. That has not been measured.

## A way round it
A send may now have [a deadline](deadlines-and-replacement.md), which gives a submission the time that the argument above says it lacks. Each refusal says whether it is final.

## Narrowed a fourth time: every refusal asks
A model that recorded clients' requests saw an earlier copy run six times after a refusal for a gap or a price, with no fault at all. Only "try again" asked the other gateways.

Now every refusal that is not final asks, and has them [withdraw](bug-582-hedged-sends-are-never-refused.md#fix) that client's copies. If one is left, the answer is "unknown".
- Such a copy is not refused at once, but only when it would be sent. As a rule it first gets the same refusal for itself, so a payment without funds that is sent to all gateways hears that from each.
- A copy whose attempt once went unanswered counts only against "try again". That memory has no end, so a gap would never be refused again.
- A silent gateway is still left out. To answer "unknown" for it would end all refusals for as long as one gateway is dead.

I considered asking again a moment later, if a copy is left. But the log's word on the nonce would be old by then, and the copy may have run.

Such refusals take a round trip longer. `TestNoCopyAtAnotherGatewayRunsAfterARefusalForAGap`, in `gateway/submit`, fails without it. The table of what is left stands.
A gateway of release 4 asks only before "try again", and withdraws nothing.

The field of ages needs no fallback any more, since every release that talks to this one sends it. Its test went with it.
