# Who runs an entry for its receipt

A receipt must come from a run of the ordered entry. An exact entry has all its inputs in the log, so its gateway has always run it. An entry in a chain has inputs that are earlier entries' outputs.
Either its hosts run it and are asked, or the node that submitted it runs it, on the outputs of the writers that the log names.

## At the node, or at the hosts

RESULT

The safeguards are in [quarantine](quarantine.md): every host compares every settlement with its own result, and a difference stops its source. Hosts that lag give only old witnesses, and so hold new work back.

## Hosts are asked only at a chain's root

At first a node asked an entry's hosts whenever an outcome was late. At 64 groups and 25,000 tx/s, that turned a small delay into a collapse: 6,988 carried, 10.9 runs a transaction, and 4,866 µs of the hosts' CPU.
An outcome that is late is mostly deep in a chain, and thousands are late together. Each question made hosts recompute the entries before it, a million in all. Busy hosts then missed their fetches, so they were suspected,
and more was asked. The sequencers gave the same attempts to other nodes as orphans, and gateways offered them again.

Now a node asks hosts only about an attempt that waits for none of its own, since all the others follow from that one. Other nodes' settled outputs come from the sequencers' feed.
An attempt whose node is alive must be five times as old to count as an orphan. Nothing asked hosts to run on assumed inputs any more, so that was deleted.
