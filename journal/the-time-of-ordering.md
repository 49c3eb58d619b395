# The time of ordering, and the cost of wake-ups

## The problem
On separate machines ordering took 14 ms at the median, where two round trips and a sync are 5. And over all roles the kernel took as much CPU as the programs.
We looked for a wait, or a kind of wake-up, that is not needed. **There is no large one.**

All our runs were on 20 cores of a machine that others kept busy, with a load average of 40 to 70. So small differences can't be told.

## One attempt's way
`BenchmarkOpenLoad` now has 13 finishers that pace their requests and read the updates, a round trip of 2 ms, and a process for each sequencer (`-open-program`). Its attempts are smaller than `peak`'s.
These are medians from temporary timers in the leader, at 100,000 attempts and as many settlements a second.

| | ms | |
|---|---|---|
| A finisher gathers | about 0.4, reckoned | Half of a twelfth of its round trip |
| To the leader, and back | 2 | |
| The leader gathers | 1.1 | Half of its gap of 2 ms |
| It encodes the record | 0.15 | |
| To a follower, and back | 2 | The leader writes meanwhile |
| The follower writes | 1.05 | 0.6 for the log in a new file, and then 0.3 for [the watermark](bug-414-damage-is-taken-for-the-logs-end.md), which must come second |
| Raft's goroutines | 0.5 | Five hops on the follower, and three on the leader |
| Decoding; the rules; publishing | 0.5; 0.45; 0.3 | Each takes the whole record before the next begins |
| In all, as a finisher sees it | 8.7 to 9.9 | |

Raft's rounds are pipelined, and no timer but the two gatherings is on the way. On separate machines at 35,000 tx/s, a well leader took 6.5 ms from a proposal to its replies, against 5 here.
Its writes took 0.85 ms, and 3.1 on a follower whose machine lost 46% of its time. So the machines add more than any step does: see [a leader that loses time](a-leader-that-loses-time.md).

## What was changed
| | Its own gain |
|---|---|
| Proposals are at least 1 ms apart while one is uncommitted, not 0.5. Closer ones queued for the same write | At 5,000 tx/s the sequencers took 631, 708 and 656 µs, for 805, 824 and 779. **The median wait rose by 0.1 to 0.3 ms,** from 6.05 |
| A request that must gather does not wake Raft's loop. One that is due still does, since an idle process's timers are up to 1 ms late | At 40,000: 96, 98, 107 and 111 µs, for 97, 104, 108 and 110. That is within the noise |
| A write that only notes a commit waits for the next write or tick (`Write.CanWait`). It woke two goroutines, and sent the leader an acknowledgement that it had | Then 93, 101, 107 and 105, which is within the noise too. At 5,000 these two gained nothing |
| A gateway's question for orphans made the rules' goroutine read every unfinished attempt, 50 times a second in all. One search now serves for 300 ms | It was 5% of that stage on separate machines, and 9% with a backlog. The gain was not timed |

At 100,000, two pairs with and without the first three gave p50 8.7 and 8.9 ms for 9.8 and 9.0, and p99 16 and 14 for 109 and 92. Three more runs with them had a p99 of 51, 15 and 27. One without had 34, and two without were turned down for full blocks.
The tails come from the stalls below and from the machine, so we claim no gain there.

## Has the leader room for 100,000?
Here it takes 19 to 23 µs for each, or two cores, and carries the rate. On separate machines, with `peak`, a well leader's stages took 7.0 µs (the rules), 4.4 (decoding) and 4.4 (publishing). So the rules would be 70% busy.
On a machine that lost 40% they took 12 µs, which ends at 83,000.

**A block holds about 14,200 of `peak`'s transactions,** since each is charged 4,350 of its 59 MiB. So at 100,000 tx/s, any stall of over 42 ms fills a block, and the rest is turned down and sent again.
An execution trace showed two such stalls in the rules, both while the load or the process is new. Neither was mended:
- The table's cache grows to 48 MB, whose pages are then touched for the first time: 100 ms, once.
- A `flat.Table` doubles its index: 20 to 45 ms, whenever a generation has far more keys than the one before.

## What failed
| Option | Result |
|---|---|
| [Decode a record while its commit is on its way](patches/decode-before-the-commit.patch) | At 80,000 that step fell from 0.40–0.43 ms to 0.09–0.11. But a request's whole time in the leader was 8.9, 7.7 and 8.5 ms, for 8.0, 7.8 and 7.5. It deserves a quiet machine |
| All three stages on one goroutine, unless records are waiting | Lost in the noise. On slow cores they take longer together than the gap, so the next record would wait |
| A gap of 1 ms at any load | Lost in the noise. It doubles the wake-ups of all the log's readers |
| [A sender writes its own frames](patches/writes-by-the-sender.patch), with no hop to a worker or the flusher | No gain: see below |

## Wake-ups in all roles
In profiles from separate machines at 35,000 tx/s, Go's scheduler had 4 to 12% of a busy role's CPU, writes to sockets 2 to 7%, reads 2 to 4%, and marking by the collector 0.4 to 4%.
We had guessed that hops between goroutines cause the futex calls. But in a gateway, a lane and a forerunner, over two thirds of that time is the runtime's own, as a thread parks or stops spinning.

This is `hot-pool` at 6,000 tx/s, with three gateways, four groups and 8 Ps a process, in two rounds. The machine seemed most crowded in the first two columns' first runs, and crowding makes batches larger and wake-ups fewer.

| All nodes | Unchanged | Senders write on batched connections | On all | The monitor thread's timers may be 1 ms late |
|---|---|---|---|---|
| CPU, cores | 11.2; 12.4; 12.3; 11.3 | 11.8; 12.4 | 13.0; 12.7 | 12.3; 11.3 |
| Thousand switches a second | 146; 183; 186; 172 | 162; 192 | 189; 180 | 170; 172 |
| Of those, the monitor thread | 20; 23; 22; 21 | 21; 24 | 28; 25 | 10; 11 |

- **A sender that writes at once sends smaller packets,** and each wakes its reader. That costs what the hop did.
- **Go's monitor thread** is 3% of the CPU here, and half of that could go. But only a privileged process may set another thread's slack, and a host with one core would wait longer behind a system call. We did not build it.
- **A sync puts its thread to sleep two or three times,** which is 31% of a sequencer's switches at 10,000 tx/s.
- A profile-guided build [has failed](cpu-per-transaction.md) [three times](crowded-machines.md), and was not tried again.

So `rpc`, `loop`, `workers` and the runtime's settings are unchanged. Most of this cost is for each second and not for each transaction, and what is left to save is the number of messages.
