# Bug 102: a node that knew only removed sequencers waited for ever

## How it showed
The tester of the operator's tools found it. Two of three sequencers were replaced, and the third then got an empty disk, with its machine's first cluster file. It waited to hear from the removed ones,
though its file named live relays. A relay did the same, and so did a host that had merely been down while all sequencers were replaced. So did a sequencer that had only been paused meanwhile, which was found while mending this.

## Cause
A node asked only its usual sources for the list of nodes: sequencers, and for some roles relays. A sequencer asked the other roles only once it had heard all its voters,
and took a stranger's list only during its survey.

## Fix
A node that has not been ready for 3 s also asks the relays, history's nodes and one group's hosts, one each half second (`SeekRoster`). It does not matter why it is not ready, since a removed source may still answer.
A sequencer takes such a list during its survey, as before, or once it has had no leader for 3 s. So it still takes none just as it begins a term from an old disk ([bug 4](bug-04-an-old-disk-leads-a-second-log.md)).

## Tests
With real processes: `TestAnEmptyDiskNeedsOnlyARelayOfItsOldFile` and `TestANodeThatWasDownFindsTheNewSequencers`, which first showed it, and `TestASequencerThatWasPausedFindsTheNewOnes`.

## Cost
Two small calls a second from a node that is not ready, and connections to the few nodes that it asks.

## Review
By reading, and nothing was found.
- A node of another log can't give its list to one that knows its own log: the call is refused.
- A sequencer without a leader may take the true list and then be elected among old disks. That is the case of [bug 4](bug-04-an-old-disk-leads-a-second-log.md) in which it is given the new file first, and has the same guards.
