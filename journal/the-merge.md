# The merge of the faster design

[The faster design](the-faster-design.md), `24a10cf7`, and the third release had both grown from `d9dab741`. One carried nearly twice as much, and the other had about 130 fixes.
They were joined by one three-way merge, in which 189 files conflicted. This page has what was decided and found, part by part. Paths are under `internal/`, unless they begin with `lab/`, `cmd/` or `scripts/`.

## How it was checked

- [The first full run of CI](full-runs.md) failed in one test, which was [a fault](bugs.md) (554), and on one link. No slow test failed, and the race detector found nothing.
- [A second reading of the tests](the-merges-tests.md) found three that had become weaker. One had hidden a lost fix.
- The stored networks of all three releases open, and the one stop has been tried from `48af630c`'s binary.

The parts below say what had been run when each was handed in, which was before those checks.

## What it carries

Three alternating runs of `scripts/versus.sh saturated` on 32 cores, with the merged tree's generator. Every receipt was checked and right.

| tx/s | `48af630c` | The merge, `8b1641e8` | Medians' ratio | CPU for each, µs | Void |
|---|---|---|---|---|---|
| `hot-pool` | 18,686; 21,090; 20,759 | 31,793; 35,823; 41,126 | 1.73 | 1,192 and 664 | none |
| `market` | 13,265; 17,047; 17,137 | 26,155; 27,666; 30,609 | 1.62 | 1,447 and 869 | 0.08% and 0.32% |
| `peak` | 15,719; 16,520; 18,315 | 30,446; 28,259; 32,904 | 1.84 | 1,485 and 811 | 0.06% and 0.55% |

The machine's neighbours grew quieter from run to run, so the first pair's cores waited 113 and 27 s, and the last pair's 6 and 2.
The last run is within 8% of what the faster design alone had carried on another day: 43,196, 33,042 and 33,379. We had feared the relay's sums, the second encoding of shared outcomes, and `checkInputs`, and did not need to look.
The same was repeated at `921b29c1`, after the fixes that followed the merge, on a much noisier machine: [the results](../docs/results.md#one-machine). The medians' ratios were 1.70, 1.77 and 1.70, but three of the six later pairs of `hot-pool` and `market` fell under 1.6: 1.52, 1.56 and 1.47.
[On 400 groups](where-the-time-goes.md) it ends near 35,000 tx/s.

## Decisions on formats

| What | Decision |
|---|---|
| Versions (`model/compat`) | Rules 1 to 4. **Wire 4 only**, so any older node is refused with "restart every node". Formats 1 to 4, of which 3 never existed. `Written` is 4: folders are marked 4 when opened, and the first new leader switches the log to rules 4 by itself, **from any of 1, 2 or 3**. So never compute the earlier rules as `Rules-1` |
| Steps | `rules.Has(compat.X)`, from the one table in `compat/steps.go`. Code that deals with version 1 as a whole still says `== compat.Version1` |
| Generated (msgp) encodings | **They stay those of versions 2 and 3,** and the live types read old data. There is no frozen copy. `Attempt`, `Settlement`, `Range` and `SubmitRequest` have their new fields last, and leave them out while empty (`packing.GrownTuple`, `entry/grown.go`). Guard: `TestEmptyStoredTypesAreThoseOfEveryRelease` |
| Claims | `Claims.MarshalMsg` has main's layout (history's records, spared entries, old hashes). The faster design's layout is only inside packed attempts and entries |
| Batch hash | `Draft.Seal` chooses by `compat.PackedLog`. Below it, it unpacks and hashes as main did |
| Outcome's digest | `appendDigested` only with `compat.DigestWithoutGroups` |
| Settlements | `Digest` and `Groups` are empty below rules 4. Relays do without |
| Raft records | Written as: header, one byte (1 if irreplaceable, bug 414), compressed requests. `ProposalDecoder` also reads the whole proposals of rules 2 and 3. `SubmitRequest.Packed` now begins with its number of submissions. A proposal with `Rules: 0`, as in tests, means the newest |
| Sequencer's snapshot | Written with `PackedWriters` and `PackedPending`. The old `Writers` and `Pending` are still read |
| Naming the lane | By `WaitedMs` with `compat.LaneByWait`. `order/lane_gaps.go` is the old rule, only for old records. `finish/stops.go` is deleted, so nobody sends `AllDelayed` |
| Values in `model/stored` | First byte 2 or 4: the live type. A host's result behind 2 is msgp, and behind 4 compact. `stored.Tail` reads the old list of whole batches |
| Relay's archive | **Segments** (less work: `logstore/convert.go` already read the layout of versions 1 to 3). It converts on opening. Hashes are in main's table `'B'`. This brings open bug 362 |
| Relay's journal | Same files. A record is byte 4 and compressed batches. Version 3's records are read too. An unknown record is now reported, and no longer passes for the file's end |
| Address indexes | For all blocks below `compat.IndexedAddresses` (`catalog/addresses.go`). Their merges have no headers |
| Ledger | `Delegated` beside `Voids`, in gob. Both may be nil in old ones |

