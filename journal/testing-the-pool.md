# Testing the pool, and long runs

The pool replaced a pipeline whose tests reached into its insides, so those went with it. Many were of promises. This is how
they came back, and what that found. All figures are from a busy machine.

## A scripted network

`txpool/network_test.go` runs real pools, the sequencer's real rules and the real executor on a clock of its own. A test holds
back one kind of question or answer, so a race that once took four sleeps on real processes is three lines, and a minute's wait is free.
Every receipt is compared with the log's, and every witness with the truth. `submit` keeps the few tests that need sockets.

To see whether the tests can fail, thirteen mechanisms were taken out, one at a time. Ten were missed at once. Two more
were once the tests had been sharpened: the block that a submission names, and keeping to one block. The last was deleted (below).

Old tests of mechanisms that no longer exist have no successor: those of the gate's tickets, turns, lobbies and likenesses, the lane's
queue, digests and revived leases, guests and homes, resends that are put off, and the order of a backlog.

## A long run that reads a busy key

33 transactions that compute for about 0.3 s, read a busy pool and then the slot `block.number`, beside 1,000 swaps a second:

| | The swaps' p50 | p99 |
|---|---|---|
| The pool as first written | 14 s | 29 s |
| A long run ignores changes to what it only reads | 39 ms | 142 ms |
| The same, later, on a quieter machine | 6 ms | 24 ms |

The pool's reserves changed during each run, so the run was made again under locks, and then kept them until its block came. But
the reserves did not decide its keys, and a host computes the outcome anyway. So a long run now stands, and is trusted until its first void.

A long run that *writes* the busy key still stops its other writers for about three times its length: beside 300 mints a second,
p50 was 11 ms and p99 0.9 s. Limiting each client's long runs to holding locks for a third of the time changed nothing (11 ms and 1.0 s
without), because the slow class already takes them one at a time. So that limit is not there.

## A long run whose keys follow the block

Aiming further ahead after each late run is not enough. If the block's slot holds a value that the run guessed wrongly, the run is on
time but useless, and the next aims at another block and guesses wrongly again. A job now keeps its block while that is within reach, and
giving it up counts as missing it. Pages of storage hide this on a small contract, so the test withholds them.

## Chaos had stopped catching one planted bug

With nobody adopting orphans, eight rounds of `gateway-void` passed. The script waited for a void and then killed the gateway, but a
leased contract has hardly any, and the pool retries one within milliseconds. It now also strands one on purpose, and two rounds caught the bug three times out of three.

## A backlog that never drained

One chaos run failed with over 100 runnable threads on 18 cores: even reads took 170 ms before the first fault. That looked like the machine's fault, but
the gateway that held the leases had 16,914 transactions queued and idle workers. Attempts took 150 ms, so the backlog's window stayed at 64, which is 430 a
second against 500 arriving. The window shrinks to spare hosts that the backlog is crowding, and here it was not. If attempts stay slow for a second with a
small window, that time now counts as the usual. A first test with a constant delay passed without the fix: its attempts ended in bursts, and the window grew between them.

On real processes with a round trip of 20 ms, that seed passed both with and without the change. So only the scripted test shows the difference.

## The port to gateways and lanes

The sections above are of the pool with locks and leases. When lanes replaced those, the scripted network was given real lanes and finishers
(`txpool/nodes_test.go`): a lane node, and a standby lane in each gateway. The time of a message, of a gas and of a gateway's cores is as before.
A lane has one core, and is busy for as long as its runs take. Two things are stricter. Hosts that lag now give only old witnesses. And in every test,
each settlement is compared with the log's outcome, and nothing may be in the log if all its submissions were refused.

`flow_test.go` tests what is new, `txpool/testdata` has transcripts of the main scenarios, and `finish/finish_test.go` tests the finisher alone.
Eleven mechanisms were taken out, one at a time, and a test failed for each. For one of them, the lane's pages, the test had to be sharpened first.

### Tests whose assertion, bound or scenario changed

