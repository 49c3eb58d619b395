# One harness beside the simulation

## The problem

At `470fde3b` three harnesses broke networks of real processes: `lab/chaos` with its judge `lab/checker` (4,765 lines), `lab/review` (2,811) and `lab/promises` (5,982).
Each had its own recorder and its own replay on go-ethereum, and there were three switchboards and three copies of a node's `main`. A change to a header or a message had to be made in three judges.
The bug pages say which harness first showed each bug: `promises` 17 times, `chaos` once, `review` never.
And the tests which show that a judge can fail were off in CI, behind `WEFT_PLANTED` and `WEFT_PROMISES`.

So `lab/testnet` is now the only launcher and switchboard, and `lab/promises` the only judge. The price is a second opinion: a mistake in the one judge is no longer caught by another.
The lies and the planted bugs, which now run in CI, are the defence. `weft verify`, whose oracle is separate code, still audits every run.

The tables list all that the old harnesses had. **New** marks what `lab/promises` lacked. Files are in `lab/promises`.

## Checks

| Old check (C: `checker` or `chaos`, R: `review`) | Now |
|---|---|
| C, R: every copy of a receipt is the same, and has one position | P1 `judgeReceipt` |
| C, R: a receipt never vanishes, and is never pruned | H1; H3 `judgeFailedRead` |
| C, R: a position is after all that was known when it was sent, and not beyond a later end of the log | P1 `judgeStories`; R1 `weft_position` |
| C, R: positions are distinct, and blocks and times in order | B2, B3 `addBlock` |
| C, R: what is called saved runs | S1, O3 |
| C, R: blocks never change, link, hash to their headers, are found by hash, and hold exactly the receipts | B1, B2 |
| C: a header's constant fields. R: the hashes of system transactions | **New:** B1, B2 `judgeFixedParts` |
| C: `eth_blockNumber` never falls below an earlier answer | **New:** R1 `heardBlocks` |
| C, R: replicas' digests agree. R: also between two calls, and at old positions | P1; **new:** `judge.digests`, and a third of the watcher's questions are of any age |
| C, R: at the end every host has the last position. R: and an answer comes at all | L6; **new:** a failed last call breaks L6 |
| C, R: receipts equal the replay; so do cycles across groups | P2, P6 |
| C: a run that looks at too much code fails | **New:** `applyWithinCodeLimit` |
| C, R: a read is true of a position that was possible while it was open | P3, R1 |
| C: calls that revert. R: the block's number and time in a call, `BLOCKHASH`, value in calls | P2 and P3 with the rovers, who are in `all-at-once` |
| C, R: a position that was told is known everywhere | R1 `judgeFailedRead` |
| C, R: ranges of logs equal the receipts | E1 |
| R: subscriptions have no gap, and don't fall silent | E5 |
| C, R: state is pruned only if it is as old as the retention | H2; **new:** without H2's second of slack |
| C, R: a nonce is used once and in order; a refused submission never runs; a duplicate is not refused | P4, S3, S6 |
| C, R: an invalid transaction never runs: another chain, too much or too little gas | S7, P4 `trespass`; **new:** another chain's ID |
| C: nothing is confirmed without a quorum that has the whole log | L7; **new** in `forget`, and so in `disks` |
| C, R: after a disk has forgotten, every answer counts for P7 | `judge.right` |
| C, R: what does not need a group that is down goes on, and is not refused | P5, R6, L2; **new:** `judgeGrace` |
| C: what a transaction needs is its call tree, in the replay or at the end of the outage | **New** for workloads: `learnNeeds`, `foresee`. The other clients declare it |
| R: a refusal blames only a group that is needed; in an outage it names that group, as not answering | **New:** P5 `judgeBlame` |
| R: `--full`, `--flooded`: somebody must have been refused | **New:** L4 `Fault.Fills` |
| R: an outage had traffic around it | P5 `judgeEachSecond` |
| R: a quota refuses only its team, never a duplicate, refuses something, and holds | T1, T2; **new:** the first and the third |
| C, R: in the end every call finishes, and each gateway runs something new in each group | **New:** L5 in `underLoad`, `proveProgress` |
| C: no node crashes; no settlement differs; the audit of the hosts passes, with all their state | L11, from exits and logs; K5 |
| C: the answer to each abuse; bystanders send, read and make filters | **New:** S7, `abuses.go`; L10 |
| C, R: receipts are judged also if the network never comes back | **New:** `judgeWithoutWholeLog` |
| C: the nodes take faults at all | **New:** `Links.WasCalled` |
| C: the run was not tame: a void met a fault, offers to a lane, duplicates, cycles, receipts from history | **New:** `holdVoid` fails a run without one; `runRandom` demands the rest |

