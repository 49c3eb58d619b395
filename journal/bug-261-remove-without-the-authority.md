# Bug 261: `weft node remove` without `ca.key` failed after it had taken effect

## How it showed
A tester suspected it, and a test showed it, in a folder with only the cluster file and the certificate of the operator.

## Cause
After a change, the command makes missing certificates and copies each key into `machines/`. Such a folder can do neither. Any other command that learned of a newer list failed once in the same way.

## Fix
Without `ca.key`, a missing file in that step is no failure: the command says that only the cluster file is up to date, and goes on. The right to found a log is now taken away before that step, so it is never skipped.

## Tests
`TestANodeIsRemovedWithTheOperatorsCertificateAlone` fails without the fix.

## Cost
None.

## Review
A tester removed a gateway of a real network from such a folder. The command succeeded, and said which files it could not update. The test fails with the fix taken out. An interrupted removal was not tried.
