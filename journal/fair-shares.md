# Four ways to starve others

[The review](review.md#attacks-on-the-gateways-second-core) left four attacks open. All figures here are from 8 cores of a machine with several times as much work as that, so they show only large differences.

## An attempt claims its gas

**The problem.** A gateway shares its cores by what a prediction costs, and so limits what a client can make hosts do. But a call can be cheap on a cached value, and burn 15M gas on the real one.

**The choice.** An attempt claims its prediction's gas before refunds, a quarter more, and 100,000. It is void if its run needs more. The retry is predicted on the real value, and so meets the slow class.
Retries get no wider claim, which would give the gas away after all. The last attempt is exact, and repeats its prediction.

Twice the gas would be more generous, but a run of the fast class could then claim a place among the hosts' two long runs. No such slack was needed: in 12 workloads at 500 tx/s, 11 of them on real bytecode,
no attempt was void for its gas, and none used 20,000 more than predicted. A swap that crosses one more tick needs that tick's slots, and is void for those anyway.

**It must be deterministic,** and the interpreter and compiled traces stop at different points. That does no harm if each stops only once the finished run is sure to be over. The fuzzer now runs its cases with a budget of
their peak, and of one less. Three of its seeds failed at once: the interpreter counted the price of a precompile even if its caller lacked the value that it sent, so that it never ran. An exact attempt would have been void for ever.

**A prediction can also lose its gas for free,** in a frame that fails, and so claim 16M. So a run of the slow class counts against its client's second of work at the hosts by the longest that its gas could take.
Large deployments pay for that: setting up `market` with 20,000 contracts took 16.3 s in place of 14.1, once each. Counting every attempt so would limit an honest client to about 300 in flight, so the fast class is left open to this.

## Equal shares of the overlay

Keeping the largest client apart did not stop two. The options:

| Rule | Why not |
|---|---|
| A client may hold as much as is free, as in package `share` | Attempts that hosts are slow to finish can't be taken back, and they join the backlog's count just by growing old. One client's would leave nothing free |
| An equal share beyond the limit, up to twice the limit, as for bytes | Six clients that come one after another reach that |
| An equal share beyond the limit, with no cap | Chosen. The total grows only with the logarithm of the number of clients |

A client that has its share is paused in the fair queue. Looking past such clients on each turn would have cost the pool's goroutine time in proportion to their number.

## Keys in bytes

A key takes about 750 bytes with its cell: 720,000 took 519 MiB. Counting all would make a swap count several times what it did, and an overloaded pool's client would be turned away for its other contracts too.
So only keys beyond the first 32 count. A run for which its client has no room is refused.

The wrong guess was that this would cure the flood of 4,000 calls a second with 60 new slots each. Those calls finish, and their keys stay in the cache, which was already bounded: 824 MiB before, and 924 after, at the 2,800 a second that the flood reached.

## Bursts

`weft bench --workload steady --rate 100 --gateways 1 --attack batches` sends batches of 1,000 from another address. These are the others' p99 in the worst second, in ms, for two runs each.

| | 120,000 in 2 s | 200,000 in 1 s |
|---|---|---|
| Before | 4,448; 666 | 4,922; 6,486 |
| Clients take turns to reach the pool | 3,023; 915 | |
| And a batch's sends need no goroutines | 194; 200 | 653; 1,068 |
| And batches take turns to start | | 704; 444 |

The pool's queue was the suspect, but most of the wait was in Go's scheduler, behind 60,000 goroutines. The flood came from the process that also timed the others, which may be some of what is left.
The last step also took the gateway's memory from 1,056 and 1,217 MiB to 608 and 1,029.

The loop takes four arrivals with each of its steps. With a fixed number for each pass over its other events, an overload would wait before the pool, where nothing ages or is refused.
