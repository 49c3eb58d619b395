# Reads, unseen state and floods

**Every figure here is from one machine that was badly overloaded by other work** (a load average of 40 to 130 on 32 cores), and most
are single runs. So the two sides of a comparison ran at the same moment where they could, and round trips were counted with
`--rtt 10ms`, which the noise does not drown. None of it has been measured on separate machines.

## A round trip for each slot

A walk over a list of 7,000 took 8 to 20 s. And a cold gateway paid three round trips for each contract on a call's way:
its code hash, its code, and the slots that name the next one.

| Option | |
|---|---|
| Run the call at a host | Not built. It is the only cure for a walk in a huge contract, but it puts clients' free gas on the cores that the main job needs |
| `Scan` | It waits for the store, and makes it write its buffer out. So there is `Slots`, which does neither, and is good only for guesses |
| Pages in the table of guesses | Not built. The table has four ways and grows at half full, so by arithmetic it loses 2.4% of 7,000 new slots: 165 round trips. And a flood of pages would push out the values that real traffic left |
| **Pages kept as they come,** sorted, in a cache of their own | Nothing is lost or hashed, the pool's lock is not held to insert them, and a page also says which slots are zero |
| **Following addresses** in a first page and its code | Kept: see below |

How much to load is the problem of renting skis: each wasted round trip buys one page, so a large token is not fetched
whole for one wrong guess. A page has to include what the host has run but not stored, since a list is often walked just after it is built.

The walk now takes 12 round trips, and 101 ms beside `mint` with `--rtt 2ms`; the mints' worst second had p99 58 ms.

The first 3 s after a restart of both gateways, 4 groups, 30,000 old slots. Each cell is the first second's p99 in ms; round trips a transaction.

| | 10 ms, 200 tx/s: none | pages | and addresses | 2 ms, 400 tx/s: none | pages and addresses |
|---|---|---|---|---|---|
| `aave-v3` | 611; 5.31 | 670; 5.19 | **445; 4.36** | 244; 4.28 | **131; 3.86** |
| `order-books` | 2,077; 5.43 | 1,982; 5.60 | **945; 5.23** | 829; 4.82 and 706; 4.83 | **355; 4.58** and **257; 4.52** |
| `vaults` | 477; 4.94 | 490; 4.77 | **359; 4.32** | 143; 4.01 | 146; 3.85 |
| `uniswap-v3` | 589; 5.27 | **316; 4.05** | 410; 4.32 | 365; 4.48 | **214; 3.68** |
| `market` | 343; 3.72 | 281; 3.41 | **183; 3.12** | 179; 3.23 | **147; 2.94** |

I expected the pages to do it. Alone they helped little but Uniswap, whose steering is inside one pool. The rest of a cold start is a
chain of contracts, and following addresses shortens that. Both gateways together loaded 4 to 8 MB. Runs of the EVM fell by 12 to 35%.

**The first second is still above 100 ms everywhere.** And `order-books` had more voids with pages in three of four
comparisons (8.4% against 6.7, 7.1 against 5.5 and 12.3 against 7.0, but 6.8 against 7.3). A page can't make an attempt void, since it is no witness. I did not find the cause.

## Floods

Calls stood in one line for half the cores, and one that chased pointers needed no core at all. They now have the two classes
that transactions have. Three things were less obvious.

- A call enters the slow class only if it passes its budget **on confirmed values**. A wrong guess often leads into a loop.
- Time does not measure what a call costs its hosts. I first added 5 µs a key to a run's cost. That bounded nothing: spread over
  a call's rounds it stayed under the 3 ms, and a test read 3.5 million keys a second. It is now a rate of its own.
- The first flood of `ECRECOVER`s was served 340 times in 6 s, because every transaction had the same inputs and the outputs were
  remembered. With inputs that follow the selector it is 2. A flood that repeats itself tests little.

On hosts, a lower priority for long runs was not built: the collector stops every thread, so it would wait for the starved one.

`steady` at 300 tx/s with `--rtt 2ms`, and 100 hostile requests a second for 6 s. The others' p99 in the flood's worst second, in ms, against a calm network that ran beside it:

| | `heavy-txs` | `blake-txs` | `walk-txs` | `heavy-calls` | `blake-calls` | `walk-calls` | `filters` |
|---|---|---|---|---|---|---|---|
| flooded | 51 | 58 | 74 | 56 | 47 | 44 | 35 |
| calm | 46 | 51 | 37 | 35 | 48 | 40 | 32 |

An earlier series, while the machine was busier, had up to 226 ms during a flood and up to 390 just before one, and so showed nothing.

## The round trips of a call

Medians with `--rtt 10ms`, `hot-pool` at 800 tx/s and 300 calls a second at `latest`, timed inside the gateway:

| In round trips | Before | After |
|---|---|---|
| the end of the log | 3.6 | 2.1 |
| a round of reads, with the host's waits | 2.6 | 2.3 |
| the whole call; its p99 | 6.8; 11.0 | 4.7; 7.9 |

I had expected the hosts' wait for settlements to be the largest part. It is 0.6 at the median and 3.3 at p99. The largest was
that the gateway had one question to the leader open at a time, and the leader one to its quorum: a newcomer waited out half of each.
Now both overlap, and nobody shares a question that left before it came. A host that got an entry every 20 ms or less also used to wait up to 15 ms
for the next rather than ask its relay; now only one that gets several in a round trip does. CPU was the same within the noise, in four runs of each.

Not built: the leader could note the end of the log when a read arrives instead of when it is confirmed. Hosts would have one
more round trip to get there. It needs care that everything committed has been applied by then.

**2,000 calls a second within 25 ms beside full load is not shown.** At a receipt's position, 500 a second beside 2,000 tx/s had p99 17 ms in the
one quiet moment, before these changes. 2,000 beside 1,500 tx/s had 34 to 100 ms while the machine was saturated.

## A pause that had not begun

`TestAPausedGroupDelaysOnlyItsOwn` once got a receipt from a paused group, and I suspected a page of having passed for a witness.
But a Go process answered after `SIGSTOP` in 139 of 400 tries on this machine. The launcher now waits for the stop.
