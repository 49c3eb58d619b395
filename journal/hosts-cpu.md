# Hosts' CPU: quiet groups, the busiest group, and a zone that returns

## The problem
[On separate machines](first-run-of-the-new-path.md) 1,200 hosts took 900 to 1,200 µs a transaction, for a budget of 400. On one saturated machine 24 hosts took about 250.
These are three different costs:

| | Where the time went | Floor (*reasoned*) |
|---|---|---|
| A quiet host | The EVM was 12%. The host was put on a core 100 times a second even with hardly any entries, at 30 µs each, since its caches are always cold | About 12 wake-ups a second: three cycles of results, the lease, and the audit |
| The stablecoin's hosts | Pebble's look-ups for witnesses were 9% of the runner, and 30% of another replica | One cache miss for each key |
| A saturated machine | The EVM was a quarter, allocation and collection a fifth, and the rest was flat | [70 µs](one-runner.md) |

## Results
A quiet machine with 32 cores, `--rtt 2ms`, `hot-pool`, three alternating runs of 6 to 8 s from a cold start, with every receipt checked. The first pair lost time to other tenants.
"Before" is `74c0f4b2`. "After" adds the changes of the next two sections, but not those marked *later*.

| | Before | After |
|---|---|---|
| **200 groups at 5,000 tx/s:** hosts' µs | 2,158; 1,941; 1,846 | **1,370; 1,254; 1,294** |
| two relays' µs | 333; 371; 354 | 314; 292; 300 |
| p50, ms | 28.7; 15.7; 14.6 | 16.2; 14.5; 14.4 |
| p99, ms | 94; 49; 52 | 56; 37; 43 |
| **8 groups, saturated:** hosts' µs | 314; 228; 215 | **204; 180; 184** |
| tx/s | 20,312; 31,096; 33,235 | 25,951; 34,229; 33,887 |

So quiet hosts cost a third less, and busy ones a sixth. Neither is near its floor. The EVM is now 13% of a quiet host, and 31% of a busy one.

## Quiet hosts
`peak` at 1,000 tx/s on 40 groups and four cores of a very busy machine. These are single runs, added up, so trust the switches more than the times.

| Step | Switches a second, of 120 hosts | Their CPU, ms a second |
|---|---|---|
| Before | 29,600 | 1,330 |
| The lease's clock is read by a raw system call. Each request from a gateway had woken [Go's monitor thread](quiet-hosts.md) | 22,300 | 1,223 |
| A machine's hosts take turns to sync their proofs, and a node that is well looks at its lag twice a second, not four times | 18,600 | 1,146 |
| A quiet group works in one cycle of 300 ms. The runner fetches, runs and stores, and the other replicas wait for that with no timer | 15,500 | 1,079 |

Not measured by themselves:
- The cross-check of the roster woke five times a second if there was only one relay. `strace` showed that, and no profile did.
- The store keeps its last 512 tallies. To decode a pack for each audit had been 3% of a quiet host.
- *Later:* each shard of each gateway asked every group for its progress 2.5 times a second. A group that has been sent under 4 ms of work is now asked a third as often.

**What it costs.** A quiet runner's witnesses are up to 300 ms old, where they were 100. The other replicas' were that old already, and serial round trips stayed at 1.98.
A host among 80 or more on one machine saves its proof only every 10 s. But eight of that machine's hosts still save theirs in each second.

## Busy hosts
- **A cache of up to a million keys** replaces that of 32,768, and a spill no longer drops the keys that were just written. It grows only with the rate of new keys, so a quiet host's stays small.
- **Unstored writes are indexed in a log,** with no allocation for a write. In the saturated profiles the index was about 0.9% both before and after, so that showed no gain there. It was 3.5% of the stablecoin's runner.
- **Huge pages** back a host's heap beyond its first 16 MB, and **a busy runner gathers 25 ms** of entries, where it gathered 5. Two copies for each result are gone. These were measured only together: `mallocgc` fell from 10.9% to 7.4%, and `memmove` from 6.4% to 4.4%.

`go test ./internal/host/store -run '^$' -bench Token -benchtime 600000x -holders N` reads two balances for each payment, and applies it. The cache begins empty. Single runs on a busy machine, in µs for each payment:

| Holders; how they are drawn | Reads, before | After | All CPU, before | After |
|---|---|---|---|---|
| 1 million; Zipf | 8.7 | 6.7 | 17.8 | 14.5 |
| 1 million; uniform | 21.7 | 11.6 | 36.3 | 22.9 |
| 12 million (2 GB); Zipf | | 15.6 | | 41 |
| 12 million; uniform | | 41.2 | | 76 |

