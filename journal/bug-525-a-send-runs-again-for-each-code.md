# Bug 525: a send runs again for each code that its gateway lacks

**It is open.** It is what [bug 501](bug-501-a-call-fetched-codes-one-by-one.md) was for calls.

## How it shows
A tester of clients sent a transaction that calls 2,040 different contracts, at a gateway that had just restarted. It took 24 s, or 34 s if each reads a slot. The next took 0.08 s. The receipts were right.

## Cause
A prediction ends at the first code that the gateway lacks, and only that one is fetched. So the work grows with the square of their number. The fix of bug 501 changed only calls.

## Test
It has none yet. One with 200 codes on the scripted network did not fail, so the cause above is only read.

## Left to try
No fix was tried. A prediction would have to wait for code amid its run, as calls now do, without keeping one of the pool's cores.
