# Forerunners on separate machines

## The question
One full machine pays for three forerunners, and so shows no gain from them. With 400 groups, three forerunners, three lanes, and the stablecoin's hosts on machines of their own: what rate does `peak` reach, which stage ends it, and what happens when the forerunners are gone?
One machine can't hold 1,200 hosts at that rate, or offer it.

The one machine's figures are from three alternating runs of `scripts/versus.sh saturated light`, on 32 quiet cores with one lane, and every receipt right. The patch had forerunners, the rule of two runs, steady calls, several lanes and the brake, as they first came together.

| | Without the patch | With it |
|---|---|---|
| `hot-pool`, saturated, tx/s | 27,517; 38,529; 39,216 | 34,129; 34,105; 32,360 |
| `market` | 26,124; 28,049; 27,921 | 27,049; 25,613; 25,273 |
| `peak` | 29,472; 26,849; 29,339 | 28,399; 29,630; 27,576 |
| `hot-pool` at 2,000 tx/s: p50, ms | 12.9; 12.9; 12.9 | 15.9; 15.8; 16.1 |
| The same: p99 | 25; 25; 26 | 32; 31; 32 |

## The machines
`peak` on 400 groups of three, with 60,000 contracts and a million senders, fsync, TLS and history. 38 virtual machines with 304 cores, taken as they came, about 2 ms apart, and one more for the load:
3 sequencers, 3 relays, 10 gateways, 3 lanes, 3 forerunners, a history node, 12 machines with 100 hosts each, and 3 with one host of the stablecoin's group each. We put those three there by hand, in the cluster file.
Their traffic goes through tunnels, which use the same cores. Each row is one run of 15 s.

```sh
scripts/cluster.sh load --workload peak --senders 1000000 --contracts 60000 --seed 2 --after-setup 'sleep 15' --rates 15000,30000,45000,60000,80000 --duration 15s --release
```

## As the parts first came together: `612f6442`
All 3.4 million receipts were right.

| Offered | Carried | p50; p99, ms | CPU, µs | Stolen on the median machine; the worst |
|---|---|---|---|---|
| 15,000 | all | 28; 104 | 3,364 | 5%; 29% |
| 30,000 | all | 48; 185 | 2,219 | 4%; 50% |
| 45,000 | all | 54; 183 | 1,835 | 4%; 49% |
| 60,000 | 55,235 | 109; 1,484 | 1,746 | 2%; 39% |
| 80,000 | 53,677 | 2,245; 6,870 | 1,861 | 4%; 26% |

So the ceiling rose from [about 35,000](where-the-time-goes.md) to 55,000, on 304 cores against 232. Every machine but those of hosts was still half idle there.

- **The second run had become a third of a typical wait.** From order to outcome took 13 ms at 45,000, against 2 before. A batch reached a forerunner through two long polls in series.
- **The lanes made the tail.** Their step had a p99 of 140 ms at 45,000. Their share was 27% there, 36% at 60,000 and 43% at 80,000, as late forerunners sent the pool's swaps to them.
- **The hosts' brake came on at 60,000.** The stablecoin's runner took 80 µs for each transaction.

