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
`TestTwoArchiveHostsThatCountOnEachOtherDoNotBothChangeMachines` has real processes, and fails without the fix. The tester made this fix, and nobody else has tried to break it.

## Cost
A command that any other change of the list overtakes makes its check again.
