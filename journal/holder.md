# Doing less at the lease holder

## The problem

One gateway predicts all the transactions of a busy key, and [one goroutine](pool-loop.md) makes all its steps. For each forwarded transaction it ran it once to find its keys, fetched their witnesses, and ran it again under locks.
Between two runs on a key, the key stood idle while the pool took the first result and woke a worker. Meanwhile the other gateways had little to do.

## What we changed

- **The gateway that forwards a transaction finds its keys and fetches its witnesses,** and sends them along. The holder queues it for those keys at once, and usually runs it once.
- **A job that waits only for the jobs on one core joins them.** It shares their locks and runs next on that core, on top of their writes. The pool checks each run afterwards as before, and if one fails, those behind it queue again.
- Runs read the cache without a lock, and the pool takes replies before new arrivals.

They were measured together. These are closed-loop ceilings in tx/s, from single runs on one busy machine with `--rtt 2ms`:

| | `v3-pool` | `uniswap-v3` | `order-books` | `nft-drops` | `aave-v3` | `vaults` | `exchange-safes` | `entry-point` |
|---|---|---|---|---|---|---|---|---|
| Before | 8,200 | 7,970 | 8,440 | 6,240 | 4,870 | 10,490 | 7,120 | 2,500 |
| After | 11,200 | 8,900 | 11,660 | 9,090 | 7,315 | 13,070 | about 9,000 | 3,500 |

Offered 13,000 tx/s of `order-books`, it carried 12,400, where it had carried 9,000.

The pool's goroutine is still the limit. It waits mostly for cache lines that other cores have written, so its cost depends on the machine: from about 40 to 117 µs a transaction on machines of the same nominal size.
Huge pages gained 5% at most. Having idle gateways serve the holder's own clients would help only where most traffic is uncontended, and was not built.

## A backlog drains more slowly than new work

On separate machines, 20,000 more swaps a second were sent at the pool of `hot-pool` for 8 s, beside 8,000 tx/s. A job that has waited for a second keeps only its leased keys, to save memory.
So it finds the others under locks, and steps aside to fetch them, and those behind it on its core run again. Traces showed five to eight runs for such a job.

[A patch](patches/prepare-backlog.patch), which applies to `907e5c4`, has it run and fetch without locks when its turn comes. One run each:

| | The pool's swaps a second, under overload | While it drains | The backlog was gone after |
|---|---|---|---|
| As it is | 9,900 | 9,100 | 19.6 s |
| With the patch | 8,000 | 10,800 | 17.0 s |

It loses under overload what it gains afterwards, because the holder's cores are full then, so it is not in the product. In both runs some of the holder's own uncontended transactions waited for 8 s.

The cause lies further up. **Gateways forward without limit,** so the holder pays for taking in, storing and ageing the whole excess: 130,000 jobs in these runs, while the other gateways idled.
A window of forwards for each leased key would keep the excess where it arrived, and have it come prepared. The hard part is a window that is full of jobs whose earlier nonces are still outside it. That is the next thing to try.

`market` showed the same at 400 groups, on slow machines. It held 15,000 tx/s, and carried 20,000. Offered 25,000, it carried about 21,000, and then less. Two of six gateways held most leases,
and had 18,000 and 32,000 jobs waiting for a core, while the others had at most 4,300. A holder gives sets away by the work that it has *finished* on them, which we suspect falls when it is overloaded.
