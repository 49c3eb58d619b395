# Bug 604: a machine that woke deleted a group's last store

**Fixed.** A model that tested healing found it, on real processes.

## How it showed
A machine had the folder of a replaced host. It froze just after the leader's order to delete had arrived. The group's hosts then lost their disks, and the operator paused healing.
The machine woke 15 s later, and deleted the folder within 5 ms. A disk that hangs opens the same window, for as long as it hangs.

## Cause
The leader bounded its verdict to 5 s, but the machine kept the order for ever. The leader's bound was also on Go's clock, which stops while a machine is suspended, and began only after the roster had been read.

## Fix
An order holds for 3 s from when the heartbeat that fetched it was *sent*, by a clock that counts suspension, and only until a later answer (`ops/machine/tend.go`).
The deletion renames the folder to `NAME.deleting`, syncs that, and looks at the order again before each file (`ops/launch/delete.go`). If it has expired before the first, the folder gets its name back. Remains go with the next order.

| Option | |
|---|---|
| Date the order by its arrival | An answer lies in the socket for the whole freeze, and then looks new |
| Look once, just before `RemoveAll` | The first write is where a disk hangs, and a large store takes many seconds |
| Rename on one order, and delete on the next | The second order can go stale just as the first |
| Look after the rename, and before each file | **Chosen** |

No check can be atomic with the `unlink` after it. A freeze in just those microseconds, or in the middle of a deletion, loses files of a folder whose whole set was ready at most 8 s before the freeze.

## Other places that delete by themselves
They were read, and not run. None acts on an order that was kept for later.
Pruning in relays, hosts and sequencers goes by marks that only rise. A host's or relay's old data goes only for a copy on the same disk, which it has just checked.
History deletes an index or a segment only once it has read the replacement in the same store. A backup's sweep takes its turn after it has listed (bug 574).

## Cost
One sync for each folder, and a look at the clock for each file. A machine whose heartbeats take over 3 s to be answered deletes nothing.

## Tests
`TestAnOrderToDeleteExpires` (`ops/machine`) and `TestNoFileGoesOnceTheOrderHasExpired` (`ops/launch`), which lets the order expire at every point in turn.
