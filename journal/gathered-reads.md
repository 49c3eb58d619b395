# Many calls at once

## The problem
The aim is 100,000 `eth_call`s a second beside 50,000 tx/s. We had only ever timed a call at the gateway, and had concluded that twelve gateways would do.
[On separate machines](final-runs.md#the-first-run), 30,000 calls beside 30,000 tx/s had a p99 of 93 ms. At 50,000, two thirds of the calls failed, **and the transactions fell to a third.**

Every call of that load crosses the hot pool, at the newest position. So the same few hosts got one message for each call, which took a goroutine and waited under the host's one lock.

## What we tried
Single runs of 10 s on 400 groups, with nine gateways. All but the first had processors that were about a quarter slower. Every answer was right.

| | Calls; tx/s offered | Calls that failed | Transactions carried; p99 | A gateway's messages a second |
|---|---|---|---|---|
| Before | 50,000; 30,000 | 65% | about 9,000; 10 s | 28,000 to 57,000 |
| Gather for 2 ms, and send a late read again alone | 60,000; 30,000 | 74% | about 15,000; 12 s | 17,000 to 77,000 |
| **At most eight messages to a group, and wait for settlements** | 60,000; 30,000 | 0.06% | all; 139 ms | |
| The same | 100,000; 35,000 | 27% | all; 1.5 s | 400 to 2,600 |

**The first try bounded nothing.** It took a quarter off the CPU of a small network. But as soon as a host lagged by 20 ms, every read came again alone.
We had also missed the larger cost. A read whose writer is not settled *urges* that entry, and so every unsettled entry before it in the pool's chain. The host then asks other groups for inputs that the log would have brought a few milliseconds later.

Now a gateway with over 64 reads open keeps them in a line for each group, so a slower host gets larger messages and no more of them. The host waits up to 50 ms for settlements. Only a read that is still late is urged, in a second line.
A quiet gateway does what it did before. We did not run the bound and the wait separately.

Two smaller changes followed from the last row's profile:
- To find a hot key's version, a host walked back from its newest write. That was 29% of the busiest host, and grew with the reads' own lag. Each write now has a pointer that passes up to 32 others.
- A call gave up on its other groups 25 ms after asking, and then ran and asked again. That time now counts from the first answer, and is 100 ms for gathered reads.

## What it costs
On a busy gateway, a read that depends on a paused group holds up the others in its first message for 50 ms.

## Not built
- **Answering from the gateway's cache.** Updates name keys by a 64-bit tag, in a table that forgets. That is good for a guess, and no proof that a key has not been written.
- **Sharing a key's answer between calls.** Calls at `latest` share a position with about ten others, and calls at a receipt's position with almost none.
