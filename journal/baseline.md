# The baseline

Commit `754e492` is the first complete version: every role, all three workloads, every answer checked. Later
figures are compared with it.

| Where | Workload | Offered, tx/s | Result |
|---|---|---|---|
| one shared machine, 8 groups | `hot-pool`, Uniswap V2 | 1,000 | p50 4.4 ms, p99 16.6 ms, 3% void |
| one quiet 32-core machine, 8 groups | the same | 12,000 | carried 2,781, 3,403 and 3,371 tx/s; p99 23 to 29 s |
| 28 machines, 32 groups (a build of a few minutes later) | the same | 3,000 | p50 22 ms, p99 74 ms, 13% void |
| the same | the same | 10,000 | carried 2,887 tx/s; p99 28 s |

It gave no wrong answer, but it collapsed above about 3,000 tx/s. The reasons, in the order found, are in
[prediction.md](prediction.md), [hot-chain.md](hot-chain.md), [straight-line-programs.md](straight-line-programs.md) and
[gate.md](gate.md). [first-core-results.md](first-core-results.md) has the alternating runs against the final code.

Where it departs from the starting design:

- A witness carries "as of" and not its writer. It is exact if the key's last writer is no later than that, which is all
  that the sequencer needs, and a host need not store a writer for each key.
- Only groups that an entry may **write**, or whose contracts log, are participants. A router or Multicall3 that only lends
  its code runs nothing, so neither is a bottleneck.
- Gateways, not hosts, note verdicts in the log. They learn them anyway, and it gives relays whole blocks. If a gateway
  dies, another adopts its unsettled attempts.
- A sender's next nonce does not wait for the last. The entry names it as *previous*, and is void if that one is.
- Rule 9 lives in the gateway: a refusal by the sequencer has already cost a trip through Raft.
- All of a sender's transactions go to one home gateway. It costs a hop, but nonces that arrive through several gateways
  meet in one queue. Trying locally first and forwarding on a gap was rejected on paper: its slow path is the tail.
