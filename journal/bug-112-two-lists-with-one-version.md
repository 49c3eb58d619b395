# Bug 112: a cluster file that was edited by hand gave two lists of nodes one version

## How it showed
The tester of the operator's tools found it by reading; it was not shown with real processes. To give a lost sequencer a new address, the operator edits the cluster file and adds 1 to its version.
If that file was one change behind, it now has the log's version, with another list. A node that was started with it took that list, with a removed node on it, and as the leader would have built the next change on it.

## Cause
Of a file and a remembered list with the same version, the file won unseen.

## Fix
A node refuses to start if the two name different nodes, and says where the present list is. Addresses may differ, as a dev network may have to change its ports.
So a file that lacks only a change of address is still taken, and that address has to be given again. The edit is seldom needed now: [`weft node give-up`](bug-49-a-majority-waits-for-a-dead-sequencer.md) does without it.

A node with an empty folder has nothing to compare at its start, and one with an older list could learn the wrong one from it. So the log's list now wins a tie of versions (`Learn`, in `platform/node`).
A sequencer takes it as it applies its log. Any other node gets a hash of the names with each answer of "no news" from its source, and asks the leader if its own list has another.
A node whose own file has that version then stops with the same error. One that had only heard the wrong list goes on with the right one.

## Tests
`TestAFileThatReusesAVersionIsRefused`, `TestAnEmptyFolderDoesNotKeepAFileThatReusesAVersion`, and with running sequencers `TestTheLogsListWinsOverAnotherOfItsVersion`.

## Cost
`Roster` has one more field, which is sent only in those answers, and which an older node ignores.

## Review
The first review was only by reading. It found that a node with an empty disk still took such a file, and kept its list when it heard the log's. That has been fixed since, as above.

A second tester used real processes, with a file that still had a removed gateway, under the log's version.
- Two sequencers, two relays, a host and a gateway were each started with it on an empty folder. Each stopped with the error within 0.2 s, did so again at its next start, and rejoined on that folder with the right file. The next change did not bring the gateway back.
- While no leader ran, a relay with that file, and in another run a sequencer, gave its list to a sequencer, a relay, a host and a gateway that were one version behind. All four had the log's list about half a second after the others had been started.
- Only by reading: a node asks two sources at once, so the edited list can also arrive second, and replace the right one until the next answer. That was [bug 198](bug-198-an-edited-list-arrives-second.md), since fixed. History nodes and lanes were not tried.
