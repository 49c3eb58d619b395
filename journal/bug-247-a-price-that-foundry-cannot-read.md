# Bug 247: one signed price kept Foundry from reading its block

## How it showed
A tester of clients sent a transfer with a price of 2¹²⁸ from an empty account. `cast run` of another's transaction in that block then failed for good. No answer was wrong.

## Cause
Foundry keeps prices in 128 bits. On Ethereum a sender's balance bounds them, but here gas is free, and any price of 256 bits was taken.

## Fix
A gateway refuses a price of 2¹²⁸ or more (`evm.Check`). What is in the log already runs as before.

## Tests
`TestCheckRefuses`, in `internal/evm`, has two more cases.

## Cost
Such a transaction is refused. Ethereum would take none either.

## Review
A tester ran the first case again. A price of 2¹²⁸ is refused in types 0 and 2. Beside one of 2¹²⁸ − 1, `cast block`, `cast tx` and `cast run` work. The test fails without the fix.