**A large state is a slope so far, and no cliff.** With twelve times the keys, `Apply` took 5.0 µs in place of 4.7, and a cold read about 20 µs. Flushes and compactions took 30 µs for each payment, which at 42,000 a second is more than one core.
Pebble had been allowed one compaction at a time, and now gets up to three. At 20 GB there is one more level, and reads come from the disk. **That size was not run.** A spill still holds up the storing loop for 120 to 240 ms.

A rebuild was run only at 10 MB, under `peak`: it took 0.8 s, and no answer was wrong. At 20 GB, 120 s looks out of reach (*reasoned*). The copy alone takes 100 s at 200 MB a second from one source.
Four million results gather meanwhile, and at 5 to 9 µs each, beside the new results, they take another 25 to 60 s.

### The stablecoin's runner (*later*)
In a run of `peak` on separate machines, gateways held work back for that group at about 40,000 tx/s, although no core was full. The runner's receiving loop took 14 µs for each entry, of which under 4 were CPU.
It took the engine's lock for every 16 entries, and each time it slept. Fetching and decoding came in series with that. And the other two replicas repeated the runner's position to gateways for up to 400 ms, which looked like lag.

Now chunks grow to 256 entries, a crowded queue always hands out whole batches, and the next page is fetched while the graph takes the last. A runner that keeps up tells its replicas so, and no position.
On four cores `BenchmarkBusyGroup` shows no difference: 8.0 and 6.2 µs in that loop before, and 8.3 and 5.3 after. It has no relay, and no readers to contend with.

The next run on separate machines had these changes, and those of other roles. Single runs, with 400 groups:

| | `steady`, 65,000 tx/s | `peak`, 30,000 | `peak`, overloaded |
|---|---|---|---|
| Hosts' µs for each transaction; the budget is 400 | 498 | 516 | 590 |
| Relays' | 59 | 65 | 69 |
| The busiest receiving loop's; the budget is 6 | 2.0 | 4.0 | 8.2 |
| The busiest storing loop's | 2.0 | 4.7 | 6.9 |

Under the overload the stablecoin's replicas each ran a large part of the entries, so the role had moved, probably for lag. Collection was 18% of one of them, whose heap was held at the host's goal of 640 MiB. The cache of keys takes up to 100 of those.
The goal is now 896 MiB, with up to 384 of garbage. That change has not been measured.

## A zone that returns
A host that had been cut off ran all that it had missed, at 55 µs an entry, where a peer's result costs 5. It asked its own zone's relay how far behind it was, and that relay was just as far behind.
Now a host that gets entries while the leader's word shows it to be late turns to its peers at once. In `lab/shocks`' `zone`, two such hosts then ran 41 and 1,400 of about 15,000 entries, where they had run 12,500 and 12,900.

The results also travel as they are stored: 137 bytes in place of 582, and 1.5 µs of the source in place of 2.3. One connection is then enough, where there were four.

**The target of 150 ms is still missed.** On four cores of a busy machine, at 1,260 tx/s, p99 in the three seconds from the return was 487 to 712, 138 to 258 and 54 to 245 ms in five runs before, and 691, 111 and 35 in one run after.
In the first second the zone's sequencer and relay catch up on the same cores, its gateway starts, and the leader or the lane often changes.

### Bug 369: a relay that changed its source was not ready
The scenario `lost-zone` failed with the seed 41, on four cores of a busy machine. As the zone returned and the leader changed, a surviving relay said that it was not ready, three batches behind.
A relay said so if it lacked what had been saved 250 ms ago. But it also waits 250 ms before it leaves a slow source, so by the code one slow source was enough. Which source was slow in that run is not known.
A relay that has kept up now stays ready for two more looks. The promised bound of 5 s is kept elsewhere, and has not changed. Only that scenario tests this.

## Not taken
| Option | Why not |
|---|---|
| Fewer, larger requests for witnesses | At 400 groups there are 0.4 to 0.8 for each transaction, a few dozen a second on each connection. To gather those would add tens of milliseconds |
| Replicas store the runner's compressed stretches as their packs | About 2% of the hosts, and a pack would have to end wherever a result is unconfirmed |
| Spills beside `Apply` | No CPU saved, and readers would need a second, frozen buffer |
| One process for a machine's hosts | It would remove most wake-ups, but the design rules it out |

**A wrong guess.** Stopped deadline timers seemed to wake quiet hosts. They do not: those wake-ups were the roster's cross-check.