## Decisions on numbers and names

- `Reads` is method 80, `Checked` 79, `CompareBatch` 143 with only `OtherSide`. `Stall` (75) is gone. The faster design's 68, 93, 124, 145, 146, 174 and 177, and those in `protocol/{fleet,activity}.go`, are unchanged.
- `BlockFull` 13, `OtherDelegations` 14, `NonceHeld` 15. `NextBlock` 11, `AuthorityHeld` 12.
- The checkpoints' pledges are **vows** (`protocol.Vow`, `Vows`, `history/checkpoint/vow.go`). `jsonrpc/pledge.go` is a third thing.
- `protocol/raft.go` and all of `sequencer/consensus` are main's.
- Deleted from the model, so that their users fail to compile: `OutcomesRequest.OnlyChecked` and `.Limit`, `StockReply.Checked`, `CompareBatchReply.SameSide`, `RaftRequest.For`, `Survey.Fence`, `relay.Rigor`, `rpc.CallerKnows`, `finish.Config.Untimed`.
- Left out, and kept as patches: the fence, carriers, the short tail, and its own fix of bug 266. One small part of its consensus went with them, and could come back alone: `catchup.go`, which paces a follower that catches up.
- `ReplayRequest.Reached` is deleted too: main's `CallerProof` does its work.
- **The one stop:** a node on a folder below format 4 first waits until no node of an older release answers (`awaitOlderNodes`, `platform/node/takeover.go`). Only then does it mark or convert anything.
- EIP-7702 has no step: every record that this binary proposes has rules 4.
- [The page on formats](version-4-formats.md) has the reasons.

## Found on the way

All of these merged without a conflict, were wrong, and are fixed. Expect more of their kind above.

| Fault | Lesson |
|---|---|
| The faster design changed the msgp layout of `Claims`, which old hashes cover | Test with stored samples, and not by reading |
| `order.charge` lacked `Position` and `Groups`, which broke unclaimed credits | Main's code reads fields of a whole `Entry` that the packed path never fills |
| `logstore.indexVoids` took `rules-1` for the earlier rules | A log can go from 1 to 4 in one step |
| `needApplied` read the applier's index, which runs ahead in the pipeline | Main's checks assume one goroutine where the faster design has stages |
| The demotion of a voter was lost in `commit` | The faster design moved functions, and main's additions stayed in the copy that was deleted |
| A zone check of main landed inside `tellHealing` | Two additions at the end of one function |
| `ops/verify` took a delegation's pointer for code | Main's EIP-7702 meets each place where the faster design looks at code |
| Unsealed objects of version 2 could not be read | The faster design assumed new networks only |
| Public metrics would have become private | `env.OnScrape` needs the token on main |
| The golden test looped from `Written`, and so checked only version 4 | See that a passing test still covers the old versions |

## Changed tests of the model, sequencers and relays

- `model/protocol`: `TestEmptyMessages...` skips while only wire 4 is spoken, and `TestEmptyStoredTypesAreThoseOfEveryRelease` stands in. `irreplaceable_test` and `record_test` have the packed form and the flag byte.
- `sequencer/order`: `golden_test` encodes replies as their release did (`encodeAsThen`). `attempt_test` advances the clock. One test in `cursors_test` and the transcript `log_indices` are pinned to rules 2. `credits_test` and `logindices_test` use the newest rules. `settings_test` clears `Import` and `GenesisBlock`.
- `relay`: the journal's tests and `narrow_line_test` use packed batches. `proof_test` is main's. The faster design's tests of vouching, the short tail and stand-ins are deleted. Bug 362's mark names its message.
- `sequencer/consensus`: main's tests. Those of the fence, routes and catching up are dropped.
- `history`: `pruned_proof_test` is main's. `catalog/log_test` sets rules, and `activity_test` runs on releases 1 to 3.
- Fixtures only: `platform/health/judge_test`, `ops/verify/network_test`, `platform/node/warm_test`.

## The gateway

Decisions and faults are in `journal/merging-the-gateway.md`.