**With the forerunners gone, the fallback fed itself.** We killed all three for 19 s of a load of 25,000 tx/s (seed 3, 20,000 contracts, and the stablecoin's hosts on shared machines).
The rate fell to between 10,000 and 24,000, and did not recover in the 13 s after their return: the pool's swaps waited for up to 21 s, and 314 transactions were refused once. When the load stopped, the backlog drained at 48,000 a second. All receipts were right.

## With shared runs, a streamed log and steadier lanes: `8d4c7753`
Other machines, laid out alike. All 4.7 million receipts were right.

| Offered | Carried | p50; p99, ms | CPU, µs | Stolen on the median machine; the worst |
|---|---|---|---|---|
| 15,000 | all | 29; 173 | 3,079 | 5%; 68% |
| 30,000 | all | 37; 201 | 2,024 | 7%; 65% |
| 45,000 | all | 42; 197 | 1,698 | 7%; 63% |
| 60,000 | all | 44; 248 | 1,497 | 5%; 62% |
| 75,000 | 60,678, and about 70,000 a second while the load lasted | 350; 4,560 | 1,636 | 5%; 58% |
| 90,000 | 53,515 | 1,663; 12,106 | 1,695 | 8%; 58% |

- At 60,000 each of the stablecoin's replicas took 37 to 44 µs, and a forerunner 47. The lanes had 24% of the load.
- **The lanes' step made the tail at every rate,** with a p99 of 210 to 280 ms. One lane's machine lost a quarter of its time.
- **At 75,000 the forerunners fell behind, with five of their eight cores idle.** Their mean lag went from 6 ms to 22. Swaps then went to a lane, and 2.8% of all attempts were void. The brake came on too; three machines that hold the same hundred groups lost 24 to 58% of their time.

**The fallback no longer feeds itself.** With all forerunners killed as before, three seconds had a p99 of 640 to 1,010 ms. Then 25,000 tx/s went on at 74 to 165 ms, their return cost nothing, and nothing was refused.

## Ten minutes, and the other loads
The question: does a rate that lasts 15 s also last ten minutes, does `weft balance --by load` find the stablecoin's hosts their own machines, and what do `hot-pool` and `market` reach?

**Only the first was tried, and it failed.** The machines' neighbours had become far busier. All receipts of the two ladders, 8.1 million, were right. The build is `d3692891`.

| Machines | Offered | Carried | p50; p99, ms | CPU, µs | Stolen on the median machine; the worst |
|---|---|---|---|---|---|
| As they came | 15,000 | all | 35; 117 | 3,163 | 14%; 60% |
| | 30,000 | all | 100; 785 | 2,127 | 13%; 65% |
| | 45,000 | all | 80; 616 | 1,858 | 16%; 67% |
| | 60,000 | 32,765 | 613; 12,426 | 2,244 | 15%; 65% |
| | 75,000 | 21,824, and 1% were refused | 4,045; 30,538 | 2,658 | 11%; 62% |
| The best 38 of 52, by a probe of 12 s | 15,000 | all | 44; 178 | 3,301 | 18%; 45% |
| | 30,000 | all | 51; 198 | 2,212 | 15%; 51% |
| | 45,000 | all | 58; 283 | 1,857 | 12%; 52% |
| | 60,000 | 55,369 | 73; 1,414 | 1,727 | 9%; 57% |
| | 75,000 | 55,662 | 234; 5,991 | 1,818 | 10%; 55% |
| | 90,000 | 45,428 | 1,023; 15,940 | 1,904 | 12%; 51% |

- **A slow relay holds its zone's hosts back.** In the first set, two of the three relays lost 50 to 60% of their time. Hosts then fell seconds behind, and over a thousand times one stopped following to copy a peer, which is dearer. They should rather change their relay.
  With well relays that happened 32 times. Shared runs have every replica read its relay, which may have made this worse.
- **Choosing machines by a probe gained little.** Two minutes later, machines that had lost 1% lost 40%.
- **40,000 tx/s lasted for a minute and a half,** at a p99 of 130 to 230 ms in the seconds that we sampled. Then waits grew, and by the fourth minute 330,000 transactions were in flight. We stopped it there, with 2.9 million of 9.3 million receipts checked, and right.
  Two gateways were losing half their time, and the load's machine 58%. One of them had 33,000 transactions waiting for a core, and the other 27,000 for a nonce. **A starved gateway keeps its clients,** and a sender's later nonces wait at the others. We saved no stolen time from before the rise, so a cause in the program is not ruled out.
- A slip: a network whose disks we had wiped rightly refused to found a second log, and we waited five minutes for its load. Each new network needs a new `lay-out`.

## The build, or the machines?
The question: was the later build worse, or only its machines? Both builds run in turn on one set of machines, each time as a new network.

The median machine lost 10 to 17% of its time, and again two relays lost 42 to 58%, as did a lane and one or two machines of hosts. Each cell has the rate carried, and p50 and p99 in ms. All 7.4 million receipts were right.

| In this order | 30,000 offered | 45,000 | 60,000 |
|---|---|---|---|
| `8d4c7753` | 29,505; 67; 2,405 | 35,538; 100; 5,844 | 35,884; 1,961; 10,320 |
| `40a6b0c1` | 29,725; 80; 852 | 29,583; 3,299; 9,597 | not reached |
| `8d4c7753` | 28,827; 66; 1,455 | 30,774; 277; 9,758 | 34,464; 1,836; 12,018 |
| `40a6b0c1` | 29,611; 56; 248 | 32,924; 802; 5,531 | 24,425; 9,241; 20,633, and 285 refusals |

**Mostly the machines:** the build that had carried 60,000 ends near 35,000 on these. The later one has the shorter tail below that, and longer typical waits beyond it. Two pairs don't settle whether it carries less in an overload.
So a few machines that lose half their time take 40% of the rate, though most of the others idle. That is now the largest gap, ahead of any stage's cost.
