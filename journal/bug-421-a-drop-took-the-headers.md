# Bug 421: a drop of history took the archive hosts' old state out of reach

## How it showed
A tester of recoveries added archive hosts, and dropped history as the manual said. Reads and calls at a dropped block were "pruned", though the hosts had the state.

## Cause
A gateway needs a block's last position, time and ancestry for such a read. Only the segment had those.

## Fix
A merged index keeps each block's header, in the table that a segment has for its blocks. Earlier releases ignore that table.
An index of an earlier release is written again with its headers once its segments are given up, and the node is not ready before that. So the steps by hand keep the headers too.

| Option | |
|---|---|
| A new kind of object, made at each drop | Every copy, backup, scrub, restore and recovery would have to learn of it |
| Headers as postings | The second release's recovery would cut them by the wrong measure |
| Headers in every merged index | **Chosen.** They go wherever the index does, and are there before a store fills up |

Blocks that an earlier release has dropped have no header anywhere. Their state can be read by position, but no call runs there.

## The command
This and nine other bugs came from dropping history by hand. `weft history drop` (`ops/historyadmin`) now asks the backups, the hosts and the relays what they need.
Each history node then notes the drop in its store, reads the indexes through, and deletes the segments that those stand in for. Other stores and backups take the note over, so no cluster file changes.

## Tests
`TestArchiveHostsAnswerForDroppedBlocks` fails without the fix. The tester's case passes. `TestAnEarlierReleasesIndexGetsItsHeadersBeforeADrop` has the old indexes.
`TestTheCommandDropsOnlyWhatNothingNeeds` and, on real processes, `TestANetworkIsRecoveredAfterTheCommandHasDroppedHistory` have the command.

## Cost
Indexes grow by 71 bytes a block (over 3,000 made-up empty blocks), which is 60 MB a day, and a merge reads its segments' tables of blocks. The first drop writes old indexes once more.
A history node of the second release leaves the headers out when it merges, so the command waits for the end of the upgrade.

## The command trusted any archive host that answered
A tester of the command recovered a network with a bucket. Its archive host came back from an ordinary snapshot, and a drop then deleted the only source of old state.
The command asked how far an archive host had got, but not where its state began, or whether it was damaged or in dispute.

It now refuses in all three cases. A late beginning passes only once every history node has dropped the first entry, since a refusal then saves nothing.
The note of a drop does not count for that, because a restore can bring dropped segments back (bug 454).
`TestTheCommandKeepsWhatAnArchiveHostMayBeBuiltFrom` fails without the fix.

The cost is that such a host must be built again or removed before a drop, even if its group has a whole one. Damage that a host's scrub had yet to find is [bug 485](bug-485-an-archive-hosts-unread-damage.md).

## Backups by group got a wrong reason
The same tester backed two groups up into two folders. The command dropped nothing "until its next round", which no round could change.
Keeping was right: a recovery reads one folder, and replays a group without a snapshot from its beginning. The command now names that group.
`TestTheCommandNamesTheGroupThatABackupLacks` fails without that.
