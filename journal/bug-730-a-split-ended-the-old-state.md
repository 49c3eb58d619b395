# Bug 730: a split ended the old state of half of a group's contracts

**Fixed.** A model that tested the operator's tools found it by reading. It was then shown in a quick test, and on real processes.

## How it showed
`weft group split` of a group with archive hosts gave the new group none, and did not say so. One retention later, reads of the moved contracts at any block since the move got "pruned".
The new group also got four replicas while the first group was being repaired, and two if that had lost one.

## Cause
The plan took one number, `Shape().Replicas`: the ordinary hosts that the first group had on the list at that moment.

## Fix
- A group that is split off gets as many archive hosts as its giver. Nothing moves until they are ready.
- Its replicas, and both numbers for `weft group add`, are those of most groups, and the larger in a tie. A host and its listed replacement count as one.
- A missing `ca.key`, which an archive host needs, is refused before the plan is saved.

| Option | Verdict |
|---|---|
| Take the giver's replicas too | No. A giver that has lost a host would pass that on |
| Store the wanted numbers in the log | Exact, but a new format |
| Add archive hosts to a group that exists, for `--to` and `weft balance` | No. That group's own past would have to be built first, which takes hours, and can't be done after a drop of history. The plan names such a group |
| Refuse those moves | No. They work today, and a full disk may need them |

## What is left
`weft move` says nothing of archive hosts. A replacement by `weft node replace` that the log has no grant for still counts, so a network of one or two groups gets a replica too many during it.
A group that an earlier release has split off needs `weft node add --archive`, which builds all its past if history still has that.

## Cost
A split of an archived group takes more hosts, and `ca.key`. A group with an archive host can't be removed until that host has been, which now applies to these groups too.

## Tests
`TestANewGroupGetsHostsLikeThoseOfTheOthers` got the wrong numbers in 8 of its 10 cases without the fix.
`TestOldStateIsStillKeptAfterASplit` reads a moved contract's old state on real processes, and got "pruned" when the new group had no archive host. We had feared that the new archive host would wait for ever after a drop of history. It does not.
