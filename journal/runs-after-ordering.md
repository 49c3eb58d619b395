# Who runs an entry for its receipt

A receipt must come from a run of the ordered entry. An exact entry has all its inputs in the log, so its gateway has always run it. An entry in a chain has inputs that are earlier entries' outputs.
Either its hosts run it and are asked, or the node that submitted it runs it, on the outputs of the writers that the log names.

## At the node, or at the hosts

We built both. [The other](patches/run-at-hosts.patch) applies to `be7eea8`: it asks an entry's hosts for its outcome, and tells them the inputs that it assumes.

| `hot-pool`, 25,000 tx/s for 15 s, 400 groups, the same machines | Carried | p50, ms | p99, ms | Each second's p99, from the eighth | The lane's stolen time |
|---|---|---|---|---|---|
| At the node, `0067b4d` | 24,869 | 41 | 228 | 59 to 79 | 9% |
| At the hosts, on `be7eea8` | 24,877 | 79 | 693 | 107 to 254 | 23% |

Only the first gets within 100 ms, and so it is kept. But this is one pair, of different commits, with different stolen time. It agrees with the prototype's figures, 12 ms against 35 to 50 for this step, but does not prove the need.

The safeguards are in [quarantine](quarantine.md): every host compares every settlement with its own result, and a difference stops its source. Hosts that lag give only old witnesses, and so hold new work back.

## Hosts are asked only at a chain's root

At first a node asked an entry's hosts whenever an outcome was late. At 64 groups and 25,000 tx/s, that turned a small delay into a collapse: 6,988 carried, 10.9 runs a transaction, and 4,866 µs of the hosts' CPU.
An outcome that is late is mostly deep in a chain, and thousands are late together. Each question made hosts recompute the entries before it, a million in all. Busy hosts then missed their fetches, so they were suspected,
and more was asked. The sequencers gave the same attempts to other nodes as orphans, and gateways offered them again.

Now a node asks hosts only about an attempt that waits for none of its own, since all the others follow from that one. Other nodes' settled outputs come from the sequencers' feed.
An attempt whose node is alive must be five times as old to count as an orphan. Nothing asked hosts to run on assumed inputs any more, so that was deleted.
