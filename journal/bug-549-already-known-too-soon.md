# Bug 549: "already known" for what nobody had a receipt of

**Fixed for a first send. For a copy it is open while a gateway does not answer.** It is the other side of [bug 533](bug-533-a-second-equal-payment.md)'s rule: a gateway that has no proof that a send is new must not give the hash.

## How it showed
With 90 senders and 12 kills of the lane, the leader or both, 3 of 37,867 first sends got error 7. Nobody else had their bytes. All three went through the lane, and one needed only the lane's death.
An earlier run with 24 senders and fewer kills had none in 21,281.

Copies meet it with no fault. Each transaction was sent three times within 20 ms, to any gateway. Of the plain sends that began before any client had an answer, 858 of 2,492 got error 7.

Each time the transaction had run, once, and its receipt was there. The harm is in what a client does next.
- The manual said to sign with the next nonce "if you meant a second, equal transaction". A client that did, and had the right nonce already, would have paid three times. It now says to do so only if an earlier transaction had that hash.
- viem calls the error a `NonceTooLowError`, and advises a higher nonce. No library signed again by itself.

## Cause
A hash needs one of two proofs. The first is the gateway's own attempt, and it is lost if the lane dies before it reports, or if another node settles the attempt before the gateway has heard its position.
The second is the log's end. A send does not wait for that, so the answer can come from after its own attempt, or never.

A copy that comes after the final position has neither. It can't have one: an exact attempt needs no host, so any gateway may give its receipt from that moment.

My first test lost the leader's replies for 300 ms, and passed: the log knows a repeated submission by its tag, for as long as the attempt is unsettled.

## Options
| Option | Result |
|---|---|
| Wait for the log's end before the send begins | It would end the case of a first send. A trial took a plain send's median from 10.3, 10.0 and 10.4 ms to 14.5, 14.6 and 15.0 ms, in alternating runs of 300 with round trips of 2 ms, on a busy machine. The wait must be inside the pool, which bounds what waits and handles copies from before a pause; the trial's was not |
| Record in each entry which request it came from | It costs no time, but a field in every entry, and the lane must pass it on. Not tried |
| Answer "unknown" where there is no proof | A second payment would then be told to fetch the receipt, and be lost as before |
| Other words, which viem does not match | Other tools match go-ethereum's words to take a resend for a success |

## Fix: ask the gateways, but only without proof
A send that has neither proof now asks whether any gateway gave the receipt before the send began (`gateway/disclosure`). Bug 533's page turned that down, since a silent gateway can't say and each receipt costs memory.
Both hold for it as the only proof. As the third it leaves the usual path alone: a receipt costs one write in a table of 8 MiB, and no send that had the hash before waits any longer.
It is also the only possible proof for a copy that comes after the final position.

- Every receipt is made by `NewReceipt`, which notes its position and the time. A plain send's answer counts as a receipt. Events, blocks and transactions by hash don't.
- Gateways exchange ages, so no clocks are compared. The question's trip counts against the send.
- What can't be known counts as given: a silent gateway, a slot that a later position has taken, and all positions from before a gateway's start or the last change of the list of nodes. A gateway that has left the list can't be asked.
- A second payment hears "already known" at once if this gateway gave the receipt, and otherwise two round trips later.

The judge had demanded "already known" once any client knew of a later position. It now demands that once a client has had this transaction's receipt or hash, which is the promise.

## What is left
| Case | What would end it |
|---|---|
| A copy after the position, while a gateway is silent | Nothing: that gateway may have given the receipt |
| A first send whose lane or leader fails, while a gateway is silent | The field in each entry, above. It would also have to be in history, where such a send may find its transaction |

One gap is new. A second process under a gateway's name is asked by nobody, so a receipt that only it has given does not stop the hash. It reports itself as not ready.

## Tests
In `ops/roles`, `TestAFirstSendGetsTheHashThoughTheLeadersRepliesAreLost` and `TestACopyGetsTheHashWhileItsTransactionHasOnlyAPosition` lost their marks.
`TestWhatAnotherGatewayHasGivenIsAlreadyKnownWhateverBecomesOfThatGateway` holds the other side. `TestAFirstSendGetsTheHashThoughTheLeadersRepliesAreLostAndAGatewayIsDown` is expected to fail, and `TestWhatIsAlreadyKnownTooSoonHasItsReceiptAndRanOnce` shows what is kept then.

## A proof without a new field?
We looked for one later, by reading, and found none. An entry with the very witnesses that this gateway submitted may be an earlier send's, since gateways cache the same ones. A block that began after the request proves enough, but a first attempt nearly always lands in the open block.

## A first send waits for the log's end
The first option above is now built, inside the pool. A plain send has a *latch*, which opens when the leader has told the log's end. Its job is checked, run and given its witnesses meanwhile, and only its first attempt or offer waits (`txpool/latch.go`).
So that end is always before the attempt's position, whatever is lost afterwards, and no other gateway need be asked.

- If the leader does not answer, it is asked again until the call ends. The transaction then goes on without it.
- A job waits once, so a stream of copies can't keep it from the log.
- A send that would be forwarded waits for up to 0.1 s first, and stays at its gateway if its latch is still shut.

It costs a plain send what is left of one confirmed read after its own preparation: at most the 4 ms of the trial above. That was not measured. `eth_sendRawTransactionSync` has no latch.

`TestAFirstSendGetsTheHashThoughTheLeadersRepliesAreLostAndAGatewayIsDown` lost its mark, and `TestASendReachesTheLogOnlyOnceItsLatchIsOpen` is new.
Only the first row of "What is left" remains. `TestACopyGetsTheHashWhileItsTransactionHasOnlyAPositionAndAGatewayIsDown` shows it, and is expected to fail.
