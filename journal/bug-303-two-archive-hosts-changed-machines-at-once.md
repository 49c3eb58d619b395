# Bug 303: two archive hosts that counted on each other could both change machines at once

## How it showed
The developer of the fix of [bug 299](bug-299-the-last-archive-host-left-its-machine.md) read it in the code, and a tester then ran it on real processes, with the two commands' steps put in order by a test.
A group had two archive hosts, and history was down. Each change found that the other host had the old state, and the leader accepted both.
Both would start with empty disks. The run stopped at the acceptance, and lost nothing.

## Cause
The leader checked only that the name of the node that was counted on was still on the list. A node that changes machines keeps its name.

## Fix
The leader refuses to let an archive host go, on the word of a check, if the list has changed since the command read it. The command then reads the list and checks again, as it does for a gateway's filters.

## Test
`TestTwoArchiveHostsThatCountOnEachOtherDoNotBothChangeMachines` has real processes, and fails without the fix. The tester made this fix.

## Cost
A command that any other change of the list overtakes makes its check again.

## Review
Another tester ran two real `weft node replace NAME NAME --machine …` commands at once, from two folders, with three sequencers and history paused. Without the fix both hosts were sent to other machines. With it, in two runs, one was, and the other command was refused: "the old state of group 0 could be lost".
A replacement that raced the other host's removal was refused too. A removal during which a relay was added succeeded. No host was started on its new machine, and no leader was killed meanwhile.
The test passed five times, and fails without the fix.
