# Bug 611: `weft verify --group` failed for an idle group after a drop

**Fixed.** A model that tested backups found it on real processes, in 3 runs of 3.

It said that history had *neither segments nor an index* of the block in which the group's snapshot ends. History had the index, but the command reads through the history nodes, and asked them only for segments.

It now lists their indexes too, with the call that a copy of history already uses, to link the snapshot and to see [that the group was idle](bug-600-an-idle-groups-snapshot-was-spoiled-after-a-drop.md). The long replay still reads only segments, since merges replace indexes meanwhile.
To use the backup's own history instead would need the bucket's credentials, which the command has never needed.

The test is `TestAGroupThatWasIdleInDroppedBlocksComesBackFromItsOldSnapshot`.
