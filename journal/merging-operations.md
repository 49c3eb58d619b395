# Bringing recovery, machines and imports together

## The problem

One line taught recovery to work from any survivors, gave snapshots parity, and closed leaks in the units and on the ops port.
[The faster design](the-faster-design.md) brought imports, delegations, removed groups and machines that run what the log assigns.
Neither knew the other. Once the conflicts were settled, all of the backup's tests passed, and each fault below was still there. They were found by reading.

## Faults

| Fault | What it cost | Test |
|---|---|---|
| A ledger that was taken from a sequencer forgot who had delegated | **A wrong answer:** such an account's call of itself ran no code. A counter showed 203, and not 204 | `TestAnImportedNetworkComesBackFromASequencerAndHostsWithoutHistory` |
| That ledger took the number of groups for the highest number | After a removal, the last group passed for idle, and its restore skipped entries. In the test its host never became ready | `TestSplitAndRemovedGroupsComeBackFromSurvivorsWithoutHistory` |
| A recovery took removed groups from the old file, and nodes from the newest list | It demanded the state of a group that was gone | The same |
| A recovery needed the import in the backup | An imported network could not come back without a backup | `TestAnImportedNetworkComesBackFromOneSequencerWithoutABackup` |
| Nothing checked a group's part of the import before the old log was ended | A recovery succeeded whose restore could not | The same |
| The backup's import had no parity | One bad sector lost the last copy of the first nonces and code | `TestParityMendsTheLastCopyOfAnImport` |
| History's first block was taken to be 1 | An imported network said that it had dropped blocks, so no archive host could be removed or built again. A drop of the old chain's blocks was noted | `TestAnImportedNetworkDropsItsFirstBlocksAndComesBack` |
| A node's token for private metrics came from its own key | A machine makes that key for a healed node, so Prometheus had another token, and teams' figures went missing | `TestPrometheusGetsTheTokenOfANodeThatItsMachineHasCertified` |
| The machine's unit hid history's folder, and did not wait for the clock | A history node could not write a shared folder | `TestEachMachineThatMayRunHistoryMayWriteItsStore` |
| Nodes keep their names on other machines, and `host-7-3.m5` says who may sign for it | After `weft recover --machines`, some other machine could pass for it | `TestNoOtherMachineMaySignForANodeThatIsPlacedAgain` |
| `weft backup` and `weft restore` did not ask whether an earlier release still ran before they converted its files | No way back | `TestNothingIsConvertedWhileAnOlderNodeAnswers`, and once by hand with the third release's binary |

## Choices

None was measured against its alternative.

| Question | Chosen | The other way |
|---|---|---|
| Where does a recovery get the import? | From any place that has a whole part, since the cluster file has its hash. It copies only after all its checks | Copying first. A recovery that then asks would leave a folder that is neither empty nor a backup |
| What if a machine lacks history's shared folder? | `weft.service` binds it only if it is there, and the history node says what is wrong | Requiring it, as a node's own unit does. That would keep all the machine's nodes down, also where no history node runs |
| Names after `--machines` | They stay, and the new machines get higher numbers | New suffixes, which would end quarantines |
| [Replacing the authority](bug-174-the-authority-cannot-be-revoked.md) with machines | No code. The steps pause healing, and hand out the machines' new keys with the nodes' | |
| How many sequencers does `weft init` make? | Five. [Six](six-sequencers.md) need the fence, which stayed out | |

## A wrong guess

The first test of the miscounted groups passed without the fix. With no backup the plan begins from the genesis, where every group still hosts something, so the count was right by luck.
The fault needs a backup from after the removal, a gap after that, and a surviving host that is behind.

## Another first block

All of the backup's tests were also run once with a genesis block of 5,000,000, as after an import. Three failed, each on a block number that is written in the test itself.

## Not tried

`weft.service` has never run under systemd. Its text is checked, and no more.
