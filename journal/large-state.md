# A token with 20 GB of slots

## The problem
State that is larger than memory is the real case, but only code had ever filled a group. Code lies in files that nothing reads or compacts, so it tests the copy and nothing else.
A balance slot takes 51 bytes of a store, so 20 GB is 392 million holders. A rented machine has 8 cores, 32 GiB and 25 GB of disk, and is paid for by the minute.

## Getting the slots there
| Option | 392 million slots | Why not |
|---|---|---|
| Transactions | Over 100 bytes of log for each, also in every relay and in history (*reasoned*) | Hours, and no room |
| [`weft init --import`](import.md) | 6 µs each to import, and 1.8 to load, on one core: 50 minutes (*reasoned*) | It also needs the disk twice |
| **`lab/holders` writes the hosts' stores** | 2.7 µs of CPU each, on all cores, and no extra disk: 172 to 182 s on those machines | |

Holders' private keys are consecutive. So two small tables of points give any holder's address for one addition, and a load needs no list of them. `weft bench --holders N` draws senders and recipients from all N, by the usual Zipf law or, with `--even`, uniformly.
A slot's first value follows from the slot, so the oracle still checks every receipt, and the values that it reads back. A missing slot would show in a receipt's gas.

**What is artificial.** The slots are there before the token is deployed. No genesis has them, so `weft verify` and backups refuse such a network, and only bench's own checks apply.
The tables have a compaction's format, and all begin in the last level, as after a long quiet time. A run of minutes never rewrites that level.
A draw costs the generator 4.8 µs with Zipf's law and 6.8 with `--even`, against 3.8 without holders.

## Cold slots
One store with 50 million slots (2.5 GB), all in the system's cache, took four million payments between uniform holders. One run on a busy machine, for each payment:

| Two reads | `Apply` | All CPU | Reads of files | The store grew by |
|---|---|---|---|---|
| 35 to 54 µs | 5 µs | 47 to 80 µs | 2.05 | 460 bytes |

So a cold slot takes one read of 4 KB, which is the floor. Pebble's Bloom filters spare the upper levels, and at that size they and the indexes fit the cache of 256 MB. At 20 GB the index may not (*reasoned*), which would add a second read.
Requests for witnesses never shared a loop. But a gateway gathers many keys into one request, and those were read in turn. Now a request that falls behind the pace of cached reads goes on with 16 at a time.
**That gain has not been measured,** since it needs a state that is larger than memory.

Two things held locks for nothing:
- A page of slots, which gateways guess from, copied all the token's changed slots out of the buffer, while witnesses could queue behind it. That was a tenth of one stablecoin host's CPU. `BenchmarkSlots` fell from 12–15 ms and 32 MB to 4.7–6.2 ms and 1.3 MB.
- The store's own filter read 3.6 million keys, in steps that held up `Apply`, to learn that it was too small. Now the state's size tells that. It had been 6% of three hosts' CPU in a short run.

## The rebuild
The floor is the link: 100 s for 20 GB at 200 MB a second, and more for the results and old versions that a busy store keeps. Two steps came on top of that.

1. **The copy was read a second time,** to check each block, by then from the disk. Now each file is checked as it arrives. The disk also writes a file while that arrives, and not in one sync at its end.
2. **The copy was as old as it had taken.** Four million results then followed, at 5 to 9 µs each and beside the new ones, and left their compactions to the new host.
   Now the copy goes in rounds. A round takes the oldest seven eighths of what is missing, and then a new snapshot, which shares those files. The last round is about a second long.

**On separate machines,** with 400 groups, 392 million holders by Zipf's law, and the token's hosts held to 8 GiB each. One run of `hot-pool`, at **25,000 tx/s and not the 70,000 of the aim**:

| | |
|---|---|
| From the wipe until ready | **65.1 s** for 20.2 GB. The copy took 64.9 s, and left 20 results to apply |
| Checked | 4,249,890 receipts, 7,482 of the host's answers and all digests. None was wrong |
| p99 in the 65 seconds of the rebuild | Over 100 ms in 12, and 1,119 ms in the worst |
| p50 and p99 of all 170 s | 26 and 232 ms. Second 163, long after the rebuild, had 1,205 ms |
| The token's hosts | 1.4 to 2.5 cores each. Reading slots was 38% of one host's CPU before the wipe |

So p99 missed its aim, with and without the rebuild. Another machine of hosts lost 45% of its time in that run, and we have not told the two causes apart.
The old rebuild was never run at this size, so **neither change's own gain is measured**. At 1.8 GB and 4,000 tx/s on loopback it had left 22,000 results.

| Not taken | Why not |
|---|---|
| Copy from both replicas | Their files differ, so each would have to give a range of keys at one position. And it gains nothing if the receiver's link is the limit |
| Apply results during the copy | They would need a second store to lie in, and a merge |
| Leave out results and old versions | A replica promises them for its retention |
