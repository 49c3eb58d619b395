# What a quiet host costs

At 400 groups hosts took twice the CPU for a transaction that they took at 25. What matters is the rate for each group, so six cores can show it:
25 groups and a relay under `steady` at 1,500 tx/s with 4,000 contracts. The whole network shared those cores, on a machine that was busy with other work.
**None of this has been measured at 400 groups.**

## Wake-ups

For each transaction the hosts that are asked first got about 4.5 messages, and were put on a core **50 times**. I expected Go's spinning threads.
The largest part was its monitor thread, `sysmon`, with 29% of their profile: any system call wakes it, and it then looks every 20 µs until the process is idle.

| Step; one run each, added up | First hosts, µs/tx; switches | Those that stand by |
|---|---|---|
| as it was | 1,111; 50 | 507; 15.5 |
| sockets are read and written without telling the runtime, and a connection's pace is kept before a write, not by a sleep after it | 690; 15 | 449; 7.2 |
| one core, so that a hand-over between goroutines wakes no thread | 487; 7.7 | 327; 4.3 |

One core is safe only while nothing holds it for long, the more so as a sleeping monitor preempts nobody. So package `cores` gives a host more once it
fills a quarter of one, which under a burst takes about 75 ms, and for as long as a flush, a compaction, a scan or a heavy transaction lasts.
A read from a slow disk is not covered: it can hold the core until the monitor next looks, which by the runtime's source is up to 20 ms.

Old and new in turn, three times each. Waits are those of the median second, after the first 12 (4 for `hot-pool`).

| | Hosts, µs/tx | p50, ms | p99, ms |
|---|---|---|---|
| quiet, old | 1,737; 1,704; 1,677 | 11.5; 10.2; 9.5 | 31; 32; 33 |
| quiet, new | 1,020; 1,013; 991 | 5.9; 5.5; 5.5 | 21; 21; 20 |
| 8 groups, `hot-pool` at 3,500 tx/s, old | 669; 702; 685 | 21.8; 27.4; 15.6 | 57; 68; 42 |
| the same, new | 540; 576; 544 | 15.6; 15.2; 13.3 | 39; 37; 33 |

Busy hosts gain too, so the ratio of 400 groups to 25 improves by less than the 41%. The waits fell mostly because the cores were less crowded.
Offered 6,000 tx/s, the six cores carried 3,900 to 4,200 before and 4,400 to 4,900 after. With the pool's first host paused, the longest gap in receipts was 11 to 30 ms before and 8 to 11 after.

In the quiet runs the sequencers went from about 710 µs/tx to 1,050, the gateway from 500 to 600 and the relay from 225 to 245. I suspected the new sockets. With those in hosts
alone, sequencers and the gateway cost the same, and the relay a tenth more. Sequencers' cost followed the number of Raft messages: given room, they commit smaller batches.

**Larger, rarer packets gained nothing.** A first host that rested 10 ms after a small reply, unless asked for an outcome, took 603 and 621 µs/tx for 595 and 587:
the timer's wake-ups replace the packets'. It would also have made witnesses older. What is left is flat: collection is 2.5 to 5%, and the store about 3 to 7%.

## One beat, and fewer questions
On separate machines, 1,200 hosts took 17.5 cores at 15,000 tx/s and 27 at 45,000. So about 10 ms of each host's second do not depend on the load.

- A host with under 100 entries a second now rests until its process's next beat of 500 ms, at which it wakes anyway. It had a timer of its own, of 300 ms.
- A gateway's shard asks for no progress of a group that it has sent under 500,000 gas. On separate machines those questions had been a fifth of all that gateways asked of hosts.
- Told outcomes get no reply. That came after the runs below, and was not measured.

| 16 groups under `steady` at 200 tx/s, four shared cores, one run each | Each host's ms a second | Its switches a second |
|---|---|---|
| `612f6442` | 6.7 | 119 |
| [Shared runs](shared-runs.md) | 7.4 | 135 |
| And the first two changes | 5.8 | 103 |

