# Bug 487: history's writer never read its unsealed objects again

## How it showed
A tester found it by reading. In a test, an object with a flipped bit stayed damaged for as long as its entry was unsettled. A recovery without relays would have lost it.

## Cause
Only a running backup scrubbed such objects.

## Fix
The writer reads one every 200 ms, each in its turn. If it is damaged or gone, the writer fetches its batches from a relay, and saves them again.

## Tests and cost
`TestHistorySavesADamagedUnsealedObjectAgain` fails without the fix. A store gets up to five more reads a second.

The same tester asked about an upload that ends after a recovery. It does no harm, since its name has the old log's: `TestALateUnsealedObjectIsNoPartOfTheRecoveredLog`.
