# 100 million senders

**The problem.** A new sender costs nothing, and its nonce can never be forgotten. The sequencer kept nonces and code hashes in
maps, copied all of them into every snapshot, and would not fetch a snapshot over 4 GiB. The goal: 100 million senders, each used
once, within 2 GiB, with a new sequencer still able to join and the log well over 50,000 tx/s.

## The table

`order.Machine` got an interface of two methods, `Get` and `Set`. It is as pure as before, and the simulation gives it a map.

| Behind it, with 20 million senders | A new sender | One of the last million | Any old one | Disk for each |
|---|---|---|---|---|
| Pebble: 10-bit filters, 256 MiB of cache, otherwise untuned | 8.8 µs | 5.8 µs | 9.3 µs | 31 bytes |
| Sorted files that never change, with their filters in memory | 0.7 µs | 1.4 µs | 2.7 µs | 22 bytes |

Both were taken on a busy machine, with the files in the page cache (`BenchmarkGet` in `sequencer/table`). The lookup is on the one
goroutine that applies the log, so at 50,000 tx/s Pebble would take 44% of it. Tuning might have halved that.

What decided it was the snapshot. At full rate the leader takes one every few seconds and keeps little log before it, while a copy of
the table takes half a minute. A follower that fetches whole snapshots never catches up. So the transfer has to be incremental, and the table has to
be exactly as of the snapshot's record. With Pebble that means a checkpoint for each snapshot, a second manifest to keep in step with
Raft's, and reopening the database on each restore. With plain files the Raft snapshot *is* the manifest. The price is 870 lines of our own.

- **A failed read is never an answer.** `Get` unwinds the applier and the node stops. At the next start every file is read through,
  and damage counts as damage to the snapshot, so the other sequencers supply both.
- **Old senders are read together.** Before a proposal is applied, the keys that need the disk are read 16 at a time. That was not measured on a cold disk.
- **The leader holds on for a follower:** it deletes no file while one is being read, and keeps 256 MiB of log instead of 32.

## The table was not what filled the memory

With the table on disk, 3 million senders still took 2,066 MiB, and a sequencer that joined took 2,213. A heap profile had half of it in Raft's log.

- A snapshot waits until the relay has made its batches durable, and the relay flushed every 5 s, on the goroutine that also prunes.
  Now it flushes when asked, and pruning can't hold that up.
- While a new sequencer's relay fetches its gap, no snapshot can be saved. Its records now leave memory all the same, and stay on the disk.
- The collector allowed 512 MiB of garbage whatever was live. A sequencer now has a soft limit of 1,500 MiB.

## Measured

`BenchmarkSendersUsedOnce` in `lab/senders`, one run on six cores of a busy machine. The sequencers are real processes on a real disk,
each with its relay and a retention of a minute. The benchmark plays the gateway and the host, so nothing is executed. The first
100 million go through **one** sequencer, so that rate has no replication in it.

| | |
|---|---|
| Senders | 100,879,200, each with one transaction of about 450 bytes |
| Rate | 128,600 tx/s over the whole; 102,000 in the worst half minute, and 136,000 in the last |
| Most memory of the process | 1,477 MiB at 5 million senders, 1,724 MiB at 100 million |
| A second sequencer joins under 25,000 tx/s | in 37 s, and within 1,600 MiB. Its first snapshot was 2.27 GB in 27 s, and its second 40 MB in 0.2 s |
| Then the first is removed, and the second is asked for every sender, and for a million that never sent | all right |

The usual case did not get worse that we could measure. With three sequencers, a million senders and 25,000 tx/s for 70 s (`BenchmarkOpenLoad`),
p50 went from 1.2 to 1.4 ms and p99 from 14.7 to 10.8 ms: one run each, on a busy machine.

**What still grows.** The filters and indexes take 1.85 bytes a sender, and twice that while the largest files are merged. So 2 GiB will
not hold a billion. A start reads the whole table. The relay has its own count for each sender, in Pebble, which takes more disk than the table.
