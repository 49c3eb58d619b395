# The first core on separate machines

Virtual machines of 8 cores (relays and some sequencers: 4), about 1 ms apart through a tunnel that uses their own cores. They lost little CPU time
to neighbours at first, and up to half of it on some machines later, so **each figure is one run, and runs differ**. Networks were laid out by `weft init` and
started by `weft up`, with three replicas, fsync, TLS and **two minutes of retention** (ten would not fit these disks). Pools are the real Uniswap V2.
Unless a row says otherwise, every receipt was compared with plain go-ethereum, and none differed.

```sh
weft init machines --out conf --dev-accounts --groups 400 --sequencers 5 --relays 6 --gateways 6 --retention 2m
weft up --cluster conf/cluster.json --machine NAME --dir DATA        # on each machine
weft bench --cluster conf/cluster.json --workload hot-pool --uniswap UNISWAP --rate 25000 --duration 10m \
    --senders 1000000 --contracts 60000 --release
```

## Ten minutes at 25,000 tx/s

15 million transactions each, from a million senders. None failed, and fewer than 0.01% of attempts were void.

| Workload | Groups; contracts | Machines: sequencers, relays, gateways, hosts | At | p50, ms | p99, ms | Worst second's p99 |
|---|---|---|---|---|---|---|
| `hot-pool`, and 2,000 `eth_call`/s | 32; 5,000 | 3, 3, 5, 9 | `9681db0` | **15.9** | 42.9; the calls **33.5** | 1,425 |
| `hot-pool`, on a network warmed by a run before | 400; 60,000 | 5, 6, 6, 20 | `4ddd5ec` | 18.6 | 70.5 | 505 |
| `steady` | 400; 60,000 | 5, 10, 8, 20 | `e0cabe7` | 19.5 | 63.5 | 1,755 |
| `steady`, sequencers on 4 cores | 400; 60,000 | 5, 6, 6, 20 | `bba6bd2` | 28.9 | **137.3** | 424 |

![p99 second by second](../docs/pictures/ten-minutes.svg)

Bold figures miss their target. p50 was 13 to 14 ms in the quiet stretches of the first run. About 6 ms of a wait is ordering, of which the Raft commit is 2;
prediction and execution take about 3 each. In the last run the sequencers' machines were up to 83% busy, and ordering took 20 ms.

In the first run the largest host grew to 861 MiB in five minutes and stayed there. The largest sequencer went from 971 MiB after one minute to 1,497 after nine,
and to 1,678 in the second run: within 2 GiB, but **not flat**. It keeps a nonce for each of the million senders; we did not find what else grew.

**Since then** hosts have become cheaper, and the [gate](ceiling.md) wider. A repeat of `hot-pool` at 400 groups from a cold start (`8e4821f`) was ended by a slip
of ours after 479 s, before its check, so it is **unchecked**. It kept up throughout. The median second had p50 18 ms and p99 43; 14 seconds had a p99 over 100, the worst 646, at the start.

**Runs that did not hold**, before those changes. With 32 groups, one run while machines lost up to half their CPU time carried 18,000 tx/s. At 400 groups there was little headroom:

