# The results of the faster design

These are of [the faster design](the-faster-design.md) before its merge, as its manual gave them. [The last runs](final-runs.md) has more, with each one's stolen time. Every receipt was compared with plain go-ethereum, and none differed.

## 400 groups

29 virtual machines with 232 cores (AMD EPYC), in three zones about 2 ms apart: 3 sequencers, 3 relays, 9 gateways, a lane, a history node, and 1,200 hosts on 12 machines.
They were chosen from 39 by a probe of speed and stolen time. Under load the median machine still lost 3 to 10% of its time to neighbours, and the worst 18 to 46%.

```sh
scripts/cluster.sh load --workload W --senders 1000000 --contracts 60000 --rates N,… --duration 10s --release
```

Each row is one run. No transaction failed.

| Workload | Offered, tx/s | Carried | p50, ms | p99, ms | CPU over all roles, µs |
|---|---|---|---|---|---|
| **`peak`, ten minutes from a cold start** | 30,000 | all | 23 | **120** | 1,459 |
| `peak`, 10 s | 25,000 | all | 29 | 128 | 1,708 |
| | 40,000 | 33,922 | 208 | 2,248 | 1,426 |
| | 60,000 | 38,985 | 170 | 6,739 | 1,288 |
| `hot-pool`, 10 s | 25,000 | all | 21 | 53 | 1,797 |
| | 55,000 | all | 30 | 70 | 1,165 |
| | 75,000 | 66,996 | 112 | 1,992 | 1,080 |
| `market`, 10 s | 25,000 | all | 21 | 66 | 1,789 |
| | 35,000 | all | 26 | 164 | 1,488 |
| | 50,000 | all | 38 | 233 | 1,310 |

In the long run, 487 of the 600 seconds had a p99 within 100 ms.
**The machines decide much.** On 304 older cores that lost more time, `peak` had a p99 of 1.2 s at 25,000 tx/s.

![p99 against the offered load](faster-design-p99-by-load.svg)
![The rate against cores](faster-design-rate-by-cores.svg)

| One run each | Result |
|---|---|
| The pool's group pauses for 10 s, under `peak` at 30,000 tx/s | Nothing was refused. The other transactions' worst second had a p99 of 176 ms during the pause, and the backlog was gone 17 s after it |
| 30 ms between zones, `hot-pool` at 25,000, 6,000 contracts | p50 140 ms, p99 288 |
| 100,000 `eth_call`s a second beside `hot-pool` at 50,000, 6,000 contracts | 7% of the calls were refused, and their p50 was 161 ms. The last two seconds had 30 ms between zones |

**A large state,** on an earlier build of this design: the hot token had 392 million holders, and its hosts 8 GiB of memory. `hot-pool` at 25,000 tx/s had a p99 of 232 ms over 170 s.
Meanwhile a replica with 20.2 GB of slots [was rebuilt](../docs/bench.md#watching-a-rebuild) in 65 s, and gave no stale answer.

## One machine

32 cores that ran nothing else, with 8 groups, 2 gateways, a lane, history and `--rtt 2ms`. [`scripts/versus.sh`](../scripts/versus.sh) has the commands.
Each cell has three alternating runs. [Anvil and geth](peers.md) have not been timed beside this build.

| | The first release | Now |
|---|---|---|
| `hot-pool`, saturated, tx/s | 17,873; 21,951; 22,679 | 39,448; 43,345; 43,196 |
| `market` | 15,791; 17,331; 18,087 | 27,782; 33,102; 33,042 |
| `peak` | 16,053; 18,229; 18,883 | 30,079; 33,476; 33,379 |
| `hot-pool` at 2,000 tx/s: p99, ms | 26; 25; 24 | 23; 24; 23 |
| `hot-pool` at 32,000, for 4 s | 1,982; 1,409; 1,846 | 48; 51; 49 |
| `market` at 16,000, for 4 s | 110; 88; 98 | 207; 46; 210 |
| `market` at 24,000, for 4 s | 2,019; 1,738; 1,787 | 69; 78; 51 |

## What is missed

The aim is 100,000 tx/s of `peak` with a p99 of 100 ms. No run of ten minutes has had that p99 at any rate.

- `peak` ends between 40,000 and 55,000 tx/s. Nearly all of it passes through one lane, and most through the stablecoin's three hosts.
- When all replicas of a busy group are too slow, the rate goes stop-and-go. Under a long overload, clients' resends take a third of the rate or more.
- With round trips of 20 ms, a contended mint that starts cold can wait for seconds, far longer than in the first release.

[The journal](what-stops-a-million.md) works out what would stop higher rates.
