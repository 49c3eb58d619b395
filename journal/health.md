# Health means progress

**The problem.** `weft status` said "Every node is healthy" while followers dropped a record that was too large and the log stood still for
good, and while thousands of saved transactions went void for ever. It asked each node whether it was ready, and each was.

| Option | Why not, or why |
|---|---|
| Send a transaction from the monitor | End to end, but it writes to the log, needs a key and a quota, tries one group of 400, and names no cause |
| Ask gateways for their oldest job | A gateway that is stuck or restarted is the worst witness, and an orphan is nobody's job |
| Compare two looks at the head | Shows that the log stands, but not why, and gives an alert nothing to go on |
| **Ask the leader** | Chosen. It proposes ten times a second even when idle, so silence is a fault; it holds every unsettled attempt; and every gateway sends it a heartbeat |

Each stage of the sequencer's pipeline leaves a timestamp in an atomic. Asking the applier, as other reads do, would hang in just the cases that matter.
The monitor joins the leader's oldest transaction with the hosts' positions to tell "its group is down" from "it has run, and no gateway settles it".

The applier sums up its unsettled attempts twice a second, and looks at 20,000 senders at most, so that a large backlog does not slow the log. Beyond that, the oldest is that of a random sample.

Not covered: a transaction that waits in a gateway and was never saved shows only as in flight, or as waiting for a group.