- Two ten-minute runs of `steady` began with a burst of 50,000 and never caught up. [The journal](call-results.md#a-burst-still-sank-it) has what we changed.
- A cold `hot-pool` took some seconds to catch up when the machines were quiet (p99 309 ms over 36 s). An hour later, three runs carried only about 21,000 tx/s, on
  older and newer code alike.
- `steady` with 20,000 contracts, from a cold start in that same hour, fell behind at 25,000. We did not find out why.

## Cost as the network grows

`steady` at 25,000 tx/s for 20 s, with 20,000 contracts, on the same machines: 5 sequencers, 8 relays, 8 gateways, 20 for hosts. In brackets are earlier
figures (`95a7653`, `e0cabe7`), from other machines and with 10 relays; 100 groups were measured only then.

| Groups | 25 (`8e4821f`) | 100 | 400 (`39f9d32`) | 400 to 25 |
|---|---|---|---|---|
| p50; p99, ms | 14; 36 | (24; 65) | 15; 46 | |
| gateways, µs/tx; B/tx | 580; 1,081 | (589; 1,095) | 627; 1,095 | 1.1; 1.0 |
| sequencers | 327; 8,907 | (309; 10,387) | 402; 9,024 | 1.2; 1.0 |
| relays | 248; 6,993 | (357; 7,467) | 382; 7,710 | **1.54**; 1.1 |
| hosts | 822 (1,108); 541 | (1,620; 603) | 1,501 (2,269); 616 | **1.8** (2.0); 1.1 |
| the most that one sequencer sent, B/tx | 2,999 | (4,425) | 3,026 | 1.0 |
| connections to a relay, on average | 43 | (143) | 674, after many runs (306) | |
| connections to a host, on average; at most | 18; 44 | (36; 179) | 30; 844 | |

Hosts miss the target of 1.5, and relays just miss it. A quiet host wakes for each entry and runs it on cold caches. [That now costs a third less](quiet-hosts.md), but busy hosts gained nearly as much.
An idle host takes 0.28% of a core and 44 MB. After quiet load it keeps 47 MiB, and after heavy load **53**, of which 36 is the shared binary.

## The ceiling

400 groups, 5,000 contracts, a million senders, at `39f9d32`. Each run begins at its full rate with new contracts, so its first two seconds are its worst, and they weigh on a short run's p99.

| | Offered, tx/s | For | p50, ms | p99, ms | A later second's p99 |
|---|---|---|---|---|---|
| `steady` | 29,000 | 30 s | 20 | 95 | 49 to 72 |
| | 31,000 | 16 s | 21 | **121** | 45 to 116 |
| | 34,000, twice; 40,000 | 8 to 15 s | | **6 to 29 s** | it carried 24,000 to 31,000 |
| `hot-pool` | 28,000, twice | 16 s; 40 s | 30; 23 | **328; 201** | 37 to 94, from the fifth |
| | 32,000 | 22 s | 89 | **10 s** | it carried 30,000 |

So the ceiling is about 29,000 tx/s, with the machines half idle. The bottlenecks, in the order met: calls between hosts (removed), senders' chains across groups (removed), sequencers on 4 cores (given 8), packets at
gateways (given more machines), the gate's estimate of a swap (corrected), and chains of entries that cross groups, which remain. **Past the ceiling `steady` recovers slowly:** its backlog drains at
3,000 to 13,000 tx/s. [The journal](ceiling.md) has what we know of why.

**With 10 ms between three zones** (32 groups; in each zone a sequencer, a relay, 2 gateways and 4 machines for hosts; 8 s; at `95a7653`), `steady` just holds
10,000 tx/s: p50 50 ms, p99 99.8. It carries 20,000 with p99 148 ms, and `hot-pool` 15,000 with p99 144. The client was in one zone and used the gateways of all three.

### On paper: 8 TB and 100,000 tx/s

From the costs at 400 groups, before the network's own:

- **Cores:** gateways 63, relays 38, hosts 150, and 8 on each sequencer. Twice that leaves room for a backlog.
- **Disks:** 400 groups of 20 GB are 24 TB with replicas. The log is about 0.75 KB a transaction on the wire, so at least 45 GB on each sequencer and relay for ten minutes.
- **Links:** the leader sends 300 MB/s to four followers. Relays send 700 MB/s in all.
- **In series:** the ordering rules take about 7 µs a transaction, 70% of one core. A pool with 40% would have 25 µs a swap, and the most that we have seen
  one run is 27,000 a second. So `hot-pool` would not scale by machines, and `steady` only once its busiest keys' chains no longer cross groups.

## Faults at 25,000 tx/s

`hot-pool`, 32 groups, events of 10 s. Nothing was refused but the flooder's own. A p99 is that of the worst second; bold figures miss their target.

| Event | At | The others' p99 during; after, ms | Backlog gone |
|---|---|---|---|
| the busiest token's group paused | `56de37d` | 83; 119 | 8.4 s |
| the fee contract's killed | `56de37d` | 82; 156 | 8.8 s |
| the pool's paused (its check was cut short) | `95a7653` | 78; 112 | 13.4 s |
| the pool's paused; the fee contract's paused | `490362f`, before the fix for a pause's first second | 238, **451**; **285**, 145 | 13.4, 13.5 s |
| a cold group paused | the same | **321**; 217 | **5.9 s** |
| a cold group paused, on a network that was already behind | `e0cabe7` | **1,647**; 176 | **14.9 s** |
| the fee contract's paused, on the same network (unchecked) | `e0cabe7` | 202; 191 | 24.8 s |
| the first host of the pool's chain paused | `56de37d` | everybody's: 82; 43 | |
| the leader killed | `56de37d` | 104 ms without receipts | |
| one sender mispredicts 1,000 times a second | `95a7653` | 67; 67 | |
| the pool gets 30,000 more swaps a second, before there were lobbies | `56de37d` | **99 to 233**; **113**. The pool ran 26,900 a second | 12 s |

A cold group touches 5% of the transactions, but their senders' later ones wait too: 110,000 after ten seconds. To be rid of those in 2 s would take 80,000 tx/s.

### At 400 groups

One run of `hot-pool` for 150 s at `39f9d32`, with 60,000 contracts and a million senders. All 3,751,273 receipts were right, none was refused, and 1,200 hosts' digests agreed.
The group is an ordinary one, which 0.7% of the transactions touch; its hosts had a core each, on machines of their own. The host is the first of the fee contract's group, in which we expect the pool's chain to run.

![the others' p99, second by second](../docs/pictures/faults-at-400.svg)

| Event | The others' p99 during; after, ms | Longest time without a receipt, ms | Backlog gone |
|---|---|---|---|
| the group paused for 10 s | 103; **484** | 7 | **3.8 s** |
| the host wiped and rebuilt | 67; 49 | 7 | |
| the leader killed | 347; 53 | 200 | |
| a relay killed | 135; 95 | 8 | |
| a gateway killed | 81; 104 | 7 | |
| the host ten times slower | 99.7; **103** | 27 | |
| the group cut off for 10 s | 57; 136 | 27 | **4.4 s** |

Over the whole run the others' p99 was 91 ms. An earlier run of this kind (`e0cabe7`, on noisy machines) fell behind for good at the wipe, with p99 17 s.
Three more runs on the same network:

| Event | Result |
|---|---|
| one sender burns the maximum gas 100 times a second | the others' p99 76 ms |
| the pool gets 50,000 more swaps a second, which with its own is 2.2 times the most that we have seen it run | it ran **22,600** a second (84% of that); the others' p99 **271** ms, and 139 afterwards; none refused |
| `dynamic` at 2,000 tx/s, the group paused | the others' p99 **9.4 s**; of the [free](first-core-results.md#faults-on-one-machine) ones 53 ms, and **533** as the backlog drained, in **2.6 s** |

Ten minutes down was run only on [one machine](first-core-results.md#faults-on-one-machine).

## Rebuilding under load

The first host of the hot pool's group is wiped, under `hot-pool` at 25,000 tx/s with 32 groups, at `eed18bd`. The state is incompressible code.

| State | Ready after | Its memory | Clients' p99; in the worst second | Direct answers checked; declined; wrong | Digests |
|---|---|---|---|---|---|
| 1.03 GB | 5.5 s | 398 MiB | **101 ms**; 407, before the wipe, from the cold start | 2,536; 621; 0 | equal |
| 5.15 GB | 26.0 s | 422 MiB | 58 ms; 251 | 2,418; 2,818; 0 | equal |
| 20.59 GB | 81.1 s | 506 MiB | 73.5 ms; 235, before the wipe | 7,747; 8,659; 0 | equal |

While the 20 GB were being copied, one second had p99 125 ms, and the rest at most 100. A plain copy between the same machines over one TCP connection ran at 38 MB/s (`tar`)
and 42 MB/s (`sendfile`) on parts of those files, which would be about 490 s for all. The rebuild is quicker because it uses twelve connections; we have no figure for a plain copy that does.

Saturated (`--window 3000`), the network carried 28,600 tx/s with 20 GB and 26,400 when nearly empty. The difference is the machines' noise.
