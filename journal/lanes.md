# Lanes: one serial loop for the hot keys, fed by credit

## The problem

With locks and leases, a hot key belonged to one of the gateways, which also served a sixth of all clients. Offered 25,000 tx/s of `hot-pool`
at 400 groups, that version carried between 9,300 and 18,800. A job that had waited for a second dropped its keys and then took 3 to 7.5 runs, so a backlog
fed itself. On one busy machine with `--rtt 2ms`, it carried 8,605 of 16,000.

## The options

| Option | Result |
|---|---|
| Keep the scheduler, and mend its timers and windows | Prototypes reached 23,000 to 24,900 of 25,000, and carried 21,200 of 30,000. A pause would never end |
| Keep the scheduler, inside a role of its own | Not built. Its loop took 29 to 45 µs a transaction without running the EVM, which is what a bare serial loop takes with it |
| A serial loop in a role of its own | 13,230 of 16,000 on its first day, on that same busy machine. At 400 groups, 35,792 of 36,000 |

We chose the last, and deleted the locks, the overlay, the leases and their balancing. The scheduler is kept in the history, at `3e7bb84`, and
[the results](lanes-first-results.md) compare the two on each protocol.

A lane runs each transaction once more than a gateway would have. That is its price: `hot-pool` takes 3.3 runs outside the hosts.

## What went wrong on the way

The loop was right early. Nearly all the time went on what surrounds it, and each cause was found by a counter, not by a guess.

| Seen, at 64 groups on 15 machines, offered 25,000 | Cause | Change |
|---|---|---|
| 21,352 carried, with 65 µs a transaction in the loop | Each access moved its key to the heap, and the loop did the finisher's work too | Keys stay on the stack. The finisher has a loop of its own |
| 6,988 carried, 10.9 runs a transaction, 4,866 µs of the hosts' CPU | Late outcomes were asked of hosts, deep in a chain | [Hosts are asked only at a chain's root](runs-after-ordering.md) |
| 20,208 carried, or all of it, by chance | Attempts of the lane and of gateways waited for each other's settlements | [Independent attempts](independent-attempts.md) |
| The first three seconds took 200 ms and more | The leader's heap grew, and page faults stopped the log for 100 to 150 ms | Huge pages, below |
| `market` at 400 groups: the loop was 100% busy, at 110 µs a transaction | One core | [Running ahead in batches](running-ahead.md) |
| While a pause drained, others waited for seconds | Early nonces filled the lane and their client's room | [A window for early nonces](early-nonces.md) |

**A wrong guess.** We expected the cold start to be lost on fetches in a row, as it had been with leases. A trace of each 50 ms showed the lane idle, and every
node waiting for the log. The machines gave huge pages only to memory that asked for them, and a page fault is dear in a virtual machine. Sequencers, relays, gateways and lanes now ask.
Hosts do not, since a machine may run dozens of them.

**Tried, and not kept.** A loop that naps for a moment before it sleeps, to spare wake-ups. The runs differed by less than the machines did.

## Credit

This was the first rule. [It has been replaced.](overload.md#credit)

A flow is one client's transactions on one set of hot contracts. It may have as many on their way to the lane as the lane predicts in twice the time that they take to get there, plus 4 ms.
Both figures are measured: the lane reports its rate, and the gateway times the way. The rest wait at their gateway as bytes, with no run, witness or timer, and are prepared when their turn comes.
So waiting for credit does not make a transaction dearer. After a pause of 10 s at 25,000 tx/s, the network carried 41,000 to 50,000 a second on the best machines, and 20,000 to 32,000 on others.
Waiting for a nonce [still can](early-nonces.md#what-is-left).

## What is not built

There is one lane. The protocol has no planner, and no set of keys moves. On a quiet machine its loop is 60% busy at 25,000 tx/s of `hot-pool`. On one that loses a quarter of its time, or on `market` with 60,000 contracts, that loop is the limit.
There it takes up to 100 µs a transaction. In one profile the EVM was about a quarter of that, and much of the rest looked like misses of the processor's cache, in its maps of cells and witnesses. [That is now done on other cores](running-ahead.md#looking-keys-up-elsewhere).
