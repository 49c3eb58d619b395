# Reads at the front door, and the whole after the rebuild

## Dispatching reads
The gateway took a request apart, and then handed each read to go-ethereum's server as an HTTP request of its own. That parsed the call again, ran it on another goroutine, and copied the reply, which the gateway then searched for errors.
In a profile of sends with polled receipts, that server took about a tenth of the gateway's CPU time, and the method itself 3%.

| Option | |
|---|---|
| Hand-written paths for `eth_call` and receipts, and go-ethereum's server for the rest | Two ways to decode arguments and word errors. Not built |
| One small dispatcher for all reads (`jsonrpc.Methods`) | Taken. A test compares its replies with go-ethereum's, byte for byte. Two workarounds went with the old way |

Its own gain was within the noise of a busy machine. The table below has all changes together.

## Each interface against the first release
`lab/interfaces`, on `weft dev --lanes 1 --rtt 2ms`, on a quiet machine with 32 cores: `470fde3b` against `b6d9898a`, in three alternating runs of 0.7 s for each cell. *Large* is 200 slots, events and words. Searches have 16 clients in place of 128.

| | p50 of one client, ms: release | Now | Calls a second of 128 clients: release | Now |
|---|---|---|---|---|
| Send and poll, small | 6.2–6.9 | 6.3–6.9 | 7,433–7,700 | 7,848–8,229 |
| large | 17.4–20.2 | 16.7–16.9 | 1,494–1,650 | 1,648–1,864 |
| `eth_call`, small | 7.4–8.1 | 7.5–7.7 | 9,641–10,214 | 10,324–10,443 |
| large | 10.6–11.0 | 10.2–10.6 | 1,055–1,066 | 1,041–1,053 |
| `eth_estimateGas`, small | 7.5–7.9 | 7.4–7.6 | 9,352–9,940 | 9,734–10,390 |
| large | 10.5–11.4 | 10.8–11.1 | 1,047–1,064 | 1,039–1,046 |
| `eth_getLogs`, 10 events | 12.3–13.3 | 12.3–12.6 | 922–1,116 | 1,023–1,099 |
| 2,000 events | 18.5–20.1 | 18.0–19.9 | 76–78 | 79–84 |
| From a send to its subscriber, small | 84–86 | 85–100 | | |
| large | 100 | 98–100 | | |

So little has changed, since round trips and one client's allowances bound all of these, and not the gateway's cores. Large calls stop at 200,000 keys a second (`dryrun.keyCost`), and searches at one core of the hosts.
At 2,000 tx/s of `hot-pool`, p50 was 12.2 to 12.5 ms against 12.3 to 12.8, and p99 25.8 to 26.2 against 25.1 to 26.2.

**The worst gap was the subscriptions',** at over ten times a receipt's wait. It was made of three fixed waits, of 50, 30 and 10 ms. We first tried dividing them by five while the log is quiet.
That made 136 questions of other nodes where a test allows 60, so it was dropped before it was timed.

Now, on a quiet log, the gateway's updates start a round as soon as there is an entry, and the round waits for nothing. A busy log keeps the beat. Events are also released as soon as no group is being asked.
Three runs each, one version after the other, on three cores of a busy machine:

| p50 from a send to its subscribers, ms | Before | After |
|---|---|---|
| One subscriber, one event | 83–98 | 15–29 |
| One subscriber, 200 events | 100 | 19 |
| One client's 128 subscribers, one event | 99–100 | 50–51 |
| The same, 200 events | 104–146 | 93–98 |

A client's subscriptions beyond its first 32 always keep the beat, so the last two rows show only the gain of the early release.

## The whole, saturated
The same machine type, `470fde3b` against `c9c6a34f`, in three alternating runs with the same generator and real Uniswap. Each run sent 400,000 transactions, 8,000 at a time, and checked every receipt.

| | `hot-pool`: release | Now | `market`: release | Now |
|---|---|---|---|---|
| tx/s | 19,862; 19,862; 22,497 | 28,288; 29,917; 31,329 | 15,189; 16,476; 18,550 | 21,731; 25,118; 26,428 |
| Gateways, µs | 300–314 | 308–327 | 349–392 | 329–368 |
| Lane | 92–103 | 91–98 | 132–152 | 139–154 |
| Sequencers | 200–250 | 111–124 | 223–247 | 127–145 |
| Hosts | 478–568 | 250–269 | 590–676 | 313–340 |
| History | 40–50 | 36–39 | 57–66 | 53–58 |
| Bytes sent by sequencers | 12,040 | 2,890 | 10,000 | 3,130 |
| Void attempts | 0.00% | 0.00% | 0.03–0.10% | **0.27–0.46%** |

That is **one and a half times** the release, where the aim is twice. Hosts and sequencers have nearly halved. Gateways have not moved, although their runs and their cache are cheaper, and they are now the largest part: a signature is a quarter of them, and the pool's loops another.
On `market` the lane's loop was 84% busy, and there are several times as many voids. The narrower rule for hot keys may be why.
