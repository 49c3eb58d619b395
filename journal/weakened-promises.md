# Promises that were weakened after the first release

A comparison of the manuals of `470fde3b` and `d9dab741` found 30 promises that were weaker or gone. Each should have its old strength back, or else give users something and have an upgrade step.
This page is from reading the manual, the code and the names of tests. No case was run for it. *Step added* means a new row in the second release's section of [the changelog](../CHANGELOG.md).

## Weakened without a step

| | The first release promised | Today | Verdict |
|---|---|---|---|
| 1 | Bugs 29, 33, 86, 96, 107, 147, 174, 175 and 177 count as bugs, and not as limits | All are known issues again. Several were narrowed: see [the list](bugs.md) | Back |
| 2 | A quota never changes an outcome | A saved call that may not deploy fails. So nobody gets around that quota | Step added |
| 3 | A gateway that is cut off honours keys | For 10 s. So a revoked key ends everywhere | Step added |
| 4 | As many logs as gas pays for | A client's extra logs in a block are bounded, and it may be refused. No step of its own avoids that | **Open** |
| 5 | Only reads make way at a client's share | Sends do too. So they never shut out its other calls | Step added |
| 6 | A jump of the clocks counts by itself, and time never stands still | A jump needs the operator. So wrong clocks don't move contracts' time | Two steps added |
| 7 | A backup that exits with 0 trails by at most two segments and 10 s | It has all that was saved before it began | Back, as of the command's start |
| 8 | History stores all that it has fetched, settled or not | It stores unsealed transactions at once, but only a minute or 128 MiB behind an unsettled entry | **Open** beyond that bound |
| 9 | Damage fails only the reads that cross it | A damaged footer without an index is a gap. So two sides of a fork are never joined | Step added |
| 10 | A restored host follows no other side | But for bug 266 | **Open** |
| 11 | Clients are served throughout an upgrade, and an old node gives no wrong answer | The upgrade from the second release is rolling, and is tested under load. An old node exits at newer rules | Back, though the manual says less |
| 12 | A block override may have a field's constant value | `blockOverrides.check` takes those | Never lost; in the manual again |
| 13 | `PREVRANDAO` is 0, and hashes are known in advance | Neither. So clients can't simply compute them | Step added |
| 14 | Cleared state is credited twice a second | It takes a second, and a transaction waits up to 6 s for it. While the group is down, a team at its quota is refused | **Open** |

## Dropped from the manual

Unless it says otherwise, *kept* means that the code or a test has the promise, and the manual still lacks the sentence.

| | The first release promised | Evidence | Verdict |
|---|---|---|---|
| 15 | A backlog drains once the load is below the ceiling | `TestABacklogAfterAPauseDrainsWhileTheLoadGoesOn`, but see bugs 72 and 288 | **Open** |
| 16 | A removed node or replaced operator is refused at once, and gets nothing into the log | `TestARemovedNodeIsOut`, `TestAReplacedOperatorIsRefused`, `TestAnOfferThatALaneTookFromARemovedGatewayNeverRuns` | Kept |
| 17 | Nobody else sends from the system's address, and system transactions use no gas | `TestNobodyElseSendsFromTheSystemAddress`. A block's first transaction now runs the emitter | The first is in the manual again. The gas is **unchecked** |
| 18 | An estimate lasts into the next second, and a pruned read at `latest` begins again | `eth_estimateGas` runs for both seconds. `TestOnlyAReadOfTheLatestStateBeginsAgainWhenItIsPruned` | Kept |
| 19 | In a rolling restart filters miss nothing, and a late call on a WebSocket did not run | The sequencers keep filters. Such a call is now [told so](bug-464-a-draining-socket-went-deaf.md) | Kept, but for bug 86 |
| 20 | Duplicates get receipts while new transactions are refused | A full log's refusal goes through `refuse`, which asks the log first. `TestAGatewayWithoutRoomRefusesNoDuplicate` | Kept |
| 21 | A restore needs no running node, and a backlog does not decide a host's memory | A recovery restores with all nodes stopped. `TestABacklogOfLargeOutcomesTakesBoundedMemory` | Kept |
| 22 | A refusal says how long to wait for gas, and addresses' shares outlast restarts | It says "try again in … s". The sequencers' disks hold the shares | Kept |
| 23 | The usual codes of a failed poll; a move is taken over after 3 s; status notices waits of 5 s and lags of 0.5 s | Any code but -32000 may be repeated. Any sequencer tries a move that stands still. `HeldUpAfter` is 5 s. A lag takes about a second | **Open** for the lag |

## Weakened with a step

None has its old strength back. Each already had its step.

| | What changed | What users gain |
|---|---|---|
| 24 | The upgrade from the first release needs a stop, and has no way back | Nothing from that itself. The next upgrade is rolling again |
| 25 | Blocks before a gap need the operator's word, and a noted receipt costs its segment | History serves no block of another side, and no wrong receipt |
| 26 | After an hour's outage the log waits for `weft time confirm`. That is now so only if no host, relay or history node kept running | A wrong clock can't move time far ahead |
| 27 | That upgrade deletes all filters | Filters then outlive every restart |
| 28 | Each block has one more log, and future or backward ranges are errors | Tools that test blooms miss no log, and no future block passes for empty |
| 29 | `logIndex` and system transactions have new forms | Indexers take them |
| 30 | Two replicas on a machine need a flag, and malformed cluster files are refused | Neither mistake goes unnoticed |

## Narrowed by the fourth release

A model compared the manuals of `48af630c` and `cb4b4296`. These promises had been narrowed or dropped. The verdicts are from reading too.

| The promise | Why it went | Verdict |
|---|---|---|
| Backlogs drain, sends end, and a gap is refused in 5 s | Bug 582 | Back. The check of the promises has yet to show it on quiet cores |
| A first send gets its hash | Bug 549 | Back. A copy still may not, while a gateway is silent |
| A pause gets nothing refused | Bug 642 | Back, within the limits, and but for bug 318 |
| A recovery can be repeated with late survivors | Bug 552 | Back, unless version 4 made the lost recovery |
| Adjacent releases run together | The fourth release needed a stop | Back |
| Only the overloaded flow waits | Others' p99 of 300 to 630 ms | In the manual again, and **not kept** |
| A backlog does not make each transaction more expensive | Bugs 72, 581 and 640 | **Open** |
| Exactly one of two rivals runs | The replacement may expire | **Open** |
| A recovery first reads all that it needs | It only lists uploaded snapshots | **Open** |
| A lone host runs old results again | Bug 565 | **Open** |
| A removed node is refused | Bug 173 | **Open** |