No test of `txpool` was dropped without a successor. [An independent review](review.md#the-tests-that-changed-when-lanes-replaced-locks) found one of `submit` that was,
and a few changes that are not listed here. It also brought back some of what this table gives up.

| Old test | What changed | Why |
|---|---|---|
| `ABacklogDoesNotSwampTheHosts` | **It skips, since it fails:** a new call usually waits for 2.0 s, and the bound is 300 ms | A real gap: see below |
| `SlowWritersOfABusyKeyGoLast` | **It skips, since it fails:** a mint usually waits for 27 ms, and the bound is 13. Added: none waits for more than 66 ms | A real gap: see below |
| `AFloodLeavesCoresForOtherClientsOtherContractsAndNewCalls` | The flood's own new calls of the same contract are no longer prompt (265 ms). In their place, later calls of another client, and of the flood's client to another contract, have the same 50 ms | A flow is first come, first served |
| `AChainThatBreaksLosesNoJob` | The chain is the lane's, and its length is varied by the time of a gas. "Over its budget" may have 18 voids in 200, where it had none (it has up to 4). The invariants are checked at the end, not at each step | A heavy transaction is submitted by its gateway, in a race with the lane |
| `AKeysUnfinishedAttemptsAreBounded`, now `UnfinishedAttemptsAreBounded` | The bound is the client's 16 MiB under way (about 6,000 attempts), not 512 on a key. The prompt call is another client's. It is the lane's runs after ordering that are held back, not the hosts | The fixed window is gone, and receipts do not wait for hosts |
| `AClientHasFewBytesInTheOverlay`, now `…UnderWay` | 16 MiB, where it was 8, of twice as many calls. Added: another client is prompt | That is the new room's size |
| `AttemptsThatHostsAreSlowToFinishHoldUpNoOtherClient` | The bound of 4,500 entries for one client is gone. The waits are the same, but are easier to meet | Light entries no longer wait for hosts. `HostsThatLagHoldNewWorkBack` bounds how far they get ahead |
| `MintsThatFetchUnderTheirLocks…`, now `…InTheLane…` | The bound on runs holds for the gateway and for the lane, each by itself. Together they make 8,300 and 10,600, against 6,500 and 8,500. The waits are the same | A hot transaction is now run in both |
| `TheKeysOfWaitingTransactionsAreBounded`, now `WaitingTransactionsKeepNoKeys` | None keeps a key, each counts as under 2,000 bytes, and none is turned away. Before, their keys had to be counted, and filled the gateway | Waiting costs only bytes. `WhatWaitsForASilentLogIsBounded` still fills a gateway |
| `TheKeysOfForwarded…`, now `…Offered…` | The same bound on the heap, which has the lane in it, against the gateway's count | Nothing is forwarded |
| `WaitingForAFullKey…`, `SharingAKeyWithAFullContract…`, now `…Overloaded…` | The key has more calls than the lane can take, which is asserted, in place of 512 unfinished attempts. The same waits | No key is ever full, so they could not have failed |
| `ARivalThatIsRefusedMayEmptyItsOwnLine`, now `…StrandsNoLaterNonce` | The rival is refused because its group is down, not for want of a core. The 98 later nonces must end as before | There are no lines for locks |
| `WhatAHolderMayHaveSubmittedIsNeverRefused`, now `WhatALane…` | The lane's ambiguous submission is turned down, and then a quota would refuse it. A control shows that it is refused without the ambiguity. The case of handing a sender over is gone | There are no leases. A change of lane is in the next test |
| `WhatWasForwardedWithoutAnAnswer…`, `AHolderThatCannotBeReached…`, `ADuplicateIsNotRefusedByARelayThatIsBehind`, `TheHolderRunsAForwarded…` | The lane has the holder's part, with the same assertions. The gateway is no longer told that the other is unreachable | |
| `WhatWaitsForAGroupCannotFillTheGateway` | Its forwarded transaction is now one with a hot key. It is refused in 1.5 s, not 3, and the lane must hold nothing | |
| `ATransactionThatMustBeExactEndsWhoeverLeasesWhatItReads` | The key is quiet, or is written 500 times a second, in place of being leased. The same wait | |
| `JobsThatHoldLocks…`, `MintsThatAreVoidOnPurpose…` and the other tests with traps | Keys are hot in place of leased. Where the holder got no updates, the lane gets none either. The same bounds | |
| `ABacklogDrainsAlthoughEveryAttemptIsSlow` | The sequencers take 150 ms too. The same bound | Slow hosts alone no longer make an attempt slow |
| `AnAttemptThatUsesFarMoreGasThanPredictedIsVoid`, `ReceiptsOfRacingChains…` | They wait until the unheard write has been settled. The same assertions | A gateway's attempt no longer gets a position behind an unsettled write, so no prediction would have been wrong |
| `ARunThatIsCutShortIsChargedForItsWork` | Added: a run must have been cut short | |
| `AFloodOfLoadsIsBounded…`, now in `attempt/fetch` | The cache and the fetcher must agree on each contract, not only on their number. 1,025 loads may wait, not 1,024 | `fair.HasRoom` now admits one more at the limit |

### What the tests found

| Case | Before | Cause | After |
|---|---|---|---|
| A flood of heavy calls of new code | Others' light calls, and a loser's refusal, waited for many heavy runs | A core's batch was sized by estimates, and calls without their code look free. A core now gives back the rest after 2 ms | Within their bounds |
| A walk of 7,000 slots after a mint | No receipt, and the lane was held for nearly all the time | Only the first wrong guess counted as progress or bought a page, and that was the mint's slot. The lane loaded no pages in a hold, and ran a heavy job twice | Under 2 s, and mints within 100 ms |
| An exact reader of 100 keys that a gateway keeps writing | No receipt | The lane fetched each overtaken witness again, and withdrew the attempt. So it was never turned down, and the keys never became hot | Under 200 ms |
| Every eleventh of 200 mints is heavy | 340 to 540 attempts | Each that met the heavy turn in the lane stayed heavy for good, and so left the lane | 200 to 204 |
| Eight mints that run for 150 ms and read the block's number | Other mints waited for 1.1 s | A long run began while attempts waited for their block, and made them miss it. Each later hold also took two runs | Within the 600 ms that they had |
| Twice the lane's rate, at a gateway that is short of cores | Calls were overtaken by 100 ms | Those that had waited for credit queued apart for their second run, and new ones passed them | Under 2 ms |

### What is still wrong

These three have been mended since: see bugs [77](bug-77-checks-that-miss.md) and [51](bug-51-a-log-that-becomes-slower.md).

**A backlog can swamp its hosts.** Hosts that lag hold new work back only when their witnesses expire, after 1.6 to 1.9 s. That bounds the
*age* of the oldest entry that they have not run, but not the *work*: until then, gateways and the lane go at their own speed. With hosts
that take 1 ms an entry, a backlog of 6,000 is in the log within a second of its group's return, and whoever needs a witness from those hosts waits for
up to 5 s. Under a steady load of twice their speed, they fall 5.6 s of work behind. The old pool paced a backlog by how long its outcomes took.
To do so again, a node would have to know each group's watermark, also when it needs no witness.

**Beside a flood of 8 ms runs on the same key, a light call usually waits for 12 to 27 ms,** depending on the length of the test. It was 10 ms when slow writers
went behind all others. Now the flood has its equal share of the lane, and a transaction needs the lane's loop up to three times: for its run, to be sent once
a witness has come, and to be reported. Each time it may wait for one slow run. Having a client rest after a slow run, as a gateway does, gave a steady 20 ms, and was not kept.

**A log that suddenly becomes slow counts as congested for a long time.** If a submission's round trip goes from 1 ms to 150 ms and stays there, a gateway
carries about 600 a second, since the quickest round trip that it remembers grows by only 4 ms a second. That became [bug 51](bug-51-a-log-that-becomes-slower.md), and is fixed.
