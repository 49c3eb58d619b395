# Bug 525: a send ran again for each code that its gateway lacked

It is what [bug 501](bug-501-a-call-fetched-codes-one-by-one.md) was for calls.

## How it showed
A tester of clients sent a transaction that calls 2,040 different contracts, at a gateway that had just restarted. It took 24 s, or 34 s if each reads a slot. The next took 0.08 s. The receipts were right.
On overloaded cores it got "unknown" after its minute.

## Cause
A prediction never waits. It guesses that an unknown address has no code, and Solidity reverts if a call returns nothing. So each run found one more contract, and the work grew with the square of their number.

## Fix
After 32 such rounds the pool has one dry run made, which fetches as it goes since bug 501. It then asks for all the codes that this has met (`txpool/prepare.go`).
The job does not wait for that run, and takes no value from it. So a dry run that fails, or meets a group that is down, changes nothing.

A first form passed its test, and did not help on real processes: it took over 50 s on overloaded cores. The pool's dry runs had 128 MiB, and a slow one fetches as it goes only if 80 MiB are at most a third of that. They now have 256 MiB.

## Tests
`TestASendDoesNotRunAgainForEachCodeThatItLacks` calls 600 contracts, and allows 60 runs. It counts 35. Without the fix it had made 378, and not ended, after a simulated minute.
`TestASendThatLacksManyCodesDoesNotWaitForItsDryRun` and `TestASendThatLacksManyCodesWaitsForAGroupThatFailsMeanwhile` guard the rest. No test covers the 256 MiB.
On real processes the tester's sends took 9.7 s and 12.7 s, once each, on busy cores.

## Cost
A gateway may keep 128 MiB more. Such a send still takes about as long as a call, with two round trips for each contract. Its own search goes on meanwhile, and made 990 and 933 runs in those two cases.
If the dry run finds no memory to spare, or takes over 30 s, the send is as slow as before.