| Row | Now |
|---|---|
| 29 | `Shards.MayRun` covers jobs, inboxes, hand-overs and resends that wait for their originals. A `wish` goes with each transaction (`txpool/waking.go`) |
| 180, 407, 426 | `confirmRefusal` checks the log's delegations before its dry run |
| 463, 476, 522, 530 | One `catchUps` for all shards. Each shard knows its own orphans. The sender's bound is applied in `joinSender` |
| 72 | `jsonrpc/resends.go` is deleted. `giveAfter` holds back a shed send's answer over HTTP and in batches too |
| 91 | Over HTTP it is fixed by streaming. It stays open for a batch on a WebSocket |
| 306, 457 | Main's, with tests through authorizations and the streamed tracer |
| 120, 288 | The faster design's: 120 is unmarked, and 288 keeps one marked test in `txpool` |
| 244 | `detector.Meter` counts a stop of under 100 ms only if stops took four fifths of the slot. The sequencers use it too |
| 534 | Otterscan's searches end with whole blocks too |
| 409 | `Entry.HasKey`, from `compat.LoggedKeys` on: a flag in a packed entry, and a grown field in msgp |
| Cancelling | `txpool/sender.go`: at one gateway the higher price, or else the later one, goes first |

Existing tests that were changed:

- Deleted with the allowance: `jsonrpc/resends_test.go` and `shed_test.go`. `TestWhatIsShedComesBackNoFasterOverHTTPOrInBatches` stands for `TestResendsOverHTTPAndInBatchesArePutOffToo`.
- `TestAnOfferThatIsRepeatedStillProvesItsRequestNew` waits for the repeat after 2 s without a report, since the pool no longer repeats an offer at a silent lane. It also checks that the lane took it as a repeat.
- `saveFatalCall` (`crash_test.go`) lets the other call be settled first. Otherwise the fatal call is turned down, and never saved.
- `TestALaneThatKeepsStoppingBrieflyIsReplacedToo` has both lines' pauses and demands, and the shorter deadline.
- `TestEveryBlockFitsInAReply` is main's, on a WebSocket. The faster design's form is `TestABlockThatFitsInNoReplyIsStreamed`, with a lower `replyBytes`, since no new block can pass the default. 91's mark moved to a WebSocket's form of its test.
- `TestEveryTransactionOfABlockHasACallTrace` reads over HTTP, as on the faster design, with main's mark.
- The scripted network's `refusedElsewhere` no longer changes its argument.
- `e2e`: the tests of the bridge and the explorer start processes, and `scenarios/ethers.js` derives its accounts from its key. `TestTheExplorerInABrowser` is a slow test on the real clock.

The quick and slow tests of `gateway/*`, `lab/cases/{pool,reads,clients}` and `e2e` have each passed once, on builds from 05:42 to 06:13 and on two busy cores. Not run: the race detector, and the simulation. Left:

- `TestTheDemoInABrowser` waits for "healthy", which the meter's "is slow" spoils on starved cores.
- A request that lies in `submit`'s intake through a pause is not asked about at other gateways (29). Main has the same hole.
- The bounds of `unanswered`, `signers` and `unheardGaps` are each shard's, so their memory grows with the shards.

## The lane, attempts, the EVM and the simulation

| Row | Now |
|---|---|
| 456 | `lane/serial/heavy.go` is new: another core makes the run, and locks each cell as it reads it. The hold stops the short path's writers of those keys too. Scouts have `errand.go`. `holdsHad` is back |
| 91, 322 | `shape.go` compares the count and the bytes. Calls with long logs may take the short path, which gets `NextBlock` like any other |
| 75 | A replay that panics only fails. **The short path widens the open part:** no prediction in the lane keeps out a call that panics only on a newer value |
| 244 | The meter: see the gateway. `fitful_lane_test.go` passes |
| 147, 533 to 536 | `takeTwin` needed no change for the short path. `resend_test.go` now runs there too |
| 358, 380 | Traced and fixed, each with a scripted test and a page in the journal. 380 gave no wrong answer |
| 379 | Open, with a scripted and marked test. Why that seed's finisher took 0.9 s is not traced |

A test in `txpool` that loops takes all of the machine's memory within minutes, and its `-timeout` may not end it. Run new ones under `prlimit --data` and `timeout`. The whole package needs over 8 GB.

Changed tests: in `lab/sim/known_test.go`, scripted cases replace the pinned seeds 1832, 512834 and 524966 (the last is in `lane/serial/cell_test.go`). Bug 371's two marks name their symptoms. `inBothWays` has a third way.

## Hosts, history and relays

No markers. All quick tests of `host/**`, `history` and `relay/**` pass, and so does every test of `lab/cases/{hosts,disks}` (one run each, on busy cores). Under the race detector only 12 tests of `host` have run.

