# Bug 147: "saved" does not fix a transaction's position

**Harmless. A fix would break P2 or P5, or give up busy contracts.**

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
The order is not that of saving, so this is among the known issues. `TestATransactionRunsAtThePositionThatWasSavedFirst` shows it, and is expected to fail.
