# Bug 322: a log's index outgrew what indexers take

## How it showed

A receipt is given before its block ends, and must not wait for any earlier entry's outcome. So nobody knew how many logs came before it, and `logIndex` was
`transactionIndex << 16` plus the log's number in its transaction. Envio makes an event's ID from the block's number and 16 bits of that index.
A tester's 3,553 events got 1,317 IDs, without an error. A signed 32-bit column overflowed in a block of 32,768 transactions.

## The fix

An attempt claims the number of logs that its prediction emitted (`LogClaim`). A run that emits more is void. The sequencers add up the claims of the open block, and stamp
each entry with the sum so far (`FirstLog`). The sum begins at 1, since the opening transaction's log has index 0. That is one addition for each entry, and no message or wait.

`Record.LogIndex` is the only place that turns this into an index. An entry of rules 1 has no `FirstLog`, and keeps its old indices.

An index stays unused if its attempt is void, reverts after all, or emits fewer logs. **An attempt that claims over 1,024 logs must be exact,** as a transaction's ninth attempt must.
An exact attempt repeats its prediction, so it emits all that it claims. No block has a limit, and no attempt waits for another block.

## Options

| Option | What it gives | Taken? |
|---|---|---|
| Count the logs once the block has ended | No gaps, but a receipt waits for the slowest earlier entry of its block, whatever group that needs. That breaks P5 | No |
| Fewer bits for each transaction | One transaction can emit about 44,000 logs, and a block has 10,000 transactions | No |
| A claim with slack, as for gas | At 100,000 tx/s a block has 10,000 transactions. With five logs each that makes 50,000, and two spare indices each make it 70,000 | No |
| Void unless the number is equal | A void leaves the same gap and costs a retry, so this gains nothing | No |
| A block that is full turns attempts down ([a patch](patches/log-claims.patch), for bug 91) | It would bound the index, but lets one client delay all others | No |
| **A claim without slack** | Below | Yes |
| **Large claims must be exact** | Below | Yes |

## What a claim without slack costs

The fear was that calls whose logs depend on state, such as orders that match, would often be void. They are not, probably because a run that emits another log nearly always touches another key too, and was void already.
And on busy keys the lane predicts each call on top of the call before.

The share of void attempts, by `weft bench --start weft --rtt 2ms --groups 4 --replicas 1 --rate 1000 --duration 10s --seed 7 --senders 5000 --contracts 100 --old-slots 30000`.
The runs had four cores of a very busy machine, and the builds differ only in the changes of bugs 322, 308 and 62. Every answer was checked.

| Workload | Before | After | Three more runs, alternating: before | After |
|---|---|---|---|---|
| `market` | 0.13% | 0.83% | 0.16, 0.18, 0.20% | 0.22, 0.09, 0.15% |
| `order-books` | 1.05% | 1.85% | 0.65, 0.39, 0.29% | 0.35, 0.35, 0.29% |
| `arbitrage-bots` | 0.22% | 0.32% | | |
| `v3-pool` | 0 | 0.23% | | |
| `entry-point` | 0 | 0 | | |
| `order-book` | 0.02% | 0 | | |
| `dynamic` | 0.05% | 0.02% | | |
| `arbitrage` | 0.02% | 0.03% | | |

The first runs seemed to show a cost, but tests shared their cores, and voids follow the load of the machine. So the new build also noted every entry that stayed within its keys and its gas,
but emitted another number of logs than it had claimed. In its 14 runs, with about 140,000 transactions, **none emitted more,** so the claim made no void. Four emitted fewer, by 1 to 7.
Nothing was measured at a higher rate.

## Why large claims must be exact

Heavy transactions are ordered behind unsettled writers, so several can be predicted on the same state. In `TestRivalsForAJobWithManyLogsLeaveNoGap`, eight gateways each get a call to a job that
emits 20,000 logs for the first caller, and none for the others.

| On the tests' fake clock | Any attempt may claim any number | Over 1,024 must be exact |
|---|---|---|
| Eight rivals: logs claimed, for 20,000 emitted | 160,000 | 20,000 |
| Ten nonces of one sender, with 2,000 logs each, on a key that others write 500 times a second: the longest wait | 59 ms | 171 ms |
| The longest wait of those others | 27 ms | 23 ms |

So such a transaction now takes a hold of the lane if its keys are busy, or its sender's previous nonce is unsettled. Like any transaction that needs a hold, it is refused with "try again later" if eight holds do not get it saved.
The bound is above what transfers can reach: the gas of one transaction pays for about 650 to new holders.

## What is left

- A block that really has over 65,535 logs has indices above that. One client can make such a block with 25M gas.
- A client can also have attempts of up to 1,024 logs each predicted, and then spoil them. It takes 64 in one block to pass 65,535. Each claimed log was really run once, in that client's share of a core,
  so this is no easier than to emit the logs, though a quota is not charged gas for it. To stop it would take a budget for each block, under which honest batches on busy keys would need holds.
- A retry that fails because it [may not deploy](bug-62-a-misled-quota.md) leaves a gap of whatever it claimed.

## Tests

`log_indices` among the sequencer's transcripts, `TestAnEntryIsVoidBeyondItsClaimOfLogs`, and `log_claims_test.go` in `gateway/txpool`. On real processes,
`TestABlocksLogsAreNumberedInARowHoweverTheyAreRead` compares the send's receipt, receipts by hash and by block, traces, `eth_getLogs`, a filter and a subscription.
`weft verify` checks every stamp. The simulation's `chatter` emits a number of logs that the call before chooses, on the same keys.

The checker of promises demanded the old formula. It can't see claims, so it now demands that a block's indices rise from 1, have no gap within a transaction, and leave at most 1,024 for each earlier attempt.

## Review

The second and third points under "What is left" were wrong answers. They are [bug 347](bug-347-spoiled-claims-of-logs.md), whose allowance for each block replaces the limit of 1,024 above.

On real processes, 1,500 calls with three or four logs each went through the lane and two gateways, with 55 voids, and all sequencers were killed midway. Each receipt's logs were then the same in `eth_getLogs` by block and by position, and in a filter.
Receipts, traces and `eth_getLogs` stayed the same once the relays had pruned them, and after a recovery from a backup. `weft verify` passed each time.
Chains of nonces with up to 30,000 logs each ran on a busy key without a refusal, as on the first release. A saved call with 16,384 logs ends while another group is down (on the fake clock).
That a recovery begins a new block, and so a new sum, was only read.

The changed tests of filters' pages and of the bench's subscribers are stricter than before, since they compare whole indices.
The simulation's test on 1, 3 and 16 groups takes the first seed with a chain of voids, fails if there is none, and skips no seed that fails. So it is as strict.

## A bound for each block

A tester sent three calls of 35,000 logs each, and `logIndex` reached 105,000. The option above was turned down because one client could delay all others, but submissions now name their payer.

Under rules 3 an attempt whose claim does not fit the block is turned down as `BlockFull`, and its gateway tries again a block later. A payer may take four times what it leaves free, which admits the largest transaction.
The last 8,192 indices are only for claims of up to 8 logs. The lane gives such a transaction back, and blames its client for what it has spoiled.

This caps the network at 655,000 logs a second. A few payers who together emit about 570,000 a second, which takes over 200M gas, can delay transactions with more than 8 logs. One with over 40,000 logs must come early in a block.
`TestNoLogsIndexPasses16Bits` and `TestAPayerThatFillsABlockWithLogsLeavesRoomForOthers` fail without the rule. The marked test of bug 91 now fills its block with fewer and larger logs.
