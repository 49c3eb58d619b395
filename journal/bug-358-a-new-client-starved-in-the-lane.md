# Bug 358: a new client starved in the lane

## How it showed
In simulated seed 1832 a light call had no receipt after a second. That network had one host in each group, which we took for the cause. It had nothing to do with it.

## Cause
The call was in the lane the whole time, and went from the queue to a worker's backlog and back every few milliseconds.

After a run of over 2 ms, a worker's backlog goes back to the queue, and each job's cost is refunded to its client. But the queue had moved on meanwhile, and it lifts a client that returns to the level of the one last served.
That happened at a client's first job. A client with many jobs then got the other refunds, and so stood ahead. One with a single job came back behind all of those, every time. With runs that are all that slow, it was never served.

## Fix
A job that is taken back puts its client where that stood, and the lane remembers the place if the queue does not (`requeue`, in `lane/serial/strand.go`).

We thought of two other ways, and built neither. To leave single jobs in the backlog would still starve a client with two. To keep the queue's level from running ahead would leave the lift, and so only make the starvation rarer.

## Tests
`TestANewClientIsServedByALaneWhoseRunsAreAllSlow` in `lab/sim` scripts the case, since a seed gives another run after any change. All four of its seeds fail without the fix.
A first script had open-loop load, and passed without it. The busy clients must have few enough jobs that all fit in the backlog, so each now sends its next call only after a receipt.
On the build that first showed the bug, seed 1832 passes with this fix alone.
