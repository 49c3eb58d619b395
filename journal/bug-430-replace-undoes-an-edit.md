# Bug 430: `weft node replace` undid edits of the cluster file

**Fixed.** A tester of the operator's work found it.

## How it showed
While the command waited for the new node, the tester set `requireKey`. The command then took that out of the file and of every machine's copy. After its next restart the gateway served anybody.

## Cause
The command read the file again under its lock, but saved the copy that it had read at its start.

## Fix
It puts only the version and the nodes into the file that it has just read. Before each change it also shows the leader the nodes that the file has then, so an edit of a node is [refused and not lost](bug-450-an-edit-of-a-port-is-undone.md).
That costs one more reading of the file. An editor that saves in the few milliseconds between the reading and the writing takes no lock, and can still lose.

`TestACommandKeepsASettingThatWasEditedWhileItRan` fails without the fix.
