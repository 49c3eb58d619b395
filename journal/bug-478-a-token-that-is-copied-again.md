# Bug 478: a token that was copied again founded a second log

## How it showed
Found by a tester of an operator's tools. After an edit, the operator copied each machine's files again, as the manual says. Later all nodes started on empty folders, as with disks that are not mounted. The sequencers founded a new log, and gave out position 1 again.

## Cause
The operator's copy of a machine's files keeps the founding tokens until the first `weft node` command. Nothing on the machine remembered that its token had been used.

## Fix
The note of [bug 4](bug-04-an-old-disk-leads-a-second-log.md#the-residue-shown) is now written as soon as a sequencer has a log, and names the network's authority. A token counts for nothing beside a note of the same authority.
`weft certs` can't withdraw the tokens itself, since it can't tell whether the network has run.

## Tests
`TestATokenThatIsCopiedAgainFoundsNoSecondLog` fails without the fix. The tester's case on real processes was run once more, and passed.

## Cost
One more synced write at each sequencer for each change of the roster. To begin a network again under the same certificates, delete the notes too.

## What is left
A copy that first deletes the machine's folder deletes the note too. Then only the other nodes keep a second log from being founded, as before.

## A recovery revived a token
A tester of the fix copied the tokens again, recovered the network, and started the sequencers before their restore. They founded an empty log, since the note voids a token only under the same authority.
`weft init` and `weft certs` now write the authority's hash into the machines' tokens, and a token that names another does not count. One that is made by hand is empty, and counts as before.
`TestATokenOfAnotherAuthorityFoundsNoLog` fails without the fix, which costs nothing.
