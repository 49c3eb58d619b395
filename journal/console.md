# Where the console's figures come from

The console must cost nothing while nobody looks, and stay usable with 1,200 hosts.

| Option | Why not, or why |
|---|---|
| nodes push their health | costs always, and needs somewhere to push to |
| scrape every node's `/metrics` | needs the unauthenticated port open to gateways, and parses much that it does not show |
| **one small call to each node, when a page asks** | chosen; a report is shared by all who look within a second |

With 1,200 idle hosts and one onlooker, the gateway went from 2% to 12% of a core, and each host from 0.28% to 0.32%. A report is 120 kB.

**Hot keys** were first sampled by gateways as transactions passed, which costs always and sees only one gateway's share.
A relay already has the last second of the log in memory, so it counts a sample of that when asked.

**Lag** is not the distance to the end of the log: an idle host hears its mark only once a second, and would look a second
behind. It is the age of the first entry of its own group that the host has not run.

**Latency** merges the gateways' histograms between two looks, because percentiles cannot be averaged. Prometheus's
buckets double, too coarse to read against 100 ms, so these grow by 19%.

**Colours** at first followed a group's number, and groups 0 and 8 came out alike in the very first call tree. They now follow the order of appearance.
