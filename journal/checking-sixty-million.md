# Checking sixty million receipts

Ten minutes at 100,000 tx/s are sixty million receipts. The replay checked 26,000 to 36,000 a second, and nobody knew whether such a run fits
in a load machine's 8 cores and 32 GiB. Unless they say otherwise, the figures here are single runs on two or three cores of a busy machine.
**No run of that length was made for this page.**

## What needed no change

We expected to have to mend the generator's memory, its collector and its signing ahead. Against a server that returned canned receipts with three logs,
at 25,000 tx/s of `peak` with a million senders and 60,000 contracts, on two cores:

| | |
|---|---|
| Until it was ready to send | 4.3 s. It signs only 65,536 transactions ahead |
| For each transaction | 25 µs of CPU, and 4.1 KB of garbage |
| The collector | Marked for 12 to 16 ms, every 2.8 s. The records have no pointers |
| Sent late | 0.4 ms at p50, 3.8 at p99, 12 at most |

On a rented machine with 8 cores, of which 8 to 20% were stolen, `peak` at 20,000 to 55,000 tx/s took 51 to 60 µs, and was sent late by 1.7 to 8.5 ms at p99.

A transaction keeps 100 bytes: 64 for its record, 4 for its lateness, 16 in the replay's queue and 16 for the percentiles. The oracle's state grows too.
In the third million transactions, each added 0.55 values on `peak` and 1.05 on `market`, and both figures were falling. Over those three million the heap grew by 110 to 140 bytes for each.
So sixty million should need at most 15 GB, which Go's collector may double. Set `GOMEMLIMIT` for such a run.

## The replay of `peak`

A run on go-ethereum takes 70 to 80 µs, so eight such cores could check about 90,000 a second. The replay [already ran ahead on all cores](load-generator.md#the-replay-on-all-cores), but two things were serial.

| | Before | Now |
|---|---|---|
| The pool's swaps, which were one series | 21 µs for each transaction of the load | Side by side. The longest series is `entry-point`'s, with 8 µs |
| Transactions that ran twice, mostly for a balance that a payment just before had changed | 14%, with a million senders | 5.5% with 100,000 senders; 3.5% in a real run with a million |

The guesser now knows where the tokens keep balances and approvals, and follows payments and that pool's swaps. **The check is the same:** every value that a run read is
compared with the true state in log order, and the transaction runs again if one differs. A test spoils a third of the transactions' guesses, and gets the same receipts.

**The gain on eight cores is not shown.** The one run on a rented machine checked 24,000 to 27,000 a second, which is no more than before. But that machine had older processors,
on which go-ethereum alone ran 7,761 a second on one core, and it lost up to a fifth of its time. The old replay was not timed there. A run on a quiet machine ended at its time limit, with no figure.

The goroutine that compares has 14% of the replay's CPU, so it is about full at eight cores. Two fifths of that are second runs, a quarter the guesses, and a fifth the comparison.
The next steps are to hash the guesses' slots where the transactions are drawn, and to hand steps to the helpers in batches.
We did not build a shared store of all unfinished writes: one wrong balance of the merchant would spoil every later payment to it.

## The setup was replayed on one core

Every transaction of a setup counted as part 0, and so as one series: half a minute for 60,000 contracts. Without the series, 55% of the gas ran twice, since each import of holders changes its token's supply.
The guesser now follows the supply. 6% of the gas runs twice, and the serial part is 5 s in place of 24.
Yet that setup still took 52 s on the rented machines. We did not divide that between the network and the replay.

So `--rates` follows one setup with several loads. Each drains before the next begins, and all are replayed at the end, when the network is no longer needed.
Only the first starts cold. A series often ends in an overload, so the receipts are now checked even if the network then gives no digests or state. The run still fails.

## Calls

One goroutine on the first generator encoded each `eth_call` anew, and its list of calls grew under a lock. Now the 64 different calls are encoded once, and every generator makes a share.
They read the contracts of `hot-pool`, which `peak` and `market` never write. **Beside those two, the calls are too easy.**

## Beside other versions and nodes

[`scripts/versus.sh`](../scripts/versus.sh) runs any version's own `weft dev` under today's generator. Earlier comparisons with `754e492` had each version use its own.
Anvil and geth have [the settings at which they were fastest](peers.md), and all get `hot-pool` with 1,000 senders and 100 contracts. One trial on a quiet machine with 32 cores, 4 s at each rate, every receipt checked:

| | Highest rate tried with p99 within 100 ms | Next rate, and its p99 | Most carried |
|---|---|---|---|
| geth 1.17.10 | 1,000 | 2,000: 694 ms | 2,043 |
| anvil 1.7.1 | 4,000 | 6,000: 439 ms | 5,414 |
| Weft `bcf02cb5`, with 2 ms round trips | 24,000 | 32,000: 1,856 ms | 23,833 |

- On two busy cores, blocks of 200 ms gave anvil half as much again as blocks of 40 ms. On the quiet machine they gave 5,152, which is no gain.
- Fetching 12,000 of geth's receipts by hash did not end in 40 s when its blocks were large. By block the whole run took 13 s. On anvil it was the fetching by block that did not end, so that is a switch.

## Tests that changed

`TestStolenTimeIsCountedOnceForEachMachine` expects the five worst machines in place of one. `TestOnlyARateThatMostRunsHeldIsDrawnAsHeld` expected no picture if no rate held; it now expects
one with only the line of the most carried.
