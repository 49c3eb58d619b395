# Bug 202: a flipped digit in one cluster file's version gave every node an old list, for good

## How it showed
[Bug 142](bug-142-a-damaged-cluster-file.md) had left the file's `version` to [bug 112](bug-112-two-lists-with-one-version.md), which covers only a tie. A developer of the log tried it with real processes.
The log's list was at version 3. One machine's file was at 1, which is allowed, and one flipped bit made that 5.

- A sequencer was started with it. Every node took its list, with a removed gateway on it, and the gateway that had been added stopped as "removed". Starting that sequencer with a whole file did not help.
- A relay did the same to the hosts, gateways and history.
- With such a file, `weft node remove` changed the log's list but not the file, and said that no node had confirmed the change.

## Cause
Nodes take the highest version that they hear of, pass it on, and save it. A file's version counts as much as the log's, since a lost sequencer may have to be moved while no leader runs. Nothing showed that it was damaged.

## Fix
A file whose version is above 0 is written with a `versionSeal`: the version once more, and a checksum of the nodes. Nodes and commands refuse a file whose version differs from that, and say to copy another machine's.
The one edit that [the guide](../docs/nodes.md) asks for is still taken: 1 more, along with a change of the nodes. All other settings may be edited as before.

A file without a seal is taken at its word. That is one from before this fix, or one that was edited from version 0, until the next change of the list writes it again.
This keeps a wrong version out. It does not take back one that nodes have already learned.

## Tests
`TestNoFlippedBitChangesTheVersion` and `TestTheOperatorMayEditASealedFile`, in `model/cluster`. With real processes, in `lab/cases/operator`: `TestAFlippedVersionGivesNoNodeAWrongList` and `TestACommandRefusesAFlippedVersion`.

## Cost
Format: one more field in the file, which an older binary refuses. Delete that line for it. A node whose file is damaged there is down until that is mended.

## Review
A tester ran these with real processes, at versions 1 to 5: edits of settings, a lost sequencer moved by hand as the guide says, `weft certs`, `weft status` with an old copy, nodes added and removed,
a backup, a recovery to other machines, and `weft dev` resumed on another port. All worked. `weft recover` and `weft dev` refused a flipped version. The unit test of flipped bits fails without the fix.

A second move by hand, with no `weft node` change between the two, is refused as damage, since `weft certs` does not seal the file anew. Deleting the seal works, as the error says, and the guide now says so too.
Only read: if the nodes were edited by hand and the version was not, a flip that adds 1 is taken.
