# Deadlines, replacement, and refusals that say whether they are final

## The problem

A transaction that waited for a paused group ran 150 s after its client had given up. Nothing could take it back. A rival with ten times the price went first only if both were at
one gateway, and the old one stayed there, ready to run if the new one had to wait. After an "unknown", no answer but a receipt or "nonce too low" was certain ([bug 29](bug-29-a-refusal-after-unknown.md)).

## Deadlines

A submission may carry `entry.Deadline`. Under `compat.Deadlines` the sequencers do three things with it.

1. They turn down a *first* attempt that is past it (`TooLate`).
2. They stamp the first attempt's deadline on the entry, and every retry inherits that, whatever it carries itself.
3. They stamp a retry that is past it as `Expired`. Its run fails before it begins, uses the nonce and the least gas, and applies no authorization.

`Expired` is a field of `Place`, like `NoDeploy`. So hosts, forerunners, second runs, traces and history's replay get it through `evm.EnvOf`, and none needed a change. `weft verify` does not trust the stamp, and works it out from the deadline.

| Option | Why not |
|---|---|
| Only gateways enforce it | A paused gateway or lane submits what it holds when it wakes. That is the case that was seen |
| Each attempt carries its own deadline | A saved transaction's bytes are public. Anybody could resend them with a deadline of 1, and so make it fail |
| The deadline is in the packed attempt, and a retry must repeat it | Those bytes go into the log as they are, so a wrong one must be turned down, and the lane needs a way to correct it. A stamp needs neither |
| A late saved transaction is dropped, and its nonce freed | That breaks P1, and later nonces may be chained to it |
| The flag is a bit of `Delegations`, which already reaches every run | It is the least code, and nobody would look for it there |
| A failed receipt with no gas | A void attempt would then cost its payer nothing |

These were worked through, and not built.

**An expired entry needs no prediction.** A saved transaction is usually late because its retry needs a group that is down. So its gateway submits an attempt that claims nothing but "has sent", and finishes it with no host.
That attempt would be void if the deadline were only a resend's, and eight such voids would leave a transaction that never ends. So it says `Expires`, and is turned down unless it is late by the stamped deadline.
A predicted retry that happens to be late is stamped too. To the lane that is a revert that it had not foreseen.

**A refusal for a deadline holds even after an unanswered submission,** unlike any other. The gateway has heard a block that is too late, and then asks the leader about the nonce. What has no position by then gets none.

**Copies with other deadlines** join one job, which goes by the first. When that passes, it takes the deadline of any request that is still in time, and nobody is refused.

**No timer.** The pool looks at each job once a second anyway, and at those that wait for a group more often. So a refusal comes up to a second late: 0.97 s for a transaction behind a gap whose deadline was the present second.
The log is exact all the same. A heap of deadlines would be prompter, and would cost each order an insertion and a removal.

### What a transaction without a deadline pays

The packed forms gain only flag bits, and the golden logs of version 4 did not change. A throwaway benchmark took 100 transactions of eight claims through the record, the rules, the reply and the batch:

| | Before | After |
|---|---|---|
| Bytes for each transaction, of record, reply, entry and place | 805.1 | 805.1 |
| Allocations for 100 | 1,034 | 1,034 |
| Bytes allocated for each | 7,110 | 7,260 |
| CPU for 300,000, in s, on shared cores | 2.67; 2.63; 1.75; 2.69; 2.96 | 1.72; 1.80; 2.74; 2.66; 2.87 |

The noise of those cores hides any difference. An offer to a lane is 3 bytes longer. `hot-pool` was not timed on a whole network.

## Replacement

A price that is 10% higher in both fee cap and tip **refuses the old transaction for good**. Before, the old one only stood back, and ran if its rival was refused or its group was down.
With deadlines that is worse than no replacement: the new order expires, and the stale one runs. The cost is that a replacement which expires later leaves neither. At first so did one that could never run: [bug 573](bug-573-a-replacement-that-cannot-run.md).

Any other price is "underpriced", as in go-ethereum, **except the very same price.** Gas is free, so most clients never change it, and the third release's manual told them to cancel with any other transaction. Those rivals both stay, and the later goes first.

**Between gateways,** a transaction that has come to wait for a nonce or a group, and is still there 50 ms later, is told to the others with its price, in the news that they already exchange every 25 ms.
A gateway refuses its own rival if that price replaces it, and tells its own again if that is the higher. Only this one-sided rule crosses gateways, since it needs no order of arrival: two gateways can't refuse each other's.
News may be lost, and a shard tells of at most 128 transactions at a time, out of 8,192 that it queues. Then the cheaper one may win, and still only one runs.

| Option | Why not |
|---|---|
| Tell of every transaction that waits, also for a core or for credit | In an overload that is all of them, to every gateway |
| Tell at once | A sender whose nonces are spread over gateways waits a few milliseconds for each |
| Put prices in the log | Replacement is about what is not in the log yet |

A script that replaces one transaction behind a gap and one that waits for a paused group now has the replacement run in both.

## Final or not

Each refusal's message ends with `(final)`, `(final for this deadline)` or `(not final)`. `data` already holds a hash or a nonce (EIP-7966), and a further member of the error object is outside JSON-RPC's rules. Every library shows the message.
"Replaced" is not final: the same bytes run if they are sent again after their replacement has been refused. Bug 29 stays open for a transaction without a deadline.

## Tests, and wrong guesses

A third of the simulation's seeds have makers, whose orders have deadlines, copies with other deadlines, and replacements. The scenario `deadlines` does the like on real processes, and `e2e/orders.test.js` with viem and ethers.

- The first test of the log's own check passed without that check: its gateway heard of the new block first. It now sends across a block's end.
- 400 seeds had only 14 entries that expired, since few attempts are void. Spoiling the gateways' predictions of orders gave 10 in 200, because most go to the lane. Spoiling the lane's gives 44 in 400.
