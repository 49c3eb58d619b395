# Bug 285: a change of nodes took a damaged archive flag or metrics address, or a list that lacked a node

## How it showed
The tester of the fix of [bug 218](bug-218-a-change-of-nodes-spreads-a-damaged-file.md) had a file with another metrics address, another archive flag or a node left out taken by `weft node list`.
By reading, it matters most for the flag: with it lost from the operator's file, a removal does not check that another node keeps the old state, and a replacement makes an ordinary host. From the leader's file, the next change would put the damage into the log.

## Cause
`checkKnown` compared only roles, groups and addresses, and only of the nodes in the command's list.

## Fix
Under one version it also compares the archive flag and the metrics address, and refuses a list that lacks one of the leader's nodes.
A gateway's address for clients and a node's zone are not compared. An operator may edit those without a restart of the sequencers, and no data depends on them.

## Test
`TestAListThatDiffersUnderOneVersionIsRefused` fails in all three cases without the fix.

## Cost
After such an edit by hand, `weft node`, `weft upgrade` and `weft operator replace` are refused until the leader runs with the same file.

## Review
A tester looked for honest commands that are refused, with real processes, and found none. `weft node` worked after `weft dev` had been resumed with one more gateway, after additions, replacements and removals,
after `weft dev` had had to change every metrics port, and after a recovery.
