# Bug 147: "saved" does not fix a transaction's position

**Fixed, by moving the acknowledgement: see [the end](#the-fix).** The sections before that are the earlier argument that no fix could work, and two of its claims were wrong.

## How it showed

The tester of the promises noted that docs/promises.md reads P1 more weakly than its words allow. A saved attempt can be void, and the transaction then runs at a later position. It is still so.
No receipt, block or read ever names the void position as the transaction's. It runs exactly once, and the log alone decides where.

## Why no fix can work

Take a transaction at position N that turns out, there, to need a key of a group that is down, though its prediction did not. There are three choices.

1. **It waits at N.** Until it has run, nobody knows what it writes, so no later entry on any key can end. That breaks P5.
2. **It fails at N.** Plain execution in order would not fail, so that breaks P2.
3. **It has no effect at N, and runs later.** That is a void.

It could be kept out of the log instead, if every attempt had to be exact. But then each transaction on a busy key would wait for the one before it to be settled. A busy pool would carry some hundreds a second, where the network is built for thousands.

## Tests

`TestATransactionWhoseFirstAttemptIsVoidRunsOnceAtItsReceiptsPosition`, in `gateway/txpool`, shows what is kept.

## Review
A second developer attacked the argument, and it holds. Its three choices are all that there are, since what a transaction does at N is fixed by the state at N. These ways around it were worked through, and not built.

- **To let later entries go on, and undo them if the one at N turns out to conflict.** Their receipts would then not be final, or would wait, which is the first choice.
- **To claim whole contracts.** A call's target can follow the state too, so only a claim on everything is sure.
- **To call a transaction saved only once it is known not to be void.** That changes a word. The transaction holds a position before, and the log must run it from then on, or a crash would lose it.

That only exact attempts are no way out has since been measured: a [crowded](bug-196-one-client-fills-the-log.md#cost) log takes only those, and a busy key then carries a few hundred a second at round trips of 1 ms.

## A limit, and no bug
Only `weft_attempts` shows the void position as this transaction's; a block lists a system transaction there. So no client is told a position that later changes.
What it does cost is order: a transaction that was saved later may run before it. No promise says otherwise. The test now asserts that all attempts but the last are void, that the receipt names the last, and that a resend adds none.

## Listed as open
The order is not that of saving, so this was among the known issues, with a marked test that compared the receipt with the first attempt.

## The fix
Two claims above were wrong. More than `weft_attempts` showed the void position, and a later acknowledgement changes more than a word.
After 8 s without an outcome, `eth_sendRawTransaction` gave the hash of a transaction that was in the log, void or not. With a group paused, A was void at position 38 and got its hash. Only then was B sent, to the same contract. B ran at 39, and A at 40.

Now a hash comes only with a final outcome, and such a send gets error 4. The log is as it was: a void attempt keeps its nonce, and its transaction must run.

| Option | Why, or why not |
|---|---|
| Give the hash once the attempt is known not to be void | That is known only with its outcome, so it is the same |
| Have error 4 say nothing of the attempt | It would hide something true and useful: the transaction can no longer be replaced. The check of the promises also learns from it what must run. So it says "will execute, at a position that is not yet known", in place of "is saved" |
| Let a void attempt bind nobody | It would remove reservations and the adoption of voids, but a transaction whose keys never stand still would be refused. Not tried |

**Cost.** A transaction that has a position and no outcome after 8 s, such as a heavy one whose group is down, gets error 4 where it got the hash. Nothing is slower.

**Tests.** `TestNothingThatIsSentAfterAnAcknowledgementRunsBeforeIt`, in `internal/gateway`, replaces the marked test. It holds a void attempt in the log while a later transaction runs, and demands that the first has no hash by then.
The judge counts each hash as news of its transaction's final position, so its rule for P1 now covers this order, and a lie shows that it can fail.
