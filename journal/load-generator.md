# A load generator that checks fifteen million answers

The target run is 25,000 tx/s for ten minutes from one 8-core machine, with every answer checked. A generator that is slow
adds its own delay to every wait, and one that keeps what it sent and got needs tens of gigabytes. All figures here are
from a shared 32-core machine under other load.

## Keep nothing that can be drawn again

A load follows from its seed, so the replay draws the transactions a second time. Of each answer, a fixed record of under
64 bytes stays: position, block, wait, status, gas and a digest of the logs. Replies are read by a scanner that only finds
the ends of JSON values.

At first, drawing and signing took 45 µs a transaction, about five seconds ahead of the schedule. Against a server that returned
canned receipts, with a million senders and 60,000 contracts, on 8 cores for 60 s: 24,983 tx/s, 2.8 cores, 601 MiB at
most, sent late by 1.1 ms at p99 and 6.9 ms at worst. We did not run the full ten minutes.

## Setup without a transaction for each sender

Tokens give every address an opening balance, and trust the routers. That also gives a new Uniswap pair its liquidity.
Keys are consecutive, so an address costs a point addition: a million senders and the whole plan take 2.2 s. Each contract
has a deployer of its own, so no deployment waits for a nonce. On 8 groups, 1,000 contracts take 0.3 to 1 s, and 60,000
with 5,000 Uniswap pairs took 25 s.

## What a hot swap is

Every swap has to reach a fee accumulator, and Uniswap's router calls none. A contract in front of that router would hold the
tokens itself, and add hot slots that no real swap has. So the input token reports to the fee contract, and the router is unchanged.

At first a hot swap had up to two referrers, like any other. Uniswap's router knows none, so two thirds of the swaps
bypassed it, and the run was hardly "on real Uniswap". Now one in ten has a referrer. That still ties the pool's chain to
every group many times a second, which is the hard case when a cold group pauses.

The bare EVM runs these swaps at 18,900 a second on the lean pool and **12,600 on Uniswap** (79 µs), on one core of the
busy machine. So 10,000 a second leaves a host about 20 µs for all else.

## A refusal in an open loop

Nonces are signed ahead, so one refusal would strand all of its sender's later transactions, and the busiest senders send
twenty a second. The run would then measure the generator. So a refused transaction counts as failed and is sent again. One
that is told of a nonce gap waits for its predecessor's receipt instead of polling. The overload attack has a new sender for
each transaction, so its refusals can be left alone.

## The replay is slower than we wanted

We aimed at 20,000 tx/s. With flat maps under go-ethereum's `StateDB`, no tries and one EVM, it runs 19,200 on `steady`,
15,000 on `hot-pool` and 12,500 on `hot-pool` with Uniswap. Nearly nine tenths of that is inside `core.ApplyMessage`. A leaner
`StateDB` is what Weft itself has, and an oracle with the same shortcut would share its mistakes. So a ten-minute run at
25,000 tx/s would have taken twenty minutes to check.

The live replay needs to know that no earlier position is still to come, though positions have gaps. A transaction sent after
position p was confirmed must come after p; so once all that were sent before that moment are confirmed, the log up to p is
known. If Weft ever broke that order, the replay would report it.

## The replay on all cores

Twenty minutes of checking with sixty machines waiting is too dear, and the chain of swaps is most of the replay's work, so
running independent transactions side by side gains little. Someone has to say what the pool holds before each swap has run.

| Who guesses | Why not |
|---|---|
| the network, by reads of the past | about one read for each transaction, from a network that should be gone by then |
| Weft's own executor | the guesses would be checked all the same, but the oracle should not even link it |
| **150 lines of constant-product arithmetic** | chosen; it knows the workload's contracts, but decides only the speed |

Each transaction runs on a new `StateDB`, whose reader thus sees all its inputs; they are compared with the true state in order.
That costs more CPU for each transaction, and saves trusting that we had wrapped every method that reads. On `hot-pool` with Uniswap,
a million senders and 60,000 contracts, 0.4% ran twice, and 8 cores replayed **71,000 tx/s**: five million transactions from the
canned server, in 2.9 GB at most. With a third of the cores' time stolen it was 20,000 to 28,000. Fifteen million were not run.

- Rounds of 256 with a barrier used 3.2 of 8 cores on the busy machine, so the comparison now follows the helpers in a pipeline.
- With as many helpers as cores, the goroutine that feeds them had to wait for one to yield. It has a core to itself.
- We gave the live replay threads that run only when a core is idle. On the busy machine the generator then sent late by 7 and 33 ms at
  p99, against 3 to 4 ms without a replay. The runs were noisy, but so are rented machines. Instead `--release` finishes with the network first.

## A cheaper generator

At 25,000 tx/s it took 51 µs a transaction, and sent late by 1.4 ms at p99. A signature's cost is its nonce's point; with consecutive
nonces and one inversion for 128, that is an addition. It gives the key away, which a seed's key can afford. After that a third of
the time was one `write` for each call. Calls that are due together now share a socket, up to 16: from 97 to 67 µs on the busy machine.

## Setup, again

Uniswap's factory numbers its pairs, so 5,000 of them are a chain of 1,000 transactions. The apps are now deployed beside that chain:
60,000 contracts took 18 s on 4 groups, with everything on 8 cores. It also found a [prediction that never ended](bugs.md).

## Filling a group

A transaction makes three contracts of the largest size, whose init code generates noise, at addresses found by trying
`CREATE2` salts. So 72 KiB of state costs the log a few hundred bytes. With Keccak as the noise, a group grew by 14 MB/s and the
replay ran 342 tx/s. With a shift and a multiplication, which deflate cannot compress either, 27 MB/s and 1,028 tx/s.
