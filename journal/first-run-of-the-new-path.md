# The rebuilt main path on separate machines

## The question
On one machine with 32 cores, the cores run out before any loop does. So that machine can't say which stage stops `peak` on the way to 100,000 tx/s, nor what 1,200 small hosts cost now that one replica runs each entry.
The smallest network that can say so has the target's 400 groups, and enough cores that no role is short of them: 27 machines with 8 cores each.

## The first run
Of `4c687cb9`: three sequencers, three relays, six gateways, a lane, history and 1,200 hosts on 208 cores, 2 ms apart, and one generator. Both loads had 60,000 contracts and `--senders 1000000`; `peak` had `--old-slots 400000`, which makes its senders fewer.
Each is a single run, far past the ceiling, and all 2.9 million receipts were right. That build still reused predictions as receipts, which [it no longer does](lane-workers.md).

| | `peak`, 45,000 and then 90,000 offered | `steady`, 70,000 offered |
|---|---|---|
| Carried, tx/s | 32,000; 34,300 | 39,100 |
| **The lane's loop was busy for** | **87%** | **98%** |
| Its busiest worker | 29% | 19% |
| The busiest shard of a pool | 49% | 63% |
| The sequencers' rules | 29% | 35% |
| The busiest host's receiving | 30% | 5% |
| Went through a lane | 92% | 85% |
| µs: gateways, lane, sequencers, relays, hosts, history | 502, 129, 141, 84, 891, 57 | 438, 81, 123, 68, 893, 36 |
| Bytes sent by the leader; by all relays | 1,713; 2,388 | 1,299; 1,792 |
| Time stolen on the median machine; the worst | 8%; 34% | 5%; 38% |

**The lane's loop is still the ceiling, although it no longer runs the EVM.** Its profile is flat: routing, committing, witnesses and ends, mostly waiting for memory. The first release carried about 48,000 of `steady` on other, more machines, so nothing shows a gain here.

**Wrong guesses.**
- [The prototype](dividing-the-lane.md) had a serial step of 2 µs, and we took that for the loop's cost. But it had no witnesses, submissions, placements or reports, and those are most of the real loop. [Running ahead](running-ahead.md) had said that the bookkeeping must be divided too.
- The model sent about half of `peak` to the lane. Past the ceiling it is nearly all. Probably most senders then have two transactions waiting, and long flights make more keys hot; we did not separate the two.
- The sequencers' rules take 5 to 6 µs on their own benchmark, and about 10 here. So they would be the next ceiling, at about 100,000.

## The second question
The first run carried less `steady` than the first release once did elsewhere. Is the rebuilt path slower than the release on the same machines?

## The second run
`ece4681d` and then `470fde3b`, on 27 other machines with the same layout, 3 ms apart, and with `--old-slots 200000`. Each load lasted 10 s, and ran once. **These machines were poor:** the median one lost 12 to 23% of its time, and the worst 54 to 66%.

| | Release | Now |
|---|---|---|
| `peak`, 25,000 offered: carried | 15,847 | 24,646 |
| its p50; p99, ms | 3,158; 6,971 | 80; 469 |
| its µs over all roles; voids | 3,297; 0.08% | 2,092; 0.35% |
| time stolen on the median machine | 23% | 16% |
| `steady`, 70,000 offered: carried during the load | 34,000 | **23,900** |
| carried until the last receipt | 22,776 | 25,592 |
| refused; told to send again | 0; 0 | 4,795; 273,519 |
| its µs over all roles | 2,511 | 2,175 |
| of which hosts | 1,359 | 1,219 |
| bytes sent by the leader; by all relays | 3,089; 9,382 | 1,402; 1,969 |

Every receipt of three of these runs was right. Our time limit ended the check of the new build's `steady`, and a run of `market` was lost with it.

So `peak` gains about half, as on one machine. **But at about three times the ceiling, `steady` is slower than the release while the load lasts.** Its lane's loop was 86% busy.
And 1,200 small hosts cost nearly what they did, probably in wake-ups and witnesses.

## What to do next
1. Divide the lane's bookkeeping, or keep far more traffic out of it. Nothing else raises the rate until then.
2. Find why a backlog sends nearly everything to the lane, and why resends halve the rate.
3. The gateways' CPU, and then that of small hosts.
