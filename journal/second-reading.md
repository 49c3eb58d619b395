# A second reading of the tests that changed after `48af630c`

No fault test's limits, timing, workload or seed may change, and a replaced test must be as strict. A reader who wrote none of the changes went through every changed test, rig, judge and script,
from the fake clock to the fixes that ask the operator. A script left out the three lines of `clocktest.Run`, the `slow` tags and new tests, which left about 4,000 lines of differences. [Earlier verdicts](loosened-checks.md) have their own page.

## Weaker, and mended

| The change | Why it was weaker | Now |
|---|---|---|
| The search for a wrong bit or byte in an earlier release's last record went, with its tests and the mark of bug 414 | A lone sequencer and `weft recover` had stopped at that damage, and now lost the record in silence | [The search and its tests are back, and a lone sequencer asks](bug-414-damage-is-taken-for-the-logs-end.md#the-search-is-back-and-a-lone-sequencer-asks) |
| Bug 173 was listed as fixed, with a note on removed nodes | A note is no fix | It is a known issue, with a marked test |
| `replaceOperatorBeside` took `ca.key` from the old operator, and accepted any error about a revoked certificate | The lapse of a lease has such words too. So the test of a host that hears the command would pass if the command told it nothing | That test has the key again, and demands `Denied`: it fails if the command tells nothing. The test of a host that hears nobody keeps the thief without the key: whoever has that is the authority |
| The traders abandon a send that says "will execute" | The third release says "is saved", so in the rolling upgrade they resent those, and its gateways had none to finish alone | Both count |
| `platform/health` took a `wait.Mutex` for its `sync.Mutex` | `scripts/race.sh` chose packages by their import of `sync`, so it dropped that one | It also takes those that import `wait`, which adds three more |
| `resume` accepted any rules from 2 on | A log that took new rules without `weft upgrade` would pass | It demands each release's own |

The manual also still said that a snapshot within the first release's blocks passes, and the list of bugs had two rows each for 414, 415 and 451.

## Changed with the behaviour, or as strict

| The change | Verdict |
|---|---|
| Bug 147's marked test became `TestNothingThatIsSentAfterAnAcknowledgementRunsBeforeIt` | **With the behaviour.** A void attempt still has an earlier position, but no client gets a hash for it. The judge's P1 is stricter |
| A plain resend expects "already known"; two tests of the API and the fuzzer's sample avoid one | **With the behaviour.** Their other checks are the same, and S8 judges every plain send. The wallets only send more |
| `-third-release` in the rolling test | **As strict.** It suspends only S8, B7 and the new part of P1, which that test never had, and only until the faults end |
| Runs with `-load` tell the judge of kills | **Looser in one point, by the manual.** They get the excuse for bug 86 that every other run had, for the killed gateway and that moment only. `-strict` still fails it |
| The tests of `jsonrpc` claim TLS | **As strict.** That field decides only whether a key is taken, and `cleartext_test.go` has both sides |
| Rigs answer the lone sequencer's question, and call their clocks synchronised | **As strict.** Each gives the old behaviour, so no test is spared a check. The questions' tests turn them off |
| `TestANodeWithAnOldDiskEndsNoWaitForTheOthers` has three sequencers and history | **Another case,** and not the old one fixed. The old case, in which all but an absent group have gone back, stays marked as bug 96 under a new name |
| Two rows of the keepers' table now wait | **Stricter.** Each has a twin with history that must not wait |
| The tests of bug 400's guesses went, with its marked test | **With the behaviour.** The sequencer asks, and the real upgrade fails if it goes by the file. It is the operator who now notices an edit |
| Tests give `--first-recovery` | **With the behaviour.** The same positions are demanded, and bug 313's test runs without the flag |
| The test of damaged empty blocks gives `--join-gaps` | **Looser, with the behaviour.** It also demands the refusal without the flag. In its first case a race decides whether an index covers the segment, so it no longer shows that one needs no flag |
| Two tests also delete `ledger.spare` | **As strict.** They need a backup without a ledger |
| A flipped bit in a port of the only cluster file needs another copy; lost teams come back without keys | **With the behaviour.** The first was a guess. Both demand the refusal first |
| Bug 33's marked test became one with history | **It guards nothing new,** and passes on the old code. The tests of `weft init` and of the status guard the change. A network that has no history can lose a group as before, so the marked test is back, and that remainder is listed |
| `TestAnEmptiedGroupsOwnStoreIsConfirmedByHistoryOrAReplica` | **With the behaviour.** It guards against refusing too much, so it rightly passes on the old code. A store that nothing confirms was taken, and now has its own test |
| `TestFaultsAsTheSecondReleaseIsLeft` names `d9dab741` | **As strict.** That is the commit that it ran, and the third has neither fault. The rolling test moves on to `48af630c`, since only adjacent releases run together |
| `TestOrphansComeInPages` and `Rig.Pruned` sleep between looks; `Rig.Last` is the highest position | **As strict.** No fault or limit depends on those pauses |
| Planted bugs | **All 17 are still shown,** and two more, each by a test that must fail with given words. Six also run under the judge. For the others, only its lies show that the judge would notice |

## The fake clock

Computing takes no time there, and no kernel carries the bytes. So we undid the fix that each of the likeliest tests guards, with `go test -overlay`. **All 14 failed, each for its own reason.**

| What was undone | The test | Its failure |
|---|---|---|
| The bound on outcomes in memory (64) | `TestABacklogOfLargeOutcomesTakesBoundedMemory` | It holds 571 MiB |
| More patience for each new engine (492) | `TestAHostThatIsSlowToWarmUpStaysWithTheLog` | It never runs a stretch itself |
| Keeping code for its run (304) | `TestCodeThatWasLoadedAheadIsStillThereForItsRun` | 2,000 pieces fetched again |
| One retry for an input (31) | `TestManyFailuresForOneInputBringOneMoreTry` | 81 questions in 2 s |
| Waiting while bytes arrive | The three tests of a narrow line, for results, the log and a snapshot | Each times out |
| Bearing with slow links (172) | `TestALargeRecordIsSavedOverSlowLinks` | No leader |
| Noticing a hanging disk (38) | `TestALeaderWhoseDiskHangsHandsOverAndSaysSo` | It never says so |
| Keeping records until their snapshot is saved (48) | `TestALeaderWithAGapDoesNotStrandItsFollower` | Nothing saved in 30 s |
| Passing over a suspected lead (158) | `TestNoOutcomeWaitsForALeadThatIsSuspected` | Each outcome waits |
| Probing before a large request (511) | `TestALargeRequestIsNotSentRoundDuringAnElection` | 63 copies |
| Answering clients apart (67) | `TestOneClientsManyAnswersHoldUpNoOthers` | The other gets no answer |
| Turns for large requests | `TestOneClientsLargeMessagesDoNotAllStartAtOnce` | Too many at once |

Of the test functions at `48af630c`, 27 names are gone. All are above, or were renamed, or tested the old schedule of the slow tests. The slow script finds `Fuzz` functions too.

**What these tests no longer reach by accident.** A page that ends because its search has computed for too long, as in history's `searchTime` and `replayTime`, and the time that a search reports as its cost, which is now zero.
We found no test that asserted either. And whole networks no longer use the raw sockets of `rpc` under the race detector: only that package's own tests do.
