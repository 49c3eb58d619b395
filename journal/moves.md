# Moving a contract

**The problem.** A move must hold up only its own contract, for under a second, whatever its size; survive any crash; and
leave the past readable. The first plan was to freeze the contract, treat the move as a write of all its keys, and put a
placement epoch on every submission, so that no witness and no dependency crosses it.

| Option | Why not |
|---|---|
| Freeze, copy, switch | The pause grows with the state |
| Copy host to host in the background, then a last delta | Each replica of the new group needs its own copy at the same position, and replay, rebuild and restore each need to learn of it |
| Switch first, and fetch keys on demand | The new group can't tell "zero" from "not yet fetched", and reads depend on two groups |
| **Copy through the log, and mirror writes meanwhile** | Chosen. It costs the state's size in log bytes |

A page of keys is an entry with claims and no transaction. The sequencer's stamps already make claims exact, and a void
outcome already carries every claimed value, so the scheduler needed nothing new.

The epoch turned out to be unnecessary. A witness says "this value as of that position", which is true or not regardless of
placement. It is enough that a host never gives one for a position at which it did not host the key. The gateway's cache of
witnesses did not change, and no transaction is sent back.

What did have to change: a host can't tell its own events by the placement, which it may not know yet when it takes results
from a peer. So each log now names its group.

**Measured** on one busy machine (load average 60 to 140 on 32 cores), with every answer checked:

| Move | Load | It took | Longest wait of any transaction, in those seconds |
|---|---|---|---|
| the hottest contract, twice | `hot-pool`, 2,000 tx/s, 8 groups | 0.4 and 0.5 s | 112 ms; 147 ms in the second before |
| a quarter of all addresses, over 31,000 keys | the same | 3.0 s | 113 ms |
| half of all addresses, 109 MB, to a group added just before | `hot-pool`, 1,000 tx/s, 3 groups | 20 s | 63 ms |

The last is mostly code, which goes 32 contracts to a page, a page at a time.

**What failed.** The first move to a new group never began, because the group could not start: relays called the genesis
pruned, though the group had no entry to miss. They now remember each group's last pruned entry.

`go test ./internal/sequencer/mover` kills the leader, the old group, the new group and everything, while copying and while dropping.
`weft chaos --faults move` does the like at random.
