# A gateway that a backlog cannot sink

## The problem

A backlog cost more for each transaction than traffic on time, so a network that once fell behind stayed behind. On a machine whose page faults were
slow we saw it in the extreme: offered 4,000 tx/s, it finished fewer than 200 a second. A third of the gateway's profile was growing stacks.
Each waiting transaction held two to four goroutines, the EVM had made their stacks large, and 100,000 of them took 4 GB. All of them also competed
for the cores with the few goroutines that read answers, so hosts seemed silent, which made more work.

## What changed (`18b565f`)

- **Waiting is data.** A send, a job and a sender are structs with callbacks. A goroutine exists only during a *turn*: one prediction and its trip to the sequencer.
- **Turns are bounded**, and the backlog has its own, as many as leave nine in ten prompt turns under 40 ms.
- **No hand-over unless needed.** Three of four transactions used to make two more hops, to their sender's home. Now only those go that have to wait.

With 32 groups at 25,000 tx/s, p50 went from 17.8 to 14.5 ms, p99 from 45 to 35 ms, and gateways sent a third fewer bytes (single runs, same machines).

## Sizing the backlog's share

| Rule | What happened at 400 groups and 25,000 tx/s |
|---|---|
| shrink whenever one prompt turn is slow | At that rate one always is. The share stayed at its floor, and 50,000 transactions waited while the rest had p50 25 ms. |
| shrink if a tenth are slow; first come, first served | Never measured alone. A sender with 200 jobs would go round the whole queue once for each. |
| the same, by due time, with a head start for long queues | Kept. A backlog drains at 35,000 to 45,000 tx/s in all. |

## Voids in a backlog

1.5% of attempts were void while a backlog drained, against 0.01% otherwise. We guessed the clock's tick. Counting by cause said: three quarters had been
predicted to revert. A quiet group answers a witness request with what it has, so a pool and its tokens were read a moment apart. A run that reverts
on reads from different positions is now repeated at one exact position. Voids in the same kind of runs fell from about 25,000 to 600.

## The first second of a pause

The others' worst second was the first: 238 to 451 ms. The gateway found the lead silent, and then each host that it turned to found that out again; and a new
connection counted as a sign of life for 85 ms. Now the gateway says whom it has given up on, and a handshake gets one short extension: 83 ms.

## A long outage, and overload

Saying no was dearer than it had to be: see [overload.md](overload.md).

## Left over

One setup, at 400 groups with a leader that was losing CPU time, had a void in the middle of one sender's 1,000 chained heavy transactions. The rest then went at
about 17 a second. We could not make it happen again, and do not know why they went one at a time.