| Row | What was done | Test that fails without it |
|---|---|---|
| One runner and 177 | The runner tells the whole outcome. The replica works out the digest, checks the groups, and has a relay match digest, record and payer with the log (`runner/told.go`, `protocol/resultsum.go`). `FollowRequest.Told` and the reply's `Matched` replace `Skip`. What is not matched is run: entries with moves, pages from a relay's disk | `TestReplicasStoreNothingThatOnlyTheRunnersCopyOfAnEntrySays` |
| 177/361 | Main's checks stay. The outbox's checked position, `starved` and `StockReply.Following` are deleted. A settlement with another digest confirms nothing. `rerun` follows no runner | Main's pass |
| 75 | A crash no longer drops its batch | `TestAHostOutlivesAnEntryThatCrashesTheEVM`, now with 16 entries |
| 489 | `WhileArriving` in both fetchers | Both tests of a narrow line |
| 415, 266 | `claim` comes before `begin`, and a snapshot has both marks. `Rewind` needed no change | Main's pass, and `importer.TestAnImportedStoreIsRewoundToWhatItWas` |
| 486, 405, 108 | No change | `TestNoWriterSeals...`, `TestABlockKeepsTheCode...`, `TestNoProofOrListHasAReceiptThatTheFirstReleaseGotWrong` |
| 421 | No change | `TestProofsAndListsOfKeptBlocksOutlastADrop` passes. A drop with removed groups or an import was only read |
| Foreign archive | `logstore.TenuresOf` converts nothing | `TestAnotherLogsArchiveIsRefusedBeforeItIsConverted` |

**Merged cleanly, and was wrong:** a damaged runner found no stand-in, because its replicas are always a little behind it (look for other code that compares replicas' `Stored` at one moment). A stranded archive host refused gathered reads. `Graph.Unstored` read the entry of tasks that have none.

**Not measured:** the relay's sums (under its lock), the second encoding of outcomes that groups share, and `checkInputs`.
**Left:** a runner's own store can still have a wrong record or payer, which no tally covers, and a replica that catches up may copy that (as on main).

Existing tests that were changed:
- Deleted: `runner.TestResultsAreCheckedUpToTheFirst...` (its mechanism is gone), the faster design's form of `TestAReplicaThatCatchesUpCopiesNoResult...` (main's stays), and main's `TestSpansOfResults...` (`TestPagesOfResults...` replaces it).
- `relay.TestAHostGetsJustTheEntries...` has sums, and from the disk expects all entries.
- `disks/hanging_test.go` waits with `AwaitChecked`. `host`: the two tests of slow and lagging replicas share a helper. Bug 368's mark names its message.
- Signatures and fixtures only: `host/{engine,results,bench}_test`, `runner/outbox_test`, `history/{replay,follow}_test`.

Passing: all of `txpool`, `lane`, `attempt`, `evm` and `lab/sim`, 400 further seeds from 1001, all 27 planted bugs, and five of the lane's cases on real processes (`DoNotStopARealLane`, `DoesNotFreezeTheLane`, `OneHeavyTransactionDoesNot`, and both `ALaneTookFrom`). No seed sent a scout. The lane's rate was not measured after these changes.


## Operations, the commands and the platform

`ops/*`, `cmd/weft`, `platform/*`, `lab/testnet` and `lab/cases/operator` have no markers. So have `docs/{nodes,operators,recovery}.md`. `journal/merging-operations.md` has the faults and choices.

| What | Decision |
|---|---|
| `ops/backup` | Main's, whole, with the faster design's imports and removed groups put in again. Its fix of 266 and its `checkSamePast` are gone: main's `links.go` and `carryArchive` do that |
| The import | `importFinder` takes each part from the backup, from beside the cluster file, from a survivor, or from the backup's parity. So a recovery needs no backup |
| A ledger from a sequencer | `Ledger.AddNonces` keeps who has delegated. `Skip` counts every group that was ever given a range |
| Old folders | `weft backup` and `weft restore` refuse an old backup or node's folder while `node.FindOlder` finds a node. A restore without the node's certificate can't ask, and goes on |
| Units | A listed machine gets `weft.service`, and any other `weft@.service`, as in every existing network. Both have main's sandbox |
| The ops port's token | From the machine's key on a listed machine, and else from the node's |
| Zones | Main's costs are in `model/layout`, so healing, drains and balances go by them. Status has both checks: `WeakZones` and `CrowdedZones` say different things |
| `weft init` | Five sequencers, as on main |
| 174 | No code. The manual's steps know machines and the checkpoints' secret |

