# Nodes on a crowded machine, and a third pass over the CPU

## The problem
Twice the release's rate on one machine with 32 cores needs about 600 µs for each transaction of `hot-pool`, and it took 735.
The same load took 400 µs on four cores with four groups. So we looked for what a large machine adds.

## The roofline
`perf` over all nodes, with the kernel, on those four saturated cores:

| | Share | What could go |
|---|---|---|
| Runs: 1.1 at gateways, one by a finisher, one in each group, one by history | 18% | Gateways' second runs, which are under 0.5% |
| The sender's signature | 13% | Nothing, with libsecp256k1 |
| The kernel | 12% | |
| Allocating; collecting and sweeping | 6%; 2% | No site has over a sixth of its role's bytes |
| Compression, for the log, the wire and the stores | 6% | It buys disk and bandwidth |

The rest is spread thinly. On 32 cores, 15 to 18% of the time stayed idle in all ten saturated runs that we sampled, whatever we changed. We guess that Linux stops looking for an idle core at that load.

## What a large machine adds
Each node sized itself as if all 32 cores were its own. That was our last guess, and the only large gain.

The table is from a quiet machine with 32 cores: real Uniswap, 8 groups, two gateways, `--rtt 2ms`, and 280,000 transactions with 8,000 in flight. The variants took turns, three times. **These runs were cut off unchecked.**
The machine got a tenth faster meanwhile, so divide by history's column, which no variant touches.

| µs a transaction | Gateways | Lane | Sequencers | History | tx/s |
|---|---|---|---|---|---|
| Unchanged | 285; 269; 264 | 92; 90; 89 | 124; 108; 99 | 40; 38; 36 | 30,785; 34,007; 35,689 |
| **A.** One shard in each gateway, not two. Two loops in the lane, not four | 239; 227; 220 | 67; 65; 62 | 98; 91; 87 | 36; 33; 33 | 37,501; 40,542; 42,371 |
| **B.** Gateways run on 7 cores, but are sized for 32. Chains are recorded after 100 ms, not 8 | 241; 231; 222 | 69; 67; 80 | 100; 94; 93 | 37; 35; 34 | 36,600; 40,175; 40,675 |
| One shard with five workers. The lane runs on 5 cores, and sequencers on 3 | 245; 238; 230 | 70; 61; 55 | 90; 87; 82 | 36; 35; 33 | 36,534; 38,932; 41,464 |
| One shard. Chains are recorded after 32 ms. Five times as many collections | 242; 229; 228 | 68; 65; 63 | 97; 93; 90 | 36; 35; 34 | 37,065; 39,483; 40,484 |
| A and B, with five workers | 224; 211; 200 | 67; 58; 55 | 98; 93; 87 | 37; 34; 33 | 37,791; 41,904; 44,704 |

The first row always followed the row with the smallest heaps, and may have paid more for fresh memory. So the rates overstate the gains.

| Adopted | Its own gain, against history's column | Its cost |
|---|---|---|
| While other processes take over 60% of the machine, a busy gateway, lane or sequencer keeps 1.5 times its load in cores | Gateways 9%, sequencers 8% | A burst waits up to 250 ms for more cores. Each change stops the world |
| On such a machine a chain is recorded only after 100 ms | The lane 5 to 19% | A chain that really is the limit gains less from replays, until the machine has room |
| No shard for a fraction of a core | Gateways 6% | Each of two gateways on 32 cores has one loop, which was 81 to 94% busy |

A node that has its machine to itself is never crowded, so none of this changes separate machines. The rule reads the whole machine's time, and not that of a container or a set of cores.

**A fixed share of the cores** would be simpler. But gateways that serve mostly calls would then get half of an idle machine, where the release gives them all of it. We did not build that.

## Smaller changes
Shares are of all nodes' CPU in the profile above, unless a role is named. Only the last two rows were timed alone.