## Bounds

| Old | Now |
|---|---|
| C: what begins in the first 0.7 s of an outage ends by 2.2 s, plus 20 transactions in a row | After the first 0.7 s, nothing waits for more than 1.5 s (`outageNotice`, `outageGrace`). The outage lasts 2.7 s |
| C: the same again and again in a long outage, until every relay has pruned (up to 80 s) | The same all through it; the relays must have pruned after 27 s |
| C: with hanging disks or partial cuts, what begins in the first 4 s ends by 10 s | `Notice` 4 s and `Grace` 6 s; and L1's 5 s |
| C: while the lane is away, all that was under way ends in 60 s | In 5 s; and L3's 3 s |
| C: bystanders of the hostile client get one try of 5 s | L10: 5 s and no error, for all clients, during the faults too |
| C `--outage`: ends with the outage, if it began 1.5 s before. R `--down`: 2 s before | `-down`: `outageGrace`, and L2 |
| C: 60 s for nodes to be ready, calls to end, or a backup; 120 s for a move. R: 45 s | `patience`, 45 s |
| C: 60 s to replace a node | 90 s for the command, as `replace` always had; then 45 s to be ready |
| C: 60 s for all the last questions. R: three times 45 s | 45 s for the sample, and 90 s for all blocks with all receipts |
| R: a team's gas is at most 1.25 × quota × (seconds + 2) | Quota × (seconds + 10), which is less from 30 s on. `all-at-once` measures 80 s |

One difference is of kind. On a busy machine `chaos` stretched an outage by those 20 transactions, and `review` did nothing.
`lab/promises` leaves out the time in which its own process waited for a core, and prints how much that was. Since the review it has the old check too: see below.

## Faults

All of `chaos`'s faults keep their names, in `-faults` of the scenario `random`.

| Old | Now |
|---|---|
| Rounds by seed: a script, or up to one mishap for each role with troubles; then a lasting fault, a procedure, and a fault on a void | `drawRounds`, `disturb`, `victims`, `drawScenario` |
| Shapes by seed: 3 or 5 sequencers, a relay, 0 to 2 lanes, 1 to 3 history nodes with one store or their own | `drawScenario`. Three or four groups, as in `chaos` |
| `kill` (also as it starts), `pause`, `slow`, `isolate` (each way), `power-loss` (keeping 0 or 50%), `full-disk` (also starting on it), `wipe`, `old-disk`, `bit-flip` | `briefMishaps` |
| `partition` with nodes that reach both sides; `clock` by ±1 s, 30 s or 2 h | `troubles` |
| `everything`, `blackout`, `outage`, `move` (also with neighbours), `replace`, `restore`, `kill-writer`, `store-away` | `random.go` |
| `forget`, `stale-host` | `scenarios.go`, shared with `disks` |
| `lone-entry`, `lane-in-flight`, `lane-backlog`, `gateway-void`, and a mishap on a held void | `moments.go` |
| `hanging-disk` (writes, reads or both), `partial-cut`, `long-outage` | `lastingFaults` |
| `each-disk`, `flip-replace`, `before-change` | `procedures` |
| `scripts/review.sh`: a fixed row of faults and an upgrade, beside a hostile team and a noisy one | The scenario `all-at-once`. `-workload market` gives it the real bytecode. A next release in which a rule differs is in `lab/upgrade`, under this judge |
| `chaos record` and `check`, `review load` and `check`; several loads on one network | `-load`, `-judge`, `-shared`: `outside.go`. `scripts/promises.sh` plays the faults on each machine |

## Clients

