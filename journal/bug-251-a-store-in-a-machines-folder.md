# Bug 251: a recovery passed over the store of history in a machine's folder

## How it showed
A tester of the operator's tools read it, and a test then showed it. A surviving machine with a host and a history node was given to `weft recover --log`. The recovery ended where the backup did, though that store had more, and did not mention it.

## Cause
In a machine's folder only relays, sequencers and hosts were looked for. A store had to be named with `--history` as well.

## Fix
The stores of that machine's history nodes are read too (`addStoresOf`, in `ops/recovery/survivors.go`). One without this network's label gives a warning. A machine with a history node alone is still refused, and needs `--history`.

## Tests
`TestARecoveryReadsTheStoreInAMachinesFolder` fails without the fix. It was not run on separate processes.

## Cost
The recovery reads through what it takes from those stores.

## Review
A tester gave the real command a dev network's folder that had only a host and one history node's own store left. The recovered network had all 136 events, also those from after the backup.
With that store an empty mount point, it warned and went on.
A store with another side of the log is taken in with its machine's folder too. A second tester tried that, and found [bug 266](bug-266-a-recovery-spliced-two-sides.md).
