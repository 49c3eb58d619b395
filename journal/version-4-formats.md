# Version 4's formats

## The problem

[The faster design](the-faster-design.md) was built on the second release, and changed what version 2 means: records, batch hashes, digests, results and the archive.
Meanwhile the third release went out. Networks of versions 1 to 3 must open with the hashes and digests that they have.

## The choices

| Question | Chosen | The other way |
|---|---|---|
| Do two releases talk? | No. Wire 4 only, and the upgrade stops the network once | Adapters for `Follow`, `Tail`, `Submit`, `Updates` and offers, and both forms of the snapshot |
| What if only some nodes were restarted? | A node leaves an old folder untouched while any older node answers (`awaitOlderNodes`) | Converting at once, which leaves a network that neither binary can run |
| How are old values read? | By the live types. New fields come last, and are left out while empty (`packing.GrownTuple`) | A frozen copy of the types, as [for version 1](freezing-version-1.md), with a conversion for each |
| Where do rules differ? | One table of named steps, and `rules.Has(step)` where the rule stands | Comparisons with version numbers, which don't say what changed |
| The archive | Segments, converted on opening. The converter could already read the layout of versions 1 to 3 | The old archive behind the new messages. That needed an adapter, but would not have had bug 362 |

The first leader of this release switches the log to rules 4 with its first record. So no new record has older rules, and delegations (EIP-7702) need no step: no old record has one.
Old records are decoded whole, packed in memory, and applied by the same code as new ones. Only the batch's hash unpacks them again.

None of these options was measured against the other. They were chosen by the amount of code that they need.

## What merged without a conflict, and was wrong

| Fault | Why |
|---|---|
| `Claims` had another MessagePack layout | Old hashes and history's records cover it. The new layout is now only inside packed attempts |
| A credit that came before its settlement was lost | The packed path gave the teams an entry without its position and groups |
| A void of rules 1 could not be found by its hash | The archive took the earlier rules to be one less than the present ones. A log can go from 1 to 4 |
| A check read the applier's index | In a pipeline that runs ahead of what has been applied |
| Unsealed batches of version 2 could not be read | Their first byte stood for a new encoding |
| The golden logs checked only version 4 | Their loop began at the version that is written |

## The evidence

- The golden logs of rules 2 and 3 pass unchanged, with their replies and snapshots. They fail if old batches are hashed in the new way.
- On the stored network of each release, in `lab/upgrade`: Raft's records give the stored batch hashes, entries run to their stored digests, and a relay's converted archive and journal hold the Raft log's batches.
- `TestEmptyStoredTypesAreThoseOfEveryRelease` fails if an empty new field is written.

## Another log's archive
A relay opened an unmarked archive to read its tenures, and opening converts it. So it had changed another network's archive for good by the time that it refused it.
It now reads the tenures without opening the archive for use (`logstore.TenuresOf`). It still sets a flipped bit of the catalog right first: otherwise an archive that could not be read here would pass for damaged, and then open unchecked.
`TestAnotherLogsArchiveIsRefusedBeforeItIsConverted` uses version 2's sample, since version 1's archives have no tenures.
