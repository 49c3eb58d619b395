# Bug 5: one empty disk founded a second log

## How it showed
A network began with one sequencer and grew. Its first machine kept its first cluster file, and got an empty disk. The sequencer found only itself
in the file, and founded a log, which that machine's host and gateway followed. Saved transactions had no receipts there, and ran again.

## Cause
Sequencers founded a log whenever all those in their file were empty. That is also how a network looks to those that have lost it.

## Fix
Founding takes a token, which is used up. `weft init` and a new dev network write `founding/NAME` beside the cluster file. At its first start the sequencer notes the
token in its own folder and deletes it; it refuses to start if it can't. The note ends when the log has a name. A change of nodes deletes the operator's copies of the tokens.
And even with a token, a sequencer first asks all nodes, and founds nothing if one knows a log's name.

A sequencer that may not found says so on `/readyz`. It takes a newer list of nodes from any host, relay or history node that has one, and then catches up.

## Tests
`TestALogIsFoundedOnlyOnce`, and `TestTheFirstMachineOfAGrownNetworkBeginsNoLogOfItsOwn`.

`TestNewLogIsNotMistakenForTheOld` and `TestABackupBelongsToOneLog` relied on wiped sequencers' beginning anew. They now give them new tokens, and keep
the old log's nodes out of earshot until the log is founded. All their checks are unchanged, and the first also demands that nothing is founded before.

## Cost
A cluster file that was written by hand needs tokens made by hand. The systemd unit may write to `/etc/weft/founding`; that line was not tried under systemd.
Sequencers that are all wiped now wait, where they began anew. Founding waits up to a second for nodes that neither answer nor refuse.

## Attempts that failed
At first a dev network got its tokens only if it had no cluster file yet. The check of the promises writes that file itself, and could start no network (bug 78).
Now it gets them if it has neither certificates nor a node's folder (`TestOnlyANetworkThatHasNeverRunMayFoundALog`).

A command to found the log was rejected, as every script that starts a network would have needed one more step.

## Review
A tester who had not written the fix found that the documented way to run in a container mounts `/etc/weft` read-only, so no new network could have started there. That was found by reading, and `docs/release.md` now mounts the tokens' folder too.
By reading, a kill between noting the token and deleting it, or before the log has its name, loses nothing. A kill just after founding did: [bug 94](bug-94-a-founder-dies-before-its-first-write.md).

The two changed tests are as strict as before. Each only adds the steps that a second log now takes, and keeps every check of how the old log's nodes refuse it.