**A test that was replaced,** for a reviewer to check: `TestSpansOfResultsComeInOrderAndWithoutGaps` is now `TestPagesOfResultsComeInOrderWithTheirCodeAndWithoutGaps`. It demands the same, of a real store.

## Review
- **Mended:** [bug 370](hosts-without-settlements.md#bug-370-one-line-for-all-of-a-dead-lanes-attempts), in the gateways' half of the budgets.
- **A group and the lane killed together,** for 10 s, with 30 groups and `hot-pool` at 3,000 and 4,000 tx/s, after that mend: every receipt was right, and no transaction that was free of the group waited a second.
  Those runs recomputed under ten entries, so they did not reach the hosts' budgets. In a run of `peak` before the mend, a few free ones of 1,617 waited for 3 to 5 s. We did not trace those. They may have been parked on an earlier state.
- **What remains** (*only read*). A host that has overdrawn its recomputations fetches no entry at all meanwhile, not even a settled one. With 1,200 hosts, a chain of 1,000 unsettled entries in a dead group would hold up the hosts that need its end for about 30 s.
- **The cache of keys** gave no stale value in the new `TestNoReadIsStaleWhileTheCacheIsFilledAndEmptied`, which has spills, moves and evictions beside three readers. It fails if either condition in `buffer.cache` is taken out. A rebuild opens a new store, and `weft verify` found nothing after hosts were wiped under load.
- **`Outbox.Checked`** (*only read*) starts at nothing after a restart, until a replica agrees. That is safe, and costs time: with the third replica down, a host that is behind a restarted peer runs the log itself.
- **The proof's 10 s** do not touch a host's state, since the store saves its own proof with its results. They do lengthen what a crashed host forgets of a log that goes back. A second was always possible, and `docs/nodes.md` now says both.
- The replaced test is stricter than the old one.

## A second look at quiet hosts
On separate machines, 1,200 hosts took 16 to 23 cores at 32,000 to 43,000 tx/s of `hot-pool`, or 506 to 649 µs for each transaction. A gateway sent about 1.5 requests for witnesses for each, mostly to quiet hosts.
With 96 hosts at 2,000 tx/s on one machine it was 515 µs, and flat: system calls 17%, the EVM 15%, allocation and collection 16%, storing 8%.
A request takes one wake-up and six system calls, of which Go's poller adds two. The largest single waste is 2%: a runner walks a block's 257 ancestors to get its hash. We changed nothing. Fewer wake-ups need fewer processes.

## A runner on a sick machine
On separate machines `hot-pool` at 45,000 tx/s went stop-and-go, with 250 receipts in its worst second. The hot token's runner was on a machine that lost 47% of its time.
A runner gave up its role only when it was one to two seconds behind. But gateways hold work back from 200 ms on, so the lag seldom got that far (*by reading*), and one machine set the group's speed.

`runner.Pace` now times laps: how long the runner takes to begin all that the log had at the lap's start. It gives up the role after two laps of 100 ms or more, unless the second is a quarter shorter. A pause, or a backlog that is being worked off, passes.

| Three zones on four cores; single runs | Before | After |
|---|---|---|
| The runner is slowed to three quarters of 1,200 tx/s: p99 of the worst second, ms | 527 | 381 |
| The same, of the next second | 146 | 11 |
| Saturated, with no sick runner: entries run by all hosts, in two runs | 187,000; 188,000 | 198,000; 187,000 |

So the old rule also moved the role there, and **that experiment does not reproduce the stop-and-go**. The cost is a needless move now and then on a full machine. The sick runner tries again after 10 s, which took that second's p99 to 171 ms.

**If all three replicas are too slow, the gateways' brake does go stop-and-go,** with three seconds at a time of no receipts. A trace of one window showed why:
1. The lag grows to between 1 and 2.6 s before the window narrows.
2. The window then follows what is left in flight, down to its least size.
3. Once the group has caught up, the window is forgotten, and a new one lets the whole backlog through.

[A patch](patches/steadier-window-at-hosts.patch) sizes a window by what was in flight when the work was sent, keeps it for a while, and slows its growth. It is not applied: p99 stayed at 9 to 10 s, and the bursts remained. It also needs a change to the pool's invariants.
Our guess at the rest is that a job's turn counts from the log's end when it is granted. So jobs that then wait for the lane leave the window before they are ordered. The pool's own model of hosts shows none of this.
[The brake was later replaced](the-hosts-brake.md), so the patch no longer applies.
