# Bug 450: a later command undid an edit of a gateway's port or a node's zone

**Fixed.** A tester of settings found it.

## How it showed
A gateway's `rpc` was edited, and it served the new port. The removal of another node put the old port back in the file, and the gateway's next restart shut its clients out.

## Cause
A change is built on the leader's list, which then replaces the file's. The leader compared the two lists, but for these two fields.

## Fix
It compares them too. The command is refused, and says how to keep the edit. So such an edit now costs a restart of each sequencer before the next command.
Taking the command's value would spare that, but the leader can't tell an edit from an old copy, which would undo an edit in turn.

`TestACommandUndoesNoEditOfANode` fails without the fix.

## The same in a backup
A second tester found that a backup saved the leader's list too, so a recovery put the old port back. A backup now keeps its own file's port if the gateway says that it serves that.
An edited zone, or the port of a gateway that is down, is still saved as the leader has it. `TestABackupKeepsAnEditOfAGatewaysPort` fails without the fix.

## An edit while the command waits for a leader
A tester read that the file was compared before that wait, and overwritten after it. It is now read again after each wait: `TestACommandUndoesNoEditThatWasMadeWhileItWaitedForALeader` fails without that.
An edit in the moment in which the leader has the request comes too late to refuse. The command then says so, and keeps the file as `cluster.json.edited`. That has no test.
