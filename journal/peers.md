# What anvil and geth hold

Weft has to beat one machine that holds all the state, so those must be measured at their best. `scripts/peers.sh` gives
each rate a fresh node: anvil 1.7.1 in memory, and geth 1.17.10 `--dev`. Every receipt was checked.

[first-core-results.md](first-core-results.md#beside-anvil-and-geth) has them beside Weft, in one run on a quiet machine. The figures here are the earlier
search for their best settings, and **are rough**: each is one run of 5 s, on a shared 32-core machine with a load average between 30 and 140.

p99 in ms at the offered rate, with 1,000 senders and 100 contracts unless noted. Two figures are two runs. A transaction
counts as answered once a block lists it.

| `hot-pool`, real Uniswap V2 | 1,000 | 1,500 | 2,000 | 3,000 | 4,000 | 5,000 |
|---|---|---|---|---|---|---|
| anvil, 40 ms blocks | | | 75 | 71, 110 | **82**, 177 | 274, 562 |
| anvil, 20 ms blocks | | | **100** | 452 | 957 | 3,537 |
| anvil, 40 ms, 100,000 senders and 1,000 contracts | **73** | | 550 | 1,599 | 2,536 | |
| geth | **64**, 116 | 101, 691 | 388, 2,136 | 4,510 | | |

| | anvil 1,000 | 2,000 | 4,000 | 8,000 | geth 1,000 | 2,000 | 4,000 |
|---|---|---|---|---|---|---|---|
| `mint` | 64 | **74** | 837 | 6,084 | **42** | 116 | 1,310 |
| `order-book` | 58 | 62 | **99** | 1,924 | **40** | 170 | 4,997 |
| `factory` | **73** | 371 | 3,309 | 11,812 | **88** | 218 | 4,436 |
| `dispatcher` | 57 | 60 | **71** | 151 | 41 | **100** | 1,464 |
| `one-sender` | stalled | 53 | 59 | **86** | 27 | **35** | 123 |

Bold is the highest rate that held 100 ms in some run. In the stalled run anvil never mined the last 1,305 nonces; we did
not find out why.

## What misled us

- **Shorter blocks make anvil slower.** We began with 5 and 10 ms, for the latency. Offered 6,000 tx/s with 100,000
  senders, it ran 632 tx/s at 5 ms, 932 at 10 ms and 2,135 at 20 ms. Each block costs more as the state grows, which is also
  why the table gives it so few senders.
- **geth's dev chain is past Osaka.** The oracle caught it at once: funding new accounts ran out of gas. The script removes the
  later fork from the genesis.
- **geth's receipts have no `blockTimestamp`.** The replay ran at time 0, and creating a Uniswap pair came out 17 gas short.
  Bench now asks for the block when a receipt has no time.
- **`--calls` fails on anvil.** 97 of 150 calls at the newest block's number differed from the replay. The same check passes
  on geth and on Weft, so we suspect that anvil answers from the block that it is mining; we did not confirm it.
