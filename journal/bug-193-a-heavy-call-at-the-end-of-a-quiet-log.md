# Bug 193: a heavy call at the end of a quiet log still needed history

## How it showed
A tester of the fix of [bug 167](bug-167-the-end-of-a-quiet-log.md) stopped history, on a network that had been quiet for longer than the retention. A plain loop of 1.7 million gas at `weft_position()` failed, and so did its estimate. One of 1.3 million was answered.

## Cause
A call of over 1.5 million gas runs in the slow class, without a budget. Only a run with a budget notes whether it looks at its block, and any other is taken to have done so.

## Fix
Such a call has a budget that stops no run (`evm.NoLimit`, in `simulate`).

## Tests
`TestTheEndOfAQuietLogIsReadWithoutHistory` has a heavy call, which fails without the fix. It also checks that a heavy call which looks at its block sees the position's. The tester's loop is now answered.

## Cost
The interpreter looks at each opcode of such a call, as it does for a light one. No format or message changed.

## Review
A tester made calls, estimates and access lists of 26,000 to 13 million gas on real processes, after the retention. With history down, those that never look at their block were answered as before, also those that revert.
Those that read the number, the time or a block's hash, also in an inner call or a constructor, gave no answer within the second that they were given. With history back, all 49 answers equalled those at that block's number.
The test was only read, and not run without the fix.
