# Bug 449: sequencers that were deleted from the file still voted

**Fixed.** A tester of settings found it.

## How it showed
Two of five sequencers were deleted from the file by hand. Status was content, and the log stopped at the next failure. Relays whose file lacked the history nodes pruned unsealed blocks, and left a gap for good.

## Cause
Until the first `weft node` command, every node goes by its own file's list, and nothing compared that with the log.

## Fix
While the list has version 0, a sequencer exits unless its file lists just the voters that Raft has. Any node exits if its file has no history node, and its label or the log has one.
Other edits stay allowed: `weft dev` changes ports, and the numbers of gateways and history nodes, in that way. An edit that also raises the version spreads to all nodes, so there status names each voter that the list lacks.

A network that has been edited so must have the nodes put back before it is upgraded.

`TestASequencerRefusesAFileThatLacksAVoter`, `TestANodeRefusesAFileThatLacksHistory` and `TestStatusNamesAVoterThatANewVersionOfTheFileLacks` fail without the fix.

## A wiped relay
A tester saw one become ready with a file that lacked the history node, since it had no label to compare. A relay whose file has no history node now prunes nothing, and is not ready, until the leader's list has none either. Otherwise it exits.
`TestAWipedRelayRefusesAFileThatLacksHistory` fails without the fix. It costs such a relay one call at each start.