**What passes,** with main up to 8395c677: 113 of the 114 tests of `lab/cases/operator`. Just before that: the quick tests of all these packages, and the slow ones of `membership` and `devnet`. Not run: the race detector.

**Rows done:** 174, 430/450 (`roster.CopyTo` in `updateFiles`, `newestList` and `OpenWith`), 452/483, 421 to 425 with imports. `weft restart` follows a link to a new binary.

**Left:**
- No test drops history and then asks for a proof. None has `weft restart` behind a link, or a sequencer's `watchOnlyGroup` after a removal.
- A recovery without a backup takes the list of machines from the given cluster file, since no label has it. A machine that joined later then gets `weft@.service`, until `weft machine add`.
- `weft.service` has never run under systemd.
- CHANGELOG: a new network has one unit for each machine, so `systemctl restart weft@NAME` becomes `weft up restart NAME`.

**Existing tests that were changed:**
- `ops/backup`: `folder_test`, `fork_test`, `sides_test`, `last_copies_test` and `unlinked_test` are main's. So is `lab/cases/operator/unneeded_damage_test.go`.
- `ops/deploy`: the test of six sequencers is deleted. Main's two tests of units clear `Machines`, and new ones cover listed machines.
- `ops/importer`: `round` takes any error for a used nonce, in the new tests that lose history.
- `lab/cases/operator/unsealed_test.go` looks for the signature's last 30 bytes, and not the whole transaction, since the files are compressed.
- `platform/node/takeover_test.go`: its two helpers have moved to `nodetest`. `testnet.AwaitChecked` asks `protocol.Checked`.

## The laboratory, scripts and the manual

No marker is left in the merged tree. Decisions are in `journal/merging-the-laboratory.md`. The two big patches are gone: `journal/the-faster-design.md` says where the parts that were left out are.

| | |
|---|---|
| Passed once, on a busy machine | `lab/lint`; `lab/cases/log`; `lab/upgrade`, but for bug 453's marked test and `TestARecoveryKeeps...`, which were not run here; `TestTheJudgeNoticesEveryLie`; the scenario `random` with seeds 1 and 2; `history`, `three-sequencers`, `lost-zone`, `heal`, `sick` and `cold-start` with seed 2; the catchers of the planted bugs |
| Not run | The other slow tests of `lab/promises`, and its other scenarios; `scripts/promises.sh`, whose edit for a next release was mended; the benchmark in `lab/lanestage` |
| Left | `docs/results.md` and the README's figures are from before the merge, and say so. The one stop was not timed with a large archive |

`promises -third-release` stays, since the load of the one stop begins on that release's gateways.

Existing tests that were changed:

- `TestTheLastReleaseIsUpgradedNodeByNodeUnderLoad` is replaced by the three tests of `lab/upgrade/stop_test.go`.
- `early_test.go`: the empty relay is of this release, and the young log is watched by `eth_blockNumber`, since the test can't speak the old wire.
- `lab/cases/log` has main's forms of four files. The test of majorities also has the faster design's cases of four, five and six.
- `TestAGapMayWaitForAMinuteOnlyAtAGatewayUnderLoad` went with its lenient rule. The scenario `zone-reboots` went with the fence. `cold-start`, `lost-zone` and `sick` have three sequencers, not six.
- On the fake clock now: `jsonrpc/stream_test.go` and `rpc/machine_test.go`.

## Main's last fixes on the new paths

| Row | Seen in the merged tree |
|---|---|
| 96 | `TestAHostThatKeptRunningMeasuresAnOutageOfTheSequencers` passes, and fails if a host's repeated questions, which go through relays, skip `reckoning.hear` |
| 244 | The scenario `stutter` passes on real processes (one run, seed 1; longest wait 1.94 s). It does not judge whether the lane moved. `stragglers`, which pauses a host, has not run |
| 543 | The mark covers the import and the first block. `importer.TestARecoveryFromAStoreAloneTakesNoOtherImport` fails if it does not |
| 544, 546, 548, 551 | Main's tests pass |
| 545 | Main's test passes, and fails without the fix. The fix made another test fail by chance, so a sequencer is now ready only once it has seen the log grow: see the bug's page |
| 549 | Both marked tests still fail as expected |
| 534, 550 | `TestNoAnswerNamesABlockThatStillTakesTransactions` passes with three methods of Otterscan's too. `trace_block`, `trace_filter`, `debug_traceBlockByNumber`, `debug_getRaw*` and `weft_getCheckpoint` joined it later, and passed unchanged |

**Merged cleanly, and was wrong:** the calls of `expectProofs` and `expectAnExplorer` were lost with `lab/upgrade/release1_test.go`. Only staticcheck noticed.
