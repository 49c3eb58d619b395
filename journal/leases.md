# Which gateway predicts what

A gateway's [overlay](overlay.md) is right about a key only if all its writers pass through that gateway. A lease sends them there.
An attempt that falls under the leases of two gateways makes them merge. The hard part was to keep them from merging too much.

Figures are single runs of 8 to 15 s on separate machines, most with tracing on.

## Leases on whole contracts

`nft-drops` had 34 to 39% void, although the drop's counter was leased. Gifts of an item touch no busy key, so any gateway sent them. They changed an owner's list,
which the holder had cached, and each void spoiled the whole chain of mints behind it. The next void was on another key, so leasing keys never caught up.

So a void in a chain of several senders leases the *contract*. That brought it to 0.6 to 1.1%. Our first trigger required a busy key in the same contract, and left free drops at 15%.
A token that everybody uses must not be leased this way for long: its holder gives it up if most of its users had no other reason to come.

## Everything ended up at one gateway

`market` has eight protocols that share only users and tokens. At 25,000 tx/s on 400 groups:

| Rule | Carried, tx/s | p99, ms | What we saw |
|---|---|---|---|
| Leases merge at the busiest gateway | 17,200; 11,300 | 14,600; 24,000 | One gateway of six made about half of all runs. A user's lease was enough to draw a whole pool there |
| The hotter lease wins; only strong leases merge at the busiest | 24,900; 12,700 | 250; 21,600 | In a stall every user's nonces wait, so every user was leased. Each of their trades then moved the lease, and all their waiting transactions with it |
| Only senders whose nonces rise fast are leased | 24,800; 16,400 | 210; 7,200 | In the bad run one gateway had drawn most protocols again |
| A gateway with enough to do draws nothing hotter than its own | 23,700; 12,000 | 790; 62,600 | Sets were handed to and fro. Between these two runs, giving away was limited to busy gateways |
| A lease's heat halves in 512 ms, not 128; a sender's speed is judged only from clients' own sends | 24,900 | 870 | It recovered from the cold start, to about 105 ms from the eighth second |

Each rule had a good run, so one good run shows little, and we do not claim that `market` is stable at this rate.

The fourth rule also had a fault of its own, which `one-market` showed on one machine. Two gateways with enough to do each held some books, and a maker's lease went between them
a hundred times, with its whole backlog each time. Now a strong lease that has moved three times lately is *restless*, and merges its holders whatever their load.
In a cold start at 6,000 tx/s the worst second's p99 fell from 2.0 and 3.3 s to 0.6 and 1.3 s.

The lesson: every signal that we first used (how long a sender waits, how many of its transactions are here, a lease's recent heat) rises or falls *because of* a stall.
A rule that reacts to such a signal by moving work makes the stall worse. Signals from the clients' own rate do not.

## What makes the tail of `market`

From traces of slow transactions in the best run:

- **Price feeds.** The reporter's gateway held a feed, and order books at another gateway read it. Each report could void a maker's chain. Now a transaction that has been void also falls under the leases of what it reads.
- **The busiest users,** at about 25 tx/s each. Their nonces are spread over gateways, and each has to hear from the log that the one before is in. That takes 10 to 25 ms, so they queue.
  Leasing them costs more than it saves (the second row). The sequencer could hold a submission that is one nonce early; we have not built that.

## Giving sets away

A busy holder finds which of its leases are used together, and gives one such set to an idle gateway. Leases that are little used join no set, or users would tie all sets into one.
At first several gateways gave to the same idle one at once, and gave whenever a burst made them look busy.

Sets were first found in a quarter of a second. A maker who had paused was left behind, and drew the set back within 200 ms, twice a second.
A holder also used to give away its only set. Found over two seconds, sets still came back on `one-market`, at the cost of a second with a p99 of 600 ms, and we have not found which lease draws them.
So after each try a holder watches its sets for four times as long.

Before those changes, `two-markets` at 10,000 tx/s needed ten seconds to recover and then relapsed once; at 13,000 it never did. `one-market` carries 9,000. So the aim of twice the rate is **missed**.

## Gathering, and ranks

Two later changes replaced the restless leases and the rule on gateways with enough to do.

**New leases gather at one gateway,** the busiest that has room. Before, each went to whoever asked, so a cold start began with dozens of leases at all gateways, which then merged one by one while their transactions waited.
Nobody knows at first which belong together, and to split a holder's later is cheaper. The first second of `order-books` fell from between 670 and 940 ms to between 180 and 320. The price is that one gateway is overloaded for the first seconds of `market` at full rate.

**Strong leases merge by rank.** A lease ranks by its age, a gift outranks all, and the loser of a merge takes the winner's rank. As in a leader election, that can only end with all of them at one gateway, and what a gift left behind follows it.
A sender's lease is always strong, since it could not get hot while it moved. A holder now gives sets away at 0.6 of a core, not 0.45.

Single cold starts of 15 s on separate machines, with each second's p99 in ms. The last row leaves out [a stall](updates.md#two-bugs-that-came-of-it) that both had.

| | By heat | By rank |
|---|---|---|
| `one-market`, 6,000 tx/s | 912, 269, then 60 to 376 | 717, then 74 to 181 |
| `two-markets`, 10,000 | 2,365, 2,336, 1,153, then 64 to 549 | 1,982, 1,044, then 70 to 156 |
| `market`, 15,000 | 285, then 38 to 90 | 318, then 40 to 99 |
| `market`, 25,000 | 3,036 at first, and under 125 from the eleventh second | 1,364 at first, and under 155 from the fifth |

Ranks recover sooner and relapse less, and are simpler. They are no better on `market` at 15,000. With ranks and gifts at 0.45, `market` at 25,000 never recovered in one run, on machines where 0.6 took 15 s.
A reviewer who placed senders' leases by hand could still drag a key to and fro: 200 such calls a second made its other users wait for up to 313 ms.
