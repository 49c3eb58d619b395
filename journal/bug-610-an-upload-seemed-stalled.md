# Bug 610: once much state had left a group, none of its uploads ended

**Fixed.** A model that tested backups found it on real processes, in 3 runs of 3, with a slow store in place of gigabytes.

An upload reads the last one back to find what has changed. It counted as progress only the records that the host still has, and a move or a split takes one long run away. If passing that took a minute, the backup gave up, on each replica and in each round.

Every byte that the host reads of the store now counts too. That covers writing as well, since each object is read back. A longer patience would only have moved the limit. The log's line `uploading … read=` now shows the sum.

The test is `TestAnUploadEndsThoughItTakesLongToPassWhatHasLeftTheGroup`.