| Old | Now |
|---|---|
| C: the workloads `steady`, `hot-pool` and `dynamic`, with the attacks `scatter`, `burn` and `overload` by seed. R: `market` | **New:** `traders.go` |
| C, R: duplicates at every gateway, rivals, gaps, overdrafts, chains of nonces, storms of mints, clients that walk away | `senders.go` |
| C: an account's last transaction again. R: again as soon as it is called saved | **New:** `startProbes` |
| C, R: reads of state, receipts, blocks and logs of any age, and at another gateway right after a receipt | `readers.go` |
| C: 35 abuses. R: heavy transactions and malformed requests, four a second, with a team's key | **New:** `abuses.go`, with five more rows. They come one after another and without a key. `-hostile` has four a second with a key |
| R: `--flood`, `--noisy`, `--at` | `-flood`, `-tenant`, `-at`; `overload`, `quotas` |

## Tests, and who else used the old code

| Old | Now, in `runs_test.go` unless another file is named |
|---|---|
| `TestSeeds` (six runs), the two of history, the hostile client's, the three of lasting faults | One test each, with the same seed, rounds and faults |
| `TestARecordAlone`, `TestEveryCheckCanFail`: a record from outside, and lies in it | `TestALoadOnANetworkThatOthersBreak`; `TestTheJudgeNoticesEveryLie`, with 17 more lies |
| Twelve planted bugs, pruning (twice), predictions (twice), two limits, wrong runs (three) | `planted_test.go`, `TestPlanted…`, `TestWrongPredictionsAreHarmless`. Each names the promise of the longer list that it must break |
| That ordinary seeds draw every lasting fault and procedure | `promises_test.go` |
| Three tests of the old recorders' own timers and sockets | Gone with that code |
| `lab/upgrade` used `chaos.Record` and `checker.Check` | `testnet.UnderLoad` |
| `lab/sim` uses `lab/plant`; the bench, `e2e` and the gateway's tests use `lab/hostile`; `scripts/faults.sh` uses only the bench | Unchanged. The simulation's planted bugs are a slow test |

## Two checks of `lab/promises` had to learn about the abuser

No earlier client reached these documented limits, so no earlier run is judged more mildly.

- E2: a poll's reply holds 9 MiB. A poll that has events, and no room for the next transaction's, leaves the rest to later polls (`isFull`).
- R4: in a block's trace, the abuser's own transaction may be "trace too large".

## Choices

- **How `lab/upgrade` gets at the judge.** Making `lab/promises` a library would have moved every file while several changes to the judge were under way.
  Running it as a program with `-load` moves none, and makes every upgrade test a test of the form for separate machines too.
- **One process for each run.** Runs used to share a process and all cores, so one run's backlog excused another's waits, or broke them. Now each gets its own process under `taskset`.
- **Other clients' transactions.** `checker` ignored them, and so needed accounts and contracts that nobody else used. With `-shared` the judge takes them from the blocks and replays them too.
- **Planted bugs at the least cost.** Each runs on a network with one host in each group, for one script or none. Those that give wrong answers run side by side, since no wait matters to them.
  A bug that needs a race gets up to six seeds. One binary with all bugs behind switches would save some builds, but every edit would have to be written as a condition; I did not build that.

## What went wrong

- The first run with the abuser took 32 GB. The replay copied each call's input for comparing traces, and one abuse makes 100,000 calls with a megabyte each. It now keeps 64 MB of a run.
- **One planted bug had not been caught for some time.** At `470fde3b`, `TestPlantedBugs` fails for "the log is acknowledged before it is synced": the proofs now stop such a log before any answer is wrong, so P1 is never broken.
  Nobody knew, because CI did not run it. I first switched the proofs off too, but the log still did not go on. The sequencers say that they have lost saved transactions, and that now breaks O3.
- **Hasty pruning was caught by one seed in two.** A relay keeps its last 2,048 batches in memory, whatever it has pruned, and history took them from there. The faults of history now last until that many have passed.
- **A bug that stops the network hid everything else.** The judge gave up when it could not read the whole log, so wrong predictions showed as H3 and never as P2. It now replays the part that it has.
- I expected the port to take 1,000 lines. It took about 1,900, half of them faults. The three judges were duplicates, but most of the scripts and clients were not.
  Sharing the repeated steps of `lab/cases` and `lab/upgrade` gave back about 340. Two duplicates are left: `lab/testnet` and `lab/fault` each wrap a disk, and `lab/testnet` and `lab/promises` each have a WebSocket client.
