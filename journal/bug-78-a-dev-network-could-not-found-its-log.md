# Bug 78: a dev network whose cluster file was written beforehand could not found its log

## How it showed
The check of the promises found it: it writes a cluster file and then has `weft dev` run it, and could start no network. Every sequencer said that it may not found a log.

## Cause
The fix of [bug 5](bug-05-an-empty-disk-founds-a-second-log.md). A dev network got its founding tokens only together with a new cluster file.

## Fix
It gets them if it has never run, which is if it has neither certificates nor any node's folder.

## Tests
`TestOnlyANetworkThatHasNeverRunMayFoundALog`, and every run of the check of the promises.

## Cost
None.

## Review
A tester who had not written the fix read it for a kill at each step. The tokens are written before the certificates, so a first start that is cut short can be repeated, and a network whose nodes were all wiped still has its certificates and gets none.
