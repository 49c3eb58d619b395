# Bug 167: on a quiet network, a read at the log's last position needed history

## How it showed
A tester of clients' tools let a network be quiet for longer than the retention, and stopped history. Reads at `weft_position()` failed, though that is the present state and reads at `latest` worked.

## Cause
Every read at a position looked up that position's block, which the relays had pruned.

## Fix
Balances, slots, code and nonces don't look it up (`positionOf`). A call, an estimate or an access list at the log's last position first runs in the latest block.
That run counts only if it has executed none of `NUMBER`, `TIMESTAMP` and `BLOCKHASH`, and so would be the same in any block. Otherwise the true block is looked up, and it runs again.

What does use that old block still needs history, like any other read of it: such a call, one with overrides of its block, a trace and a simulation.

## Tests
`TestTheEndOfAQuietLogIsReadWithoutHistory`, in `lab/cases/reads`. It also checks that a call which looks at its block sees the position's.

## Cost
Such a call may run twice. No format or message changed.

## Review
A tester asked 80 reads at the last position, on real processes, and compared them with the answers at its block's number. Among them were calls, estimates and access lists that look at their block in an inner call, in one that reverts, in init code or in overridden code.
All agreed: at once, when repeated 40 times, after the pruning at a restarted gateway, and while the log moved on. With history dead, those that look at their block failed, and the others were right. The test fails without the fix.

But a call of over 1.5 million gas still needed history, whatever it looked at. That is [bug 193](bug-193-a-heavy-call-at-the-end-of-a-quiet-log.md).
