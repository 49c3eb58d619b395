# Bug 705: `weft upgrade` shut an old `weft up` out

**Fixed,** before any release had it. A model that tested the upgrade from the fourth release found it, on real processes.

The operator restarted each machine's nodes with `weft up restart all`, so `weft up` itself stayed the old program. After `weft upgrade` those machines were silent and then dead, and `weft restart` waited for ever.

Sequencers refuse a caller that does not know the log's rules, and the upgrade asked only nodes whether they do.

| Option | |
|---|---|
| Refuse the upgrade while a machine is heard that lacks the rules | Misses a machine that is off, and needs a new state at the leader |
| Don't ask `weft up` for the rules | **Chosen.** It may call only for its orders and the list of nodes, and never reads the log |

An old `weft up` now goes on, and `weft restart` renews it. If it ever falls behind the wire protocol, which still applies to it, it says so.

The test is `TestAMachineIsHeardThoughItDoesNotKnowTheLogsRules`, in `platform/rpc`.
