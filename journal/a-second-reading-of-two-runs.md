# A second reading of two runs

Of `8e531515`, worst first. Paths are under `internal/`.

## Wrong answers

**1. One wrong machine outvotes a sound one.** `attempt/agreement/reruns.go:122`, `agreement.go:245`. *Read, not run; sure.*
Machine A has most sequencers and the finisher. B, the only other one up, has three nodes or more, all wrong alike. Every node is asked, and no pair is apart, so `mayShare` is set although B answers. It admits two processes of *any* machine, and B's come first. The client gets B's outcome, and A's gateway goes into quarantine. The simulation never has such an A. A busy machine's NotReady also counts as silence.
Fix: share only on the finisher's own machine, never against another machine's run, and never after NotReady. Simulate two machines.

**2. A helper is excluded by node, not by machine.** `attempt/agreement/agreement.go:254`. *Read, not run; sure.*
A gateway computes a precompile wrongly, and a lane remembers that. A forerunner on the gateway's machine repeats the fault, and matches the lane. If a sound one answers first, the lane is blamed, and the gateway stays.
Fix: compare machines, also in `Open` and `canMatch`. Before blaming a helped run, repeat it independently.

**3. A copy votes again (bug 361).** `host/audit.go:69`, `catchup.go:119`, `store/checks.go:60`. *Read, not run; sure.*
A host has a wrong result, stored by version 3 or spoilt after its match. One replica is away, and the other copies the result. The two then condemn the right store. Their vote raises `Checks.Through`, so a restore skips it too. The upgrade also forgets version 3's `Copied`. Bug 565 says that tallies and restores find these.
Fix: bring back abstaining until an independent tally agrees, with its tests.

**4. The sender is computed once.** `gateway/draft/task.go:72`, `attempt/rerun/rerun.go:34`. *Read, not run; fairly sure, and not new.*
A gateway recovers a wrong sender from a signature with nonce 0. Every other run takes that sender, and agrees. Only `weft verify` notices.
Fix: have the second run recover it. Until then, list it in bug 565.

**5. A host overrules an agreed settlement.** `host/engine/agree.go:58`. *Read, not run; likely.*
A relay's copy of an entry is bad. The second reading may use the same relay, and the rerun gets that copy too. The host stores what contradicts the receipt.
Fix: read again from another relay.

## Progress and blame

**6. A group's last working host can be stopped.** `host/engine/agree.go:79`, `sequencer/roster/quarantine.go:93`. *Read, not run; sure.*
A replica that is empty, stranded or disputed answers `Stock`, so the host reports itself. A finisher that outvotes its rerun does not ask at all. One wrong run that reached nobody also stops the last gateway or history node.
Fix: let the leader spare the last *ready* node of each job.

**7. One paused node holds up a case.** `attempt/agreement/reruns.go:92`. *Read, not run; sure.*
A rerun goes to a paused node, and each other node refuses once, as heavy ones do after 50 ms. `asked` is not cleared while a rerun is unanswered. The case and its chain wait 3 to 4 s, until the connection drops.
Fix: don't count overdue reruns.

**8. Heavy reruns hold up light ones.** `attempt/agreement/reruns.go:84`. *Read, not run; likely.*
Without forerunners, two entries of 16 million gas fill a node's window for light ones too. Fix: two windows.

**9. A settlement's checksums are computed once.** `attempt/finish/worker.go:204,226`. *Read, not run; rare.*
`Sum` hashes anew, and covers neither `Digest` nor `Receipt`. If either is wrong, history never seals that block, and nobody is blamed. Main stopped the source. Fix: cover both.

I found no way round `release` or `finalize`, and no queue that grows without bound.

## Tests and promises (read, not run)

Replaced as strictly: the finishers' tests, the wrong runner, `TestPlantedWrongRuns` and the planted bugs. The pool's transcripts and the lanes' tests were not read.

Not as strict:
- **Bug 361's four tests** are gone, though their fault remains (3).
- **A lone host.** `TestALoneHostGivesNoValueThatItHasComputedWrongly` passed. The same steps are now bug 565's marked test. `…GivesNoWitness` is gone, and `…IsPutRight…` now plants where nobody reads. For wrong runs the new tests are stricter. For bad memory and version 3's stores, a promise is lost.
- **A tie.** `TestATieEndsWithoutTheThird…` is gone. The group now stays down where it recovered. That is safe, and rarer, but weaker.
- **A restore** runs almost no stored result again, since storing raises `Checks.Through`. That is sound but for 3. Bug 565's table omits that records without a digest are restored on one run.
- `TestAHostNoticesAWrongInput…`: only the store's report is still tested, and nobody objects.
- `TestEveryRunIsMatched…` has "at least" for "equal", and counts requests as matches. A settlement that comes after a ruling is never compared (`host/schedule/settle.go:84`).
- **K8** lost "one faulty replica stops nobody". One objection now suffices, and the leader checks nothing.

`docs/promises.md:63` omits that two processes may do. `docs/quarantine.md:34` promises more than 6 keeps.

**I would not sign before 1, 2 and 6 are fixed, and 3 is fixed or listed as open with a marked test.**

## Since then
All nine are fixed: see [the finishers' side](two-runs.md), [the hosts'](two-runs-at-hosts.md) and [signers](signers.md). Bug 361's tests, the lone host, the tie and K8's sentence are back.
The lone host and the tie are narrower than they were: they go by agreed settlements, and so find no wrong result of an earlier release. The last three items of the list on tests, but for K8, are as they were.
