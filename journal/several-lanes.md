# Several lanes

## The problem
One lane node takes about 76 µs for each transaction of `peak`, so its eight cores end at 55,000 tx/s. Its loops already divided the calls by family, but all behind one connection, one finisher and one process's cores.
[Leases](leases.md) had tried to divide by key, and everything ended up at one node. [Moves between loops](the-lanes-waste.md#the-causes) had caused bug 376.

## What we built
One mechanism gives each family a *seat*, which is a loop of a node. The loops' own division is gone. [The manual](../docs/architecture.md#several-lanes) has the steps.

| Question | Chosen | Not chosen, and why. These were reasoned, and not built |
|---|---|---|
| Who plans | The named lane. The sequencers only check a proposal's form, and take shares from lanes that are unfit | The rules: every change of a heuristic would need a new version of them, and the statistics would pass through the log |
| Who sees which families meet | Each lane sends the named one a census of its offers every 10 ms, with 8 bytes for each key that is not loose | The gateways: they see all families, but do not know which contracts are loose, so users' balances would join everything |
| When a move is over | The old seat reports that its attempts have ended, and the planner then takes the mark off. Gateways keep the offers meanwhile | The new loop waiting, as before: it read the old loop's counters from shared memory |
| What load is | Counted: 20 for a call, and 3 for each key, or 8 if it is predicted | A node's CPU time or queue: those rise because of a stall, and leases showed that to move work then makes it worse. Only a node's own loops still go by their queues |
| When nodes share | From 200 offers a second | Only when full: the new lane is cold, and would learn its shapes and fetch its code at the worst time |
| How replies carry it | Only if the request names another version | In each reply: up to 255 shares, thousands of times a second |

A family stays for 2 s after its first move, and twice as long after each further one, up to 32 s. With one node and one loop, nothing is counted or sent.

## What went wrong
- **Families in two nodes never met.** The planner took one census after another, so a key changed writers once for each census, and not for each call. It now mixes the censuses' calls at random.
- **A gateway heard late that a move was over.** With all its offers kept, it had nothing to submit, and spoke only every 100 ms. On the fake clock a move cost 86 ms. It now asks every 2 ms while it waits, and a move costs 16 to 22.
- **A new lane does not know what is loose,** so two of them would be joined by the stablecoin. A contract now counts as loose if any lane says so.

## Measured

On the fake clock, with three drops of 200 mints a second each, three gateways and three lanes:

| | Longest wait of that lane's drop | Of the others | Voids |
|---|---|---|---|
| The drops move to a lane each | 16 ms | 16 ms | 0 |
| A lane is killed or paused, whether it is named or not | 317 ms | 22 ms | 0 |
| A lane hears no host | 904 ms | 22 ms | 1 to 5 |

The scenario `shared-lanes` passed on four cores, with a longest wait of 1.3 s. An earlier run, on cores that other tests used too, broke L3 with waits of 3.3 s that had begun before the first fault, and S8 once.
