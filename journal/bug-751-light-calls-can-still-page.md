# Bug 751: a client's light calls can still page the operator

**Open.** A model found it when it tested the fix of [bug 681](bug-681-a-client-paged-the-operator.md). On an idle network, and without a key, nonce 0 burned 8,000,000 gas and raised a counter, and nonce 1 only raised it.
All four such light calls counted as ordinary, at 177 to 544 ms. Alone they took 7 to 18 ms. A single light call with 1,350,000 gas of BLAKE2 took 56 to 149 ms. The cores were crowded, and the metrics were read without Prometheus.

**Cause.** `isOrdinary` looks only at the job itself, and its clock starts when the earlier nonce is in the log, not when that has run.

| Option, of which none was built | |
|---|---|
| Leave out a job while its client has a heavy one unfinished | A network whose only team always has one would never page |
| Likewise, for its sender | A second sender gets round it |
| Page only for a least number of slow transactions | Gas is free, so a client can send that number. It would hide faults of a quiet network |

**A lead.** If every transaction of a backlog has once waited for its quota, that backlog pages nobody, even if it never drains.

**Test.** `TestAWaitForOnesOwnHeavyCallIsNoOrdinaryBacklog`, in `internal/gateway/txpool`.
