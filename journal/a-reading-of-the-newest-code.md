# A reading of shared runs, spills, uploads, signers and deadlines

A second reading, for wrong answers and losses, and of the tests that changed after `caf15089`. Those of two runs before `612f6442` [had had theirs](a-second-reading-of-two-runs.md).
It was short. **A verdict rests on reading alone, unless it names a test that was run.**

## The code

| Question | Verdict |
|---|---|
| Can a replica store, serve or vote for what only one machine has run? | No way found. A told outcome is unpacked on the replica's own entry and inputs, and needs the digest of an agreed settlement. It then passes `Finish` and the relay's checksum like a run. Groups come from the replica's own claims, steps of a move are never deferred, and nothing told outlives a restart |
| Out of order? | No: only `Prefix` stores, as before |
| A kill or power loss during a spill | None found. A spill is one batch or one ingestion, with its head. A flush comes before each ingestion, so code and earlier spills are durable first. Pruning deletes only after a spill has saved the new oldest position |
| A reader that sees a mix | None found. A read of the past skips a generation that is too new, the cache's ticket covers a spill's end, and an old head reads no pack beyond its own `spilled` |
| Can `--keep` delete what a kept backup needs? | It could, in a folder that had lost its policy, which was being mended as I read. Such a folder that is then given only `--upload` falls back to one day. Sweeping follows the group's own upload, and lists snapshots under the lock that renames them |
| A difference against a base that is gone, or another's? | No: the base is read back by its checksums, in a directory of this series and group. Two running copies of one folder would sweep each other's layers. Only the manual forbids that |
| Is a kept backup usable? | **Not after an upload on an idle network: [bug 569](bug-569-an-idle-upload-spoiled-its-snapshot.md),** now fixed |
| Signers that are checked only for unknown senders | Sound, within [bug 565](bug-565-what-two-runs-do-not-catch.md). One case there has grown: "invalid" is one gateway's finding, and now ends in "(final)" |
| Can what was refused as final still run? | No other way found. "Nonce too low" needs the leader's word and a search. An expiry asks the log after its head has passed the deadline |
| Can what was replaced still run? | Only as another copy of its bytes, so that refusal rightly says "(not final)" |
| Does one of two rivals always run? | **No, and the manual said so.** The old one is refused before the dearer one is run, which may then lack funds or expire. go-ethereum checks the funds first. The manual and S12 now say "at most one" |

## The tests

**Restored, and run.** All pass, so no loosening had hidden a fault.

| Test, in `gateway/txpool` | What had gone | Now |
|---|---|---|
| `…NeedsItsSendersSteadyApproval…` | It sent the second call only once the first was saved | Both ways, with the old limits |
| `TestABusySenderStaysOnTheShortPath…` | Deleted with the short path, though its "no voids" did not depend on that | Back, without the count of calls on that path |
| Bug 318's marked test | Its chain went from 318 calls to 370, to stay at the edge. That is sound, but nothing held the gain | 318 calls have a test without a mark |
| `TestAnOfferAfterARestart…` | The check that its two cases differ | Back |
| `TestAReplacementThatCannotRunHoldsNothingUp` | It was narrowed to equal prices, since a dearer rival now replaces for good | The dearer case has a test again: a third transaction takes the nonce |

**As strict, or changed with a behaviour on purpose.**

| Change | Why it is sound |
|---|---|
| A host waits by `Stored`, not `At` | A real host's `At` is capped by its `Stored`, so the two conditions are the same |
| The flood sends nonce 0 first | Its made-up hashes would fail the check of signers. Its size and limits are the same. No test now has such a flood from an unknown sender |
| Four tests of hosts censor `Entries` | They are of ties and votes, which the log would now decide first. Two tests hold the uncensored case |
| Planted bugs that expect an objection | A second run outvotes them, so no promise can break. The seeds still have to catch each |
| Storms with a lasting fault | Only added. It ends halfway through the busy time |
| The judge's new refusals | Each needs its reason: a block that is late, or the named rival's price. "(final)" is a new rule. It reads no deadline from `eth_sendRawTransactionConditional` |
| `host/runner`'s tests | Spoiled outcomes are in `TestAToldOutcomeIsTakenOnly…`. The record and payer are no longer told. The rota, the outbox and the relay's skipping went with their code. A host that is catching up has only a unit test now, of `IsRecent` |
| Recordings and replays | Went with their code |
| A passer-by for each contract | Only added, and each is judged. The seed and limits are the same, but later draws differ |
| The state tests' second runner | Stricter: each case runs twice |
| The detector: 60 ms in 100 is slow | On purpose, and the well cases are more |
| The lanes' division | The same cases on two levels. The wait for the old seat's last writes is now timed in steps of the census |
| The store's model test, and `TestAHelpedRunIsRepeated…` | The same seeds; one case more |
| Filters and the signer across a recovery | The manual says that both end. Only filters from before are excused, and only from lasting: what they give is still judged. Each log's first proof names the signer, as the only log's did |
| S8, with bug 549 | Looser than before, and just what is promised: "already known" once a client has had this transaction's receipt or hash |

**Weaker, and not to be restored.** Steady calls are first come, first served only at each gateway, and within 10 ms, not 2. No queue is common to the gateways any more, and the manual says so.
Steady calls that revert, or wait for the next second, no longer have to skip a prediction.

Not read: the pool's recorded transcripts, the store's benchmarks, and the workloads.
