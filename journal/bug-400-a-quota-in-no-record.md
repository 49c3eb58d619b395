# Bug 400: the anonymous quota was in no record

**Fixed.** A tester of the operator's work found it.

## How it showed
A network was killed in its first 20 s, and started with `anonymous.deploy` turned off. A deployment's receipt went from success to failure, under the same block hash. More often the log stopped as forked.
One sequencer that restarted with the edit differed from the others for good, and the fork came with the next transaction without a key, or with the upgrade from the first release.

## Cause
Until its first snapshot, a sequencer derives every batch again at each start, from a machine that took the quota from its own cluster file. The quota decides `NoDeploy`.
No later record was there to show the difference in the last batch. The sequencer's memo did show it, but a proof from the same record was taken for the witness's mistake.

## Fix
The first request of a log's first record is now an ordinary change of the team `anonymous`, to the leader's quota (`Machine.Opening`). That needs no new format or rule.
Until the log follows rules 3, every new leader makes that request. So sequencers of an earlier release that differ unseen come to agree, in the very record that switches from rules 1.
A sequencer that derives another batch from a record than its memo has now stops, before anybody hears of the batch.

| Option | |
|---|---|
| Add the quota to `GenesisHash` | Refuses every existing folder |
| A new field in the proposal | The second release can't read it |
| A change of the team, in the first record | **Chosen** |

The rules read nothing else of the file but the number of groups and the genesis, which labels and connections compare. The time, the seed, `Full`, `Crowded` and the limit on filters are in the records.

One case is left, since its quota was never recorded: a log that an earlier release began, and ran for under 20 s, and whose file is edited before this release has made a snapshot.
It stops as forked, and undoing the edit mends that. Only its last batch could change unseen, and only if the sequencers' machines have restarted too.

## Tests
`TestAnEditOfTheAnonymousQuotaChangesNoBatch` fails without the fix. `TestNoSettingButTheGenesisDecidesABatch` edits every other field of the file, so it will catch a new input.
`TestASequencerThatDerivesARecordInAnotherWayThanBeforeStops` covers the memo. The fix costs one small request for each leader.

## An earlier release's first 20 s
The fix does not cover an earlier release's first 20 s. `TestAnEditOfTheAnonymousQuotaChangesNoBatchOfAnEarlierRelease` shows that, and is expected to fail.

That test can't pass under any rule. An earlier release wrote the same record whether its file allowed deployments or not, and gave two different batches. Old batches must not change, so the new binary must give both from that record too.
To keep the quota in the folder from the first start on does not help, as the edit comes before that start. The relay's archive has the old batches, and is what stops the log as forked.

## Both quotas are tried
**Fix** (`sequencer/raftstore/anonymous.go`). Entries show only whether the quota allows deployments, and under rules 1 not even that. Each record has the hash of an earlier batch.
So a sequencer without a snapshot first derives its stored records with the file's answer. If that contradicts a record, its memo or its archive's end, and the other answer contradicts none, it takes the other. `weft recover` does the same, by the records.

**Tests.** `TestFaultsAsTheSecondReleaseIsLeft` begins a log with the second release's binary, and stops as forked without the fix. `TestAnEarlierReleasesQuotaIsToldByItsHashes` has both edits and both kinds of evidence.

**Cost.** Such a log's records are derived up to three times at a start.

**No fix at the start for the rest.** If the first transaction without a key is in the very last batch, and power was lost before the archive had it, every file of the sequencers is the same under both quotas. The marked test shows that, and stays.
A sequencer that gets that transaction only from a leader with the other quota still stops as forked. A tester showed that, and that to undo the edit is not enough: the sequencer has derived the wrong batch before the leader's hash comes, and its memo keeps that.
By reading, so does an edit of the other limits after `weft team set anonymous` in those 20 s.

## Other nodes' proofs choose too
**Fix.** If its own files fit both quotas, and those give different batches, a starting sequencer asks the hosts, relays and history nodes for their proofs. That takes up to a second, in this case alone.

**Tests.** `TestAnEarlierReleasesQuotaIsToldByAHostsProof` fails without the fix. The case was not run on real processes.
`editAYoungLogsQuota` checked nothing if the old release had had time for a snapshot. It now runs a build of that release which puts the snapshot off, and fails if there is one.

**The leader's hash is late.** It comes one record after the batch, which the follower has by then given to its relay and its memo. To choose by it, the follower would have to hold that batch back until the next record.
But the leader may die first, and the follower must apply its whole log before it can lead. Then nothing tells it the quota, so this would only narrow a stop that a wipe mends.

**Why the rest has no fix.** If no node that has seen the last batch answers, all in reach is the same under both quotas. To wait for one would stop an unedited network whose last batch nobody saw.

## An attempt to go by the leader's hash
A second developer built it in its simplest form. A sequencer that has stopped as forked has the leader's hash in its stored records.
At its next start it let those outrank its own memo and archive, dropped both, and derived the log with the other quota.

It ran on real processes, once for each case: three sequencers of the second release, six hosts and no relay. One follower was upgraded with an edited file, the hosts were restarted, and then came the first deployment without a key.

| The deployment came | The follower, after a restart | The hosts |
|---|---|---|
| at once | followed the log again | Two had read the wrong batch from it, and stayed stopped as forked |
| 25 s later | stopped again: its own first snapshot had the file's quota | Two stopped likewise |

So it mends one node, in the 20 s before that node's snapshot, and not the nodes that have read from it. It also lets a sequencer forget a batch that it has given out, which its memo is there to prevent. It was left out.
The client got the right receipt in both runs.

A whole fix would have a follower give out no batch, and make no snapshot, until some hash has shown the quota. A log that has no transaction without a key never shows it before rules 3. That was not built.

## The operator is asked
**Fixed.** The trials of both quotas are gone. A sequencer whose log has no snapshot, and begins with a record of rules 2 that does not set the quota, [asks](asking-the-operator.md) whether the file is unchanged, before it derives anything.
The question shows the file's quota. It comes at each start until the first snapshot, and a later release's log never has it.

`TestAYoungLogOfTheSecondReleaseStartsOnlyOnTheOperatorsWord` takes the place of the marked test, which no rule could pass. `TestFaultsAsTheSecondReleaseIsLeft` has that release's binary.

**Cost.** `weft recover` goes by the cluster file for such a log. After an edit it fails at the first hash that differs, where it used to try the other quota, and as before nothing checks the very last batch.
