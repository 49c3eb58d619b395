# Bug 118: `weft node give-up` let a disk that was known to be old lead

## How it showed
A tester of the fix of [bug 49](bug-49-a-majority-waits-for-a-dead-sequencer.md) grew a network from one sequencer to three, killed them, and started the first on a disk from before that. Its memo showed that the disk was old.
The command still gave up the other two, though it promises to refuse then. The sequencer began a second log, which a gateway's proof stopped.

## Cause
The check for a majority of whole disks ran only if a *voter* was named. On the old disk the others were not voters yet.

## Fix
It runs whoever is named.

## Tests
`TestADiskThatIsKnownToBeOldGivesUpNoLearner`, and with real processes `TestADiskFromBeforeGrowthCannotGiveUpTheOthers`. Both failed before.

## Cost
None.

## Review
A tester who had not written the fix read it, and reran its two tests. The check only refuses more than before, and a refusal gives up nobody at that sequencer.
A peer that has not answered counts as whole at first, but the count is made again before the survey ends. Nothing was found.
