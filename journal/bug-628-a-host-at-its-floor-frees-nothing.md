# Bug 628: a host at its floor never frees what has expired

**Open.** Found by a model that tested the nodes that keep data, with real processes on small disks. A burst of 50 MB of events took a host with 30 MiB to its floor. Four retentions later its replicas had 3 to 16 MB. It had 24 to 29, and could not save its store.

**Cause.** Pruning must write before it frees: files go only once a table with the deletion has been flushed. The floor refuses that table, and the results that are queued before it.

**Test.** `TestAHostAtItsFloorFreesWhatHasExpired` is marked. The host is one byte within its floor, and has about 50 KB more than its replica.

No fix was built. These were thought through:

| Option | What stands in the way |
|---|---|
| Lend half of the floor while something has expired | The engine goes on as soon as a flush ends, and its backlog takes the loan. The host is then stuck at a lower floor |
| Stop applying results some way above the floor | It does not help if other programs take that room. A host within its floor also goes on in memory today, which lets a full group give a copy |
| Drop what is not durable, open the store again, and prune first, with leave to write below the floor | The likeliest. But a store can't close while a flush waits, and the host must date its results and hear history's seal without an engine |

Until then, any room above the floor that takes the waiting flush ends it.

The tester's control, on a large disk, failed once too: the host was ready, but kept seven times its replica's bytes. That is not traced. A quiet store only marks ranges as deleted, and nothing forces a compaction.
