# The hot pool's chain

One pool takes 10,000 dependent swaps a second. The figures here are single runs of `hot-pool` on real Uniswap V2, 32 groups,
on 28 to 60 virtual machines. Their round trip was 3 to 4 ms when idle and 6 to 9 ms under load, not the 1 ms that the
design assumed, and they lost up to 45% of their CPU time to their neighbours.

After [torn reads](prediction.md) were fixed, 10,000 tx/s held and 18,000 did not: the pool ran at 2,500 to 4,500 swaps a second.

## Wrong guesses, in order

1. **"It is ping-pong between groups."** An input from another group costs a hop, and a chain that crosses often enough cannot
   keep up. We made two changes for it (below), and 18,000 still collapsed. We then replayed the stamped log offline with
   2.5 ms hops: its critical path lagged only 17 to 52 ms. The dependencies were not the limit. That should have come first.
2. **"It is packets."** Hosts' machines were 65% busy, mostly in the kernel and the network's tunnel. Going from 14 to 40
   machines for hosts changed nothing.

## What it was

Each host logged its oldest unfinished entry five times a second. On the pool's hosts that entry mostly **had all its
inputs**: it was ready and not running, once for 200 ms with the process at one core of three.

- **A convoy on the engine's lock.** Once the chain lagged, gateways' witness reads waited for it, by the thousand. Go's mutex
  then hands over in turn, and the chain queued behind all of them for each link. Fixed at the cause (hot keys come from the
  gateway's snapshot) and at the lock (the chain spins for it, and wakes other threads once in eight links).
- **The interpreter.** Timed in place, a swap took 115 to 300 µs on those machines, against a budget of 100. No scheduling
  cures that. [Straight-line programs](straight-line-programs.md) did: 18,000 tx/s went from collapse to p99 about 90 ms.
  Recording them in line then showed as a quarter of the EVM's time in the first two seconds, so it moved to a goroutine of its own.

## Kept from the wrong guesses

These were not measured one by one, so we cannot say how much each gives.

- **Ask the lead.** The sequencer names the participant that will finish first, and stamps it on whoever depends on the entry.
  The key's own group may itself be waiting for that one, so asking it was two hops.
- **Too soon.** The sequencer puts off, once, a submission that would make a busy chain wait for an input which another group
  has only just been given. About 0.3% of submissions at 18,000 tx/s.
- **Standing by.** Everyone in a zone asks the same host of a group. The other two take their entries in batches, when the
  inputs already exist. In a profile on one machine a host that stands by uses 40% of the CPU of the one that is asked.
- **Pacing.** A connection writes at most once in 0.8 ms.
- **Hedge only past silence.** Asking a second host after 15 ms tripled the load just when all three were waiting for the same
  entry. One run ended with relays at 11 GB, serving a storm of needless recomputation. Now a host that answers other calls gets
  three times the patience, and a relay serves two such lookups at a time.

## What we thought still limited it

On those machines 25,000 tx/s fell behind in its first second. The offline replay blamed direct calls to the pool (`sync`), 1% of the traffic:
each sends the chain from the fee contract's group to the pool's and back. We proposed to let the chain's lead run such entries, against the design's rule.

Measured, they came second to senders' own chains, and 25,000 tx/s holds without bending the rule: see [call-results.md](call-results.md). Nor do they set the ceiling: see [ceiling.md](ceiling.md).
