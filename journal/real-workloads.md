# Workloads that don't suit Weft

The first workloads flattered the design. Their tokens gave every address an opening balance, so a slot that a gateway had never
seen really was zero, and their busiest contract touched the same slots in every call. Weft carried 25,000 tx/s of those and under
200 of Uniswap V3. [These workloads](../docs/workloads.md) are meant to show that gap. All times here are from a shared
32-core machine with a load average between 10 and 110.

## Where the bytecode lives

| Option | Against it |
|---|---|
| The user runs `npm install` and names the folder, as for `--uniswap` | Nine packages and their dependencies, to copy to every machine |
| Commit our contracts' artifacts, fetch the rest | Ours are mostly OpenZeppelin's code once compiled, and we commit nothing fetched |
| **Fetch and compile on first use, into one file named by a hash of the sources** | Needs Node.js once |

We expected the compiler to take half a minute. Without the IR pipeline, fetching and compiling together take 6 s, and the file is 1.2 MB.

## A million old slots, through ordinary transactions

Putting them in the genesis would be quickest, but bench must work on any endpoint, and on a network that is already running. A
transaction from each user, to approve a router, would be 300,000 transactions for one workload. So the tokens' owner can import holders
and approvals, 500 to a transaction, and the protocols see only ordinary ERC-20 state. Balances differ by holder, so that
neither zero nor the last value seen is a good guess. 2,000 such transactions take 13 s on four groups.

The rest of the setup avoids contention where it can. Each contract has a deployer of its own, and a V3 pool's old liquidity comes
straight from `mint`, since the position manager numbers its NFTs. Only V2 pairs, 64 position NFTs and Aave's configuration and old suppliers go in series.

A wrong guess: 27,000 gas for each imported holder was enough for a plain token, but the stablecoin also reads its block list. That
showed only in the one test that had enough holders to fill a transaction.

Those transactions pass through the gateways and warm them, which is why bench can restart the gateways after the setup.

## Transactions drawn blind that still succeed

The load is drawn and signed before any of it runs, and only one sender's transactions keep their order.

- **Prices.** Fair coins would let a pool's price walk out of its liquidity. The generator follows roughly where its trades have moved each pool,
  and leans towards the cheap side. The share of swaps that revert was 2.3% in the first 50,000 of `uniswap-v3` and 2.2% in the last 50,000 of 400,000.
  Gas and reverts were as steady in the seven others that we ran so long, but for the takers of `busy-sender`, whose reverts rose from 8% to 12%. We did not run ten minutes' worth.
- **Smart accounts** have nonces of their own, and one gap would fail all that follow. Each keeps to one relayer or bundler.
- **Orders and items** are numbered by the contract, so the generator can't name them. Makers use their own order numbers, as on real
  exchanges, and a holder gives away "my first item".
- **Bursts.** Drawing whole bursts at random would make a run's count vary by several percent. Holding a bot's transactions back and flushing them would leave
  every bot's remainder for the last instant. So a bot sends its burst first, and skips as many arrivals afterwards.

At first users cancelled orders at random, and 95 to 98% of those cancels found nothing. Such traffic succeeds and tests nothing, so each
workload's test now checks from the events that it does what it is for: ticks crossed, arbitrages made, callees changed.

## Drawing 50,000 a second

Drawing is serial, because nonces and balances follow from what came before. Drawing and signing together took 3.5 to 15 µs on one core
for every workload but `entry-point`, which took 35 to 47: go-ethereum's ABI encoder is slow on nested tuples, and each payment needs seven hashes.
An encoder of our own would have cured only half of it. Now its bundles are chosen in order and encoded on four cores. Owners' signatures
inside calldata use a fixed secret nonce, which costs the generator almost nothing and the EVM the same `ecrecover`.

## Checking `market` in time

The oracle runs transactions ahead on many cores, and again in order if they read something stale. On `market` 28% ran twice, on one
core, which checked 19,000 a second: 13 minutes for the ten-minute run. `hot-pool` avoids that with a model of its pool's arithmetic, and
eight such models would be absurd. Instead each protocol's transactions run ahead on a core of their own, each seeing what the ones before it
wrote. Those values are only guesses, and are compared with the true state like any others. Now 6.5% run twice, and 8 cores check 49,000 a second.

## What a transaction costs

Averages over the first 20,000 transactions, at the default sizes. Keys are the slots, code, balances and nonces that a run
reads or writes. The critical path is the share of the gas on the longest chain of dependencies, from runs of 4,000.

| `--workload` | Gas | Keys | Of those, changed | Reverts | Critical path |
|---|---|---|---|---|---|
| `uniswap-v3` | 148,000 | 23 | 9.4 | 2.0% | 45% |
| `order-books` | 126,000 | 19 | 9.6 | 0.9% | 31% |
| `nft-drops` | 269,000 | 24 | 13.5 | 0.04% | 55% |
| `vaults` | 123,000 | 26 | 7.6 | 0.6% | 52% |
| `arbitrage-bots` | 107,000 | 17 | 3.3 | 0.9% | 18% |
| `aave-v3` | 191,000 | 43 | 7.2 | 1.9% | 52% |
| `exchange-safes` | 78,000 | 10 | 2.9 | none | 13% |
| `entry-point` | 156,000 | 20 | 7.4 | none; 2% of payments fail inside a bundle | 100%: each bundle changes the EntryPoint's balance |
| `market` | 81,000 | 11 | 4.2 | 0.9% | 8% |
| `v3-pool` | 126,000 | 21 | 8.0 | 2.2% | 98% |
| `one-market` | 139,000 | 21 | 9.4 | 1.5% | 26% |
| `two-markets` | 141,000 | 21 | 9.3 | 1.4% | 12% |
| `busy-sender` | 129,000 | 19 | 8.6 | 1.7% | 51% |
| `balancer-v2` | 140,000 | 20 | 6.7 | 3.3% | 76% |
| `seaport` | 192,000 | 26 | 7.9 | 2.5% | 50% |

```
go test ./lab/workload -run '^$' -bench BenchmarkProtocols -benchtime 20000x
```