- `all-at-once` ran twice with seed 1. Sharing four cores with two other networks, it broke L10 with waits of up to 8.8 s, and gave no wrong answer. With the cores nearly to itself it kept L10, but the judge called E2 broken.
  That was the judge's mistake: the poll had 18,432 events, which is a full reply by the gateway's count of 512 bytes each, though only 7 MB of JSON.

## Review

I read the old judges (`checker` but for its replay and record; `review`'s checks, teams and script; `chaos`'s lasting faults, attacker and tests) against the new judge. For the other faults and the old replays I relied on the tables above.

### What was looser, and is restored

| Looser | Now |
|---|---|
| A busy machine excused every wait, so P5 could go unjudged. `chaos` and `review` had no such excuse | `judgeOwed`: a call that begins early in an outage and does not need the group ends before the outage does. `stage.hold` stretches the outage by twenty transactions, as `chaos` did |
| Random networks always had four groups | Half of the seeds have three |
| No hostile team with a key and requests side by side | `-hostile KEY` |
| No script for separate machines | `scripts/promises.sh` |
| The two planted limits counted as caught if their promise broke for any reason, such as a slow machine | Each must give its own words (`mustSay`) |

Left as they are: the upgrade's rehearsal waits one minute in place of two, which is stricter. The unsynced log is caught under O3, because no wrong answer comes any more; lies still show that P1 can fail.
The exemptions in E2 and R4 are limits that the manual states, and the old harnesses did not judge filters or traces at all.
L10's 5 s still leave out the machine's stalls, where `chaos` did not. Without that the check would assert a speed.

### What failed

- **"A client may take all" was caught by the second seed, not the first.** At one in two, six seeds would fail CI once in 64 runs. The test now stalls requests four more times in each run. A set-up that is too slow now costs a seed, and no longer the test.
- **`TestWrongPredictionsAreHarmless` asserted a speed.** On shared cores it broke L5 with waits of 9 s, though wrong predictions may cost time. It demands again what it did at `470fde3b`: right answers, and that every call ends.
- **Two slow tests of a removed gateway failed on main.** `weft node remove` now waits out a lease, and meanwhile the lane got the new list from a host. The lane is now cut off from every node.
- **The judge called S3 broken** when the hostile team's resend was turned away unread, since its own stalled requests had taken its share. That answer is now allowed to that client alone. `checker` allowed "try again later" to every duplicate.

### Runs

All ran on four cores, beside other work, with `-strict`, and unless it says otherwise with seed 42 and `-scale 0.3`.
`upgrade`, `restore`, `gone-back`, `clocks`, `flip-replace`, `lone-history`, `hostile` and `random` with three groups passed.
`move` broke bounds on waits while five networks shared the cores, and `standstill` (seed 41, scale 0.5) while three did. Neither gave a wrong answer, or broke H2 or `judgeBlame`.
With the cores to itself `move` passed; `standstill` was not run again. `TestALoneEntry` likewise broke bounds beside another network, and passed alone. `abuse` passed with seed 3.

**Unexplained:** two runs with the planted "a client may take all" each broke R4 once, in a block's trace, and their records were not kept. A block's trace gives a transaction an error in place of a result for any exceeded limit,
so I suppose that the bug left no room for that trace. No run without the planted bug has shown it.

`scripts/promises.sh loopback` ran once, with `market` at 50 a second, both teams and both `-down` windows. It replayed 21,957 transactions, and the upgrade and the quota held.
It found the mistake about S3 above. In its first window, with a group paused, calls waited for up to 5 s, which breaks P5, R6, E6 and L2. Its 24 nodes had four cores, so that run cannot tell a fault from a busy machine.

### Size

The two disk wrappers are now one, and so are the two WebSocket clients. The last private proxy is gone, the tests of memory and of many waits that existed twice share their code, and the slow cases share more steps.
`lab/` ended about 5,050 lines smaller than at `470fde3b`, with the restored checks. `deadcode` finds nothing, and what `duplicates` still lists is almost all imports.
