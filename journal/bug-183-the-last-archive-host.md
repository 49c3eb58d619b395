# Bug 183: the last archive host was removed although history could build no other

## How it showed
A tester of the operator's tools suspected it from reading, and the test below showed it on real processes. After history had been dropped, `weft node remove` took a group's only archive host, and said that its folder was no longer needed.
That folder had the only copy of the group's old state.

## Cause
A host may go if another of its group is caught up. Nothing asked whether the other has as much of the past.

## Fix
The command refuses unless another archive host of the group is ready and reaches as far back, or a history node is ready and has dropped nothing (`checkArchive`, in `ops/membership`). `--force` overrides that.

The check is the command's. The leader only makes sure that the node which it found is [still on the list](bug-192-two-archive-hosts-removed-at-once.md). It does not have history read through, so damage that nobody has met goes unseen.

## Tests
`TestTheLastArchiveHostStaysOnceHistoryCannotBuildAnother` fails without the fix.

## Cost
In a network without history, or while that is down, the last archive host of a group goes only with `--force`.

## Review
A tester tried it on separate processes. The removal was refused while history was paused, after history was dropped, and while the other archive host had not started, was down, or had been restored from a backup (also with the leaving one down).
It went ahead beside a whole archive host, and so did `weft node replace`; old reads worked after both. The test fails without the fix.
Two removals at once both went ahead: that is [bug 192](bug-192-two-archive-hosts-removed-at-once.md).

## History's word was taken unread
A reviewer suspected this, and a tester showed it. With one flipped bit in a segment that no scrub had met yet, the last archive host was removed without `--force`, and no other could be built.
`checkArchive` took a history node's claim, which rests on its listing. That node now reads its store through first, as it does before another history node goes. So the removal may take hours, unless another archive host has the state.
That host's word still rests on its own scrub.

`TestTheLastArchiveHostStaysWhileHistoryIsDamaged` fails without the fix.