So the gain is an eighth, and quiet hosts are still far from their floor. In a trace, half of a spare host's switches were the monitor thread's, which each timer and each write of the boot memo wakes.
Witnesses are most of what is left, at about 0.7 requests a transaction. They can't be gathered: a gateway asks a quiet host less often than a transaction may wait.

## The memo, and larger slices
On 400 groups at 35,000 tx/s, fifteen of the quieter hosts had 110 to 400 entries a second. Each asked for 5 to 25 pages a second, and most sent 10 to 35 messages of outcomes. Runs took a third of their CPU, and system calls a sixth.

- **The boot memo's write was the one ordinary system call for each page,** so it woke the monitor thread, which then looked every 20 µs until the page was done. It is now a raw call, as the sockets' are.
- **Slices of 6 million gas made such a group's replicas share its runs.** So all three told, and all three fetched at the quicker pace. Slices are now 18 million.

One run each, on 20 shared cores: 32 groups in one zone, and 5,000 tx/s. Each figure is the median host's, in a second.

| | The first host: switches; CPU, ms | The others: switches; CPU, ms; pages; messages of outcomes | All hosts' µs a transaction |
|---|---|---|---|
| `steady`, 300 entries a second in each group | 724; 48 | 212; 15.8; 7.3; 2.4 | 652 |
| With the memo's raw write | 602; 41 | 145; 13.5; 7.1; 2.5 | 588 |
| And larger slices | 588; 42 | 121; 11.7; 4.9; 0 | 544 |
| `peak`, 70 in the median group | 242; 19 | 91; 7.7; 2.5; 0.3 | 516 |
| With the memo's raw write | 208; 18 | 62; 6.3; 2.5; 0.6 | 513 |
| And larger slices | 193; 16 | 61; 6.5; 2.3; 0 | 490 |

So a host that stands by wakes a third to two fifths less often, and the first host a fifth. **Most wake-ups remain.** The first host's are mostly witnesses, here up to 250 a second. The probe of [its relay](slow-relays.md), which all rows have, adds a question a second.

Not tried: longer rests, since a witness would more often wait for a page; and merging the four questions that each host asks every second.
A relay took 1.2 cores for 400 hosts at 35,000 tx/s, of which a sixth was compression. Even in proportion that is 3.4 at 100,000, so we left it. That rate was not run.

## Memory once idle

In MiB; the median host, and the largest. Of each figure 36 is the binary, which all processes share.

| After | Before | Now |
|---|---|---|
| the quiet load, for 16 to 24 s | 54; 57 | 47; 48 |
| 8 groups at 3,500 tx/s, for 110 s (before) or 45 s (now) | 60; 71 | **53; 55** |

- A heap under 12 MB was thought not worth collecting. It is worth 4 MB.
- A scrub filled Pebble's cache, and nothing gave that back to the system. One host kept 22 MB so.
- Small: idle goroutines' stacks, a TLS configuration for every peer, and a table that the load generator built in every process.

A host that has been busy still misses 50. Its live objects are under 5 MB; the rest is half-empty spans, the collector's own tables and a memtable.
Unmapping the binary's pages would lower the figure and free nothing, so we do not.

## A sequencer's memory

One sequencer alone took 25,000 made-up attempts a second from a million senders for six minutes, with two minutes of retention. **I found no leak:** live
objects were 520 MB in the fourth minute and 540 in the first. But its resident size swings between 1.0 and 1.6 GiB, so the largest so far keeps rising. Pebble's cache adds 75 MB from the first pruning on.

The swings come from bursts of garbage. A collection that falls within one takes it for live, and lets the heap double from there.

| One run each | Most resident, of samples 20 s apart, MiB | Most that Go had mapped |
|---|---|---|
| as it was | 1,606 | 1,863 |
| the archive's batches are sized ahead (they were 30% of all allocation); a large heap may grow by its role's bound or by half, not double | 1,540 | 1,578 |
| and a snapshot's lists are sized ahead (a quarter of what remained) | 1,473 | 1,414 |

It is still not flat. A snapshot that is written as it is encoded would be the next step.
