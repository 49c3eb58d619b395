# Bug 703: a recovery that was repeated with a later end charged every team twice

**Fixed.** A model that tested the operator's tools found it on real processes, in 2 runs of 2.

## How it showed
`weft recover --until` an early position warned that the accounts include lost transactions. It was repeated without that flag, and warned of nothing. A team with 101 transactions and 10,309 bytes then had 200 and 20,209, and was over its quota for good.

## Cause
The first run had only accounts from beyond its end. It gave them its end's position, and saved them over the backup's. The second took them at their word, and charged all later entries again.
In general, a try's accounts are right only for the log that it has made. A repeat may end earlier, replace a last record that was never committed, or fill a gap.

## Fix
A recovery saves the exports that it began with beside its own count, and names the log that it has counted for. Unless that log has run, a repeat begins with those exports again. Version 4 passes over both fields.
If no export is old enough and history is whole, it now counts from the genesis. So it is exact where it used to warn. That reads every segment once more, as such a recovery already does for the nonces.

To save only the position that the accounts really reach would have ended the double charge, but left the other three cases wrong.

A try of version 4 has left only its count. It shows itself by a position below that of the backup's first export, and is then used only if nothing else will do, without charging those entries again. A network that has already been started with doubled accounts keeps them: raise the team's quota.

## Test
`TestARepeatedRecoveryChargesEachTransactionOnce`: later, later after version 4's try, and earlier.
