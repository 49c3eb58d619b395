# `dynamic` while a group is paused

**The problem.** With a group paused for 10 s, transactions that the bench counts as not touching it waited 10 to 13 s. We had
put that down to the factory's next address lying in the group, without proof.

All figures are from 8 groups, 2 gateways and the bench on six shared cores, at 1,000 tx/s unless noted. Each run draws its own
seed, so which contracts share the paused group differs from run to run. A p99 is that of the worst second.

## Who has to wait

The bench's split judges a transaction by the call tree that it had in the end. Now the oracle also tries those that wait on the
state during the pause ([how](../docs/bench.md)). That divides the others into **stuck**, **behind** a stuck nonce, and **free**.
One look would not do: it would excuse a transaction that was blocked at first and then left waiting for nothing, or the reverse. So a
stuck one must touch the group at its first look and at the last. Counts at `5418eda`, as stuck / behind / free; a dash means that all touched:

| Paused group | mint | order book | factory | dispatcher |
|---|---|---|---|---|
| a cold one | 0 / 285 / 3,555 | 0 / 220 / 3,518 | 1,549 / 188 / 1,588 | 0 / 284 / 3,490 |
| the mint's | – | 59 / 83 / 1,201 | 1,304 / 206 / 1,450 | 1,285 / 182 / 1,407 |
| the order book's | 0 / 265 / 3,135 | – | 1,358 / 227 / 1,426 | 1,268 / 223 / 1,458 |
| the factory's | 0 / 0 / 3,116 | 0 / 0 / 313 | – | – |
| the dispatcher's | 0 / 141 / 3,288 | 0 / 127 / 3,400 | 1,373 / 110 / 1,484 | – |

- **Factory.** One address in eight is in the paused group, so it stops within a few calls. Even a call that reverts creates first.
- **Dispatcher.** It stops in the same way if one of its eight workers is in the group. We had overlooked it.
- **Order book.** We had blamed it wrongly: it was stuck in one row, 59 times. Whom it pays changes slots, not contracts, so an order
  that needs the group mostly still does afterwards, and the split already counts it as touching.
- **Mint.** Never stuck. Its long waits are later nonces of the factory's and the dispatcher's users.

So the guess was right about the pause itself: before any fix, the free ones' p99 during it was 49 to 154 ms.

## Who waited for nothing

After the return it was another matter: the free ones' p99 was 733 to 2,813 ms, mints included.

| Cause | Change |
|---|---|
| The leases ran out during the pause, so the backlog began with voids: 898 to 1,458 in a run | A late sender takes a lapsed lease back first: 109 to 223 |
| A sender gave up its turn on entering a lane, so the whole backlog queued there, before everybody on time | The backlog keeps its turns, and has a queue of its own with a share of each batch |
| A gateway took 50 to 140 ms to notice the return. Who came meanwhile went to the end of the backlog, for up to 7 s | Who waited under 500 ms goes first |

| Step | The free ones' p99 after the return, ms | Backlog gone, s |
|---|---|---|
| before, 3 rows | 733 to 2,813 | 2.8 to 5.4 |
| leases, turns, and newcomers first, 3 rows | 368 to 606 | 2.2 to 3.2 |
| a share that keeps a batch within 40 ms, 5 rows | 180 to 379 | 2.2 to 3.7 |
| within 20 ms, 5 rows | 144 to 232 | 1.9 to 4.5 |
| the same again | 133 to 261 | 2.0 to 3.4 |
| the same at 2,000 tx/s | 233 to 573 | 6.6 to 10.0 |
| at 1,000 again, with lobbies merged (`5c46447`) | 154 to 187 | 2.0 to 3.3 |

Turns alone were not enough. Our reading is that their number grows until the slow outcomes are reported, and by then hundreds are in the lane.

Two more needless waits came from reading the code. `dynamic` does not show them, since nothing in it frees a stuck call; tests do.

- **A transaction that waited for a group was never predicted again,** even if another changed the state that led it there. Predicting
  everybody again, or watching every key that each had read, costs in proportion to the backlog. Instead those who call the same function
  and lack the same address form a *crowd*. Every 50 ms one member of each of four crowds is predicted again, and if it finds a way, all
  of its crowd try. A lone free member of a large crowd may therefore be found late, or not before the return.
- **A precaution could block:** the run for the next second, or the claims of an earlier attempt on a group not yet known to be down.
  Now these are dropped, and only the likeliest run waits.

We also suspected a lane's batch of sticking behind one blocked candidate. It does only until the group is declared down, which we take to be
the 100 to 160 ms of a pause's first second. After that the candidate is set aside without a round trip.

## What is left

The strict figure stays at 10 s: a stuck transaction cannot run without the paused group. At 2,000 tx/s the drain
misses 250 ms on six cores. A few free orders still took 0.7 and 1.6 s; we did not find out why.
