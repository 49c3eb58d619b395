# Reads that cost other nodes

**The problem.** A reviewer sent 1,000 calls of `eth_getLogs` from one address without a key, well within its rate. Each named a topic that nothing had, no contract, and every block.
The network had four groups, six cores and 80,000 transactions behind it. The client left after 5 s, and no transaction finished for 208 s. One host grew to 7 GB.
A host's page ended only when it was full of events, nothing bounded how many searches ran at once, and a gateway that had no answer asked the replicas too.

| Option | Why, or why not |
|---|---|
| Refuse long ranges, or searches without a contract | A rule for one attack, and indexers need both. A search of 1,000 contracts costs as much |
| A fair queue by client at each host | Hosts would have to know clients. It also leaves one client a core at each of 400 groups, and dozens of those share a machine |
| **Hosts say how long each page took, and gateways charge it** | One account covers all groups and history, and any other costly read can use it |

A debt alone would not do, since the cost is known only afterwards: all 1,000 would have begun. So a client also has only eight requests open at each source.
They are counted by source, so that a group that is down does not hold up the client's reads of the others.
Each begins with a deposit of what the last one cost, or all that wait would begin together whenever the debt had been paid.

Single runs on a busy machine, with 200 tx/s from another client, whose p99 was 7 ms without an attack:

| The attack | Others' p99 before | After |
|---|---|---|
| The searches above | 208 s | 17 ms |
| Polls of a filter with 5,000 values | 2.6 s | 22 ms |
| `weft_digests` at old positions | 35 ms | 12 ms |
| Old blocks of 200 transactions | 31 ms | 17 ms |
| The receipt or the transaction of one that emitted 1.4 MB | 4.3 s | 29 to 40 ms |
| Sending such transactions again: plainly; and waiting for the receipt | 1.7 s; 5.2 s | 64 ms; 9 ms |
| A transaction that read 7,500 slots: by its hash; by its position in the console | 2.6 s; 1.4 s | 24 ms; 19 ms |
| `eth_feeHistory` of 1,024 blocks and 100 percentiles | 2.0 s | 29 ms, and 286 in another run |
| Traces of blocks of 400 transactions | 374 ms | 47 ms |
| The console's timelines | 56 ms | 14 ms |
| Those blocks' receipts | 28 ms | 41 ms, and 119 in another run |
| Subscribing with 4,096 combinations, and leaving: the longest gap in others' events | 1.6 s | 0.1 s |

**What it costs.** One search through many groups now uses one core of the hosts' time, and not all of theirs at once. Over those 80,000 transactions it took 0.3 s.
The prices of all but searches are estimates from sizes. The allowance for 400 groups has not been measured.

**A wrong first draft** had a reply wait for its client's debt wherever it reserved memory. It would then have waited while it held one of the turns at large replies, which all clients share.
So reserving only charges, and a call waits before it takes such a turn.
