# Sizes, and a share for each client

All figures are from a busy 32-core machine, with a load average of 10 to 60.

## The problem

One account without funds could stop the log for good with 150 transactions of 127 KiB, and stop every gateway with one
that looked at 34 MB of code. Five more reproducers showed the same fault in other places. Each sender and each receiver had
a limit of its own, nobody had checked that they nest, and several counted items where bytes were what ran out. An error that
meant "never" was handled like one that meant "not now".

## Between nodes

| Option | Why, or why not |
|---|---|
| Raise the decoders' limit on arrays again | It had been raised once already, for 1 MB of revert data. It can only be wrong: `rpc.Decode` already checks that all that a header announces is there |
| **No limit but the frame's, and one file of limits that nest** | Chosen. A test builds the largest attempt, settlement and outcome and holds them to it. The generated decoders lost about 900 lines |
| Have each caller keep its requests small | That was the bug: `submit` cut between parts, and one part could be any size |
| **Cut any request in one function** | Chosen: `SubmitRequest.Pieces`. Pieces go one after another, which keeps their order without help from the sequencer |

Code goes in pieces of 256 KiB, one at a time for each gateway, and only the remainder travels with its transaction. So the
usual first call to a contract takes no more round trips than before. Four transactions that each looked at 34 MB of new code
got receipts, and other clients' p99 in the next 10 s was 7 ms.

**A wrong guess:** requests to the sequencer were first allowed 8 MiB, to have room to spare. Under the race detector one such
record took longer than the election time-out to reach a follower, heartbeats waited behind it, and the gateway sent it again to
each new leader: 39 terms in 30 s. A link of under 200 Mbit/s would do the same. The limit is now 5 MiB, just above the largest
single item by `Msgsize`. What gas can buy encodes to under 1 MB, so a real record is hardly larger than a piece. Heartbeats
still share a connection with records. A second connection, as etcd has, was not tried: it needs its own detection of a dead link, and in
Raft's probing state each answered heartbeat would queue another copy of the large record.

## The limit on code

Gas bounds slots, accounts, logs and return data to a few megabytes each. It does not bound code: 2,600 gas look at 24 KiB.

| Option | Why, or why not |
|---|---|
| No limit, only pieces | The log would survive. But each run at a gateway or host would hold up to 150 MiB, more than a host's whole cache of code |
| A limit in bytes | `EXTCODEHASH` does not load code, so the EVM would have to fetch it only to measure it |
| **2,048 different hashes** | Chosen. It is a function of the keys that a run has read, and at most 48 MiB. It costs one counter until a run has seen that many contracts |

The EVM stops at the 2,049th. The oracle lets go-ethereum run to the end, counts afterwards and undoes the run, so the two share
no mechanism. A gateway refuses such a transaction if it sees it coming. It does not always: one sent a few milliseconds after
its contract was deployed was predicted on state without that contract, was saved, and failed in order.

## A share for each client

| Option | Why, or why not |
|---|---|
| A fixed share, such as a quarter | Four addresses take all, and a network with one client wastes three quarters |
| Divide by the number of active clients | It needs a notion of active, and a way to take back what is held |
| **Take more only while holding no more than is free** | Chosen. One client gets half, and those that follow get 1/4, 1/8 and so on. It has no setting |

A client with about a dozen addresses can still take nearly everything. Against that there are API keys and the 30 s deadline.

Replies were counted only once they were built, and receipts not at all. Now a read reserves memory before it builds anything large.
That also cured a filter that moved on although its reply was then refused.

`callTracer` needed a second bound. Go's JSON encoder copies each call once for every level above it, so a trace of 16 MiB that
is 500 calls deep would take gigabytes.

| Reproducer | Before | After |
|---|---|---|
| A trace of 500 calls with 1 MiB each | 7 GB | An error in 13 ms; the gateway's peak is 56 MiB |
| Eight `eth_getLogs` over 100 MiB | Gigabytes on each replica, and a stuck filter | An error in 0.4 s; peaks of 394 MiB on a host and 813 MiB on the gateway; others' p99 is 31 ms |
| 4,096 filters | None left for others | It gets 2,049 |

## What the hostile client found

- A transaction that read 6,300 empty accounts took 28 s. Guesses doubled each round and stopped 2,500 keys short, and those were
  fetched one by one. They now grow fourfold after a round without a wrong guess: 0.14 s.
- Tracing a call that could not start gave the tracer's own riddle of an error.

Bystanders' p50 during a pass through the whole table was 5 to 6 ms, and the slowest waited 0.6 s, with two cores for each node.

Those figures are of the first gateway core. On the second, at a load average near 100, six seeds passed with bystanders' p99
between 0.4 and 1.3 s. Six reproducers at once, beside `steady` at 2,000 tx/s, all passed, and `weft verify` found no mismatch. But
in their first six seconds `steady`'s p99 was 87 to 273 ms, against 19 to 49 ms without them (load average 80). Limits on size keep
others served, not fast.

## Left open

- Only the gateways' budgets bound the bytes of unsettled attempts in the sequencer. With the first core, 168 MB of them took it to 1.2 GB. That became [bug 171](bug-171-unfinished-transactions-had-no-bound.md), and is fixed.
- A call that loads 2,048 codes which the gateway has never seen fetches them one after another.
