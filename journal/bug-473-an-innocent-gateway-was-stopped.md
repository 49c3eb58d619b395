# Bug 473: objections of two faulty hosts stopped a gateway that was right

**Fixed.** A tester of the operator's tools found it, by flipping a bit in a running node's memory.

The code and tests that this page names are gone: [a host now stores only what two runs agree on](two-runs-at-hosts.md).

## How it showed
A host computed position 10 wrongly, and was outvoted and rebuilt. A host of another group computed position 13 wrongly 33 s later. The only gateway was put in quarantine.

## Cause
The first host repeated its objection for 15 minutes, and the leader counted objections without their positions.

## Fix
The leader counts only hosts that object to the same settlement, and an outvoted host withdraws its objections.

A host used to send its newest difference. Amid a stream of wrong settlements, two replicas would then seldom name the same one. So each sends the first difference of the latest second of the log's time.

## Tests
A new case of `TestWhichObjectionsStopANode` fails without the fix. `TestReplicasObjectToTheSamePosition` has the choice, and `TestPlantedWrongRun` a real stream.

## Cost
Two hosts of different groups, each without a running replica, stop a node only over an entry that they share. During an upgrade, hosts of the earlier release may take longer to name the same position.
