# Bug 147: "saved" does not fix a transaction's position

**Open. A fix would break P2 or P5, or give up busy contracts.**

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

`TestATransactionRunsAtTheFirstPositionThatItHolds`, in `gateway/txpool`, shows it, and is expected to fail.

## Review
