# Bug 218: a change of nodes spread a damaged cluster file

## How it showed
A tester of the fix of [bug 188](bug-188-a-backup-with-damaged-settings.md) saw the first case by reading. A developer of the hosts showed it on real processes, and found the others. Each took one flipped bit.

| Whose file | Where | What `weft node` did |
|---|---|---|
| The operator's | The chain id | It listed the new node, gave it that file, and waited for it for ever. Every machine's folder gets such a copy |
| The operator's | A host's group | `replace` made that host's heir in the other group, and removed it. Its own group was a replica short, and nothing said so |
| The leader's | A host's group, name or address | Any change put that into the log's list, which every node took. The host was out of service, and mending the file did not help |

No answer was wrong.

## Cause
The command believed its own file unless the log's list was newer. And the leader builds each change on its own list, which is its file's until the log has a newer. Nobody compared the two.

## Fix
The command states its settings when it connects, as a backup does, so no node answers one whose file has others. It says so after 30 s.

Each request also has the command's list (`ChangeRequest.Known`). The leader refuses if a name has another role or group there, or, under the same version, is missing from its own or has another address (`checkKnown`, in `sequencer/roster/editor.go`).
The error names the node and both files, since neither side can tell which is damaged.

The same damage in both files is not seen. Nor is a wrong name or address in the leader's, if the command's file has another version.

## Tests
`TestNoNodeIsChangedByADamagedClusterFile` and `TestNoChangeSpreadsTheLeadersDamagedList`, in `lab/cases/hosts`, have real processes. All five cases fail without the fix.

## Cost
Protocol: one more field of the request, which an older leader ignores.
`weft node`, `weft upgrade` and `weft operator replace` are refused until the damaged file is mended and, if it is the leader's, that node is restarted. So they are if an address was edited by hand in only one of the two files.

## Review
A tester changed a host's group, address and name in the operator's file, on real processes, and each was refused with the node's name. No good file was refused: not after several changes of nodes, a new operator, two recoveries, or a dev network's resumption with other ports.
Only those fields are compared. A file with another address for metrics, another archive flag, or a node left out was taken, and `weft node list` showed it as it was: [bug 285](bug-285-damage-that-a-change-of-nodes-did-not-compare.md), since fixed. The leader's damaged file was only read.
