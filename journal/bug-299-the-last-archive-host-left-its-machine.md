# Bug 299: `weft node replace NAME NAME` took the last archive host to another machine unchecked

## How it showed
Two testers read it in the code, and a developer then ran it. A group had one archive host, and history was down. A change that gave that host an address on another machine was accepted, though its removal is refused.
There it would start with an empty disk. If history has dropped blocks, the old machine's folder is then the only copy of the old state, and nothing had said so. The run stopped at the acceptance, and lost nothing.

## Cause
`checkArchive` took every change that also adds a node for a mere change of address. The checks for a group's last copy and for history made no such exception.

## Fix
The check is skipped only if the node stays on its machine, where it keeps its folder. That includes a repeated command.

## Test
`TestTheLastArchiveHostDoesNotLeaveItsMachine` has real processes, and fails without the fix.

## Cost
An operator who carries the folder along, or whose machine only has a new address, needs `--force` in that case.

Two commands at the same moment could still send two archive hosts that count on each other to other machines: [bug 303](bug-303-two-archive-hosts-changed-machines-at-once.md), since fixed.

## Review
A tester saw the test pass three times, and fail without the fix, and ran the race above. No host was really started on another machine.
