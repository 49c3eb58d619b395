# Bug 510: a recovery ignored the survivors' newer list of nodes

## How it showed
A tester found it by reading. On real processes, a gateway was removed and a relay added after the last backup. `weft recover`, with the sequencer's folder, laid out the removed gateway and not the relay.
By reading, it would also have laid out sequencers on machines that are gone, and not have checked that the new ones had stopped.

## Cause
The recovery took the log, the teams and the quarantines from survivors, but the nodes only from the backup.

## Fix
It takes the list with the highest version that a survivor of the same log has in its label, says so, and saves that list in the backup. A gateway keeps the port that the backup has for it.

## Test and cost
`TestARecoveryTakesASurvivorsNewerListOfNodes` fails without the fix. A newer list also replaces an operator's edits of the backup's list; `--machines` still decides the addresses.

## Review
A tester found a regression. A repeated recovery also took a late survivor's list of the log before, in place of the machines that the first run had chosen. It then probed only the dead machines, and took the backup from a running network.
Only a list of the backup's present log counts now, and both lists are probed. So a survivor that turns up late brings its transactions, but not its list. `TestALateSurvivorsListDoesNotReplaceThatOfARecovery` fails without that.
