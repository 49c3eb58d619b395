# Bug 465: a wallet was shut out for good when others added state

**Fixed.** A tester of teams found it.

## How it showed
An address filled its half of a sponsor's quota, and two others then filled a third. Every transaction of the first was refused from then on, even one that only cleared its own slots.

## Cause
An address that is well past its share was taken to have misled the predictions, and could send nothing. But a share is as much as is free, so others shrink it.

## Fix
Such an address may send what adds nothing. A gateway stops it altogether only once it has seen it add more than was predicted there.
So an address that does mislead gets one more burst at each gateway, and after each restart, within the bound on unfinished transactions.

`TestAnAddressWhoseShareOthersHaveShrunkMayStillUseAndClearItsState` fails without the fix.
