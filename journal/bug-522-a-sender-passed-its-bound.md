# Bug 522: in a burst, one sender took all of its client's room

## How it showed
A tester of the core paused a group, and sent 16,000 nonces of one account at once, with `limits.waiting` at 9,000. The gateway kept 11,219 of them, not 8,192, and refused 20 other accounts of that client. At 1,000 a second the bound held.

## Cause
A transaction is given room to stay when it has waited for a second. If its signature was still unchecked then, it had no sender whose bound could apply, and it was never looked at again.

## Fix
Once the signature is checked, a transaction beyond its sender's bound gives that room back, and is judged anew.

## Test and cost
`TestASendersBoundHoldsThoughItsSignaturesAreCheckedLate`, in `gateway/txpool`, fails without the fix. It costs a comparison for each transaction. Until their signatures are checked, a burst's transactions count only against their client.