| | What it removes |
|---|---|
| An offer brings the results of the signatures and proofs that its run checked (`evm.Remember`) | The lane's extra run of each such offer, and its recoveries. Recoveries were 2.3% of a saturated lane on separate machines, and 1.5% in the next run, on other processors. Those left are all in predictions, probably because a Safe's message includes its nonce |
| A socket's reader starts small requests itself | A goroutine for each send |
| A send's bytes are hashed once less, and its string is not scanned by gjson | With the row above, the socket's part went from 2.7% on `hot-pool` to 1.6% on `market` |
| The TLS records of one write leave in one system call | Up to seven calls in eight, for large messages |
| A lane's reports are answered only every 10 ms | About 10,000 packets a second, with nine gateways |
| Three copies in a run's look-ups, which waited for narrower stores | A swap 14.35–14.98 → 13.95–14.85 µs; `market` at best 13.2 → 12.9 |
| A store grows memory within the loop of shortcuts | Then 13.71–13.98, and 12.7 |

Hosts and history never take another process's results, so each signature is still computed twice before a replica stores it. A gateway that recovers wrongly now misleads the lane's finisher, as it could already mislead its own.
An offer brings at most 64 KB of results, which is more than the extra run's gas could buy.

## All together
The same kind of machine, with and without all these changes, in three alternating runs of 4 to 9 s. Offers brought their signatures' results on both sides. These runs too were cut off unchecked, and the very first met fresh memory.

| | Without | With |
|---|---|---|
| `hot-pool`, tx/s | 27,379; 34,430; 31,347 | 39,453; 38,142; 40,784 |
| Its µs over all roles | 926; 720; 787 | 620; 626; 599 |
| Of those, gateways | 327; 294; 295 | 228; 229; 224 |
| `steady`, tx/s | 40,490; 38,890; 42,540 | 49,441; 46,108; 48,803 |
| `hot-pool` at 2,000 tx/s: p50; p99, ms | 12.5–12.7; 26.8–27.8 | 12.3–12.6; 25.2–27.7 |

On `steady` the busier gateway's one loop is now 97% busy, so that is the next limit of two gateways on one machine. We did not time `market`, or a workload that one chain bounds.

## What failed
| Option | Result |
|---|---|
| A profile-guided build, trained on all roles under `peak` and tried on `hot-pool` | Two networks side by side, seven times: 709, 745, 824, 869, 755, 793 and 743 µs, for 694, 751, 886, 876, 741, 771 and 751. That is no gain, and the build took seven minutes of CPU |
| 3 ms between writes on every connection | Gateways, lane and sequencers took 1 to 6% less against hosts and history, and the rate did not rise. So we built no gathering by load |
| Fewer workers in the pool; more collections, for a smaller heap | No gain: see the table |
| Shortcuts for `GAS` and for large constants | No gain |
| Buckets of guesses that need two cache lines, not four | 35–44 ns for 46–57 in a toy, or 1% of a gateway on separate machines. Not built |
| Recovering eight signatures at once with AVX-512 | Not built. On paper it saves a tenth of all CPU, but no library that we know has it, and a bug in ours would name the wrong sender |

**Fresh memory is expensive on a new virtual machine.** In the first run on one, clearing pages took 12% of the machine, and the rate was a fifth lower than in later runs. Any cold start pays that while its heaps grow.

## Tests that changed
- The new count of shards left the scenario `crowds` with one shard for each gateway, and it passed all the same. It now has a core more, and fails without a second shard.
- `TestRunsOutsideTheFairQueueTakeFewCoresAndFormNoQueue` and `TestAnOfferThatChecksSignaturesIsNotRunAheadEachTimeThatItIsRepeated` bounded the extra run ([bug 103](bug-103-repeated-offers-are-run-again.md)), and went with it. `TestWhatAnotherProcessHasVerifiedIsNotComputedAgain` is new.
- The send in `TestWaitingSendsAreBoundedAndLeaveReadsAlone` blocked, which a `Send` must not do. It now waits on a goroutine, and the assertions are the same.
