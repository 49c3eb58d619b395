# The simulation

**The problem.** The bugs that matter need several rare things at once, and a test on real processes can't repeat one.

**The choice.** Running the real roles needs a deterministic Go scheduler, which there isn't: `testing/synctest` fakes time, but not
the order of goroutines, and only in tests. So the simulation drives the real cores with models of the roles, and
docs/simulation.md lists what that leaves out. Dry runs block, so simulated code runs in coroutines (`iter.Pull`) that only the
fake clock resumes. Pebble has threads of its own, but without a write-ahead log, and with data this small, what survives a crash
is what was explicitly synced. So the real store replays exactly; a test compares two runs of each of eight seeds.

## Runs

On 8 cores of a busy machine, `weft sim --seed FIRST --seeds N`:

| Commit | Seeds | Time | Result |
|---|---|---|---|
| 002fd5d | 1 to 10,000 | 12 min 7 s | 1 failed: seed 6846, a false witness after two moves |
| dbb32b2 | 1 to 10,000 | 11 min 31 s | all passed |
| a8785d0, with straight-line programs | 10,001 to 20,000 | 11 min 30 s | all passed, but the programs turned themselves off early: see below |
| 80ce85c | 20,001 to 24,000 | 4 min 2 s | all passed, with the programs on |

Other changes between the first two commits gave seed 6846 a different run, so its passing there shows nothing. The fix was
also applied alone to 002fd5d, where the seed then passed, and has a test of its own.

In the second run, recomputation went at most 19 deep with one group paused, and 23 under any faults. In its 1,250 healthy seeds
there was none. Its marks:

```
    22527  client gives up
  1554638  entry
  1106832  entry chained to the sender's previous
   123545  entry reverts
     5662  fault: clock jump
     5951  fault: crash of a gateway
     5826  fault: crash of a group
    25102  fault: crash of a node
     5613  fault: crash of everything
     5744  fault: crash of the leader
     5940  fault: lost, repeated and late messages
     2419  fault: outage of a group
    22618  fault: partition
     5551  fault: pause of a group
     5530  fault: pause of a node
     5713  fault: pause of the leader
     5540  fault: the only holder of saved entries is cut off
    10913  gateway adopts an orphan
    14575  gateway has an outcome from a bystander
   307143  gateway retries a void attempt
     7773  host catches up by results
     4546  host gets an empty disk
     3948  host gets an old disk
     5227  host has an input from another participant
   386753  host is asked for a key that has moved
    80592  host recomputes an entry
   391174  host tells an outcome from its disk
   477587  host voids an entry because of the sender's previous
    81727  lease is denied
    73382  lease is granted
     1504  move is cancelled
    33066  move mirrors a transaction
     6960  move switches
     6066  sequencer gets an empty disk
     4753  sequencer gets an old disk
     9247  sequencer has recovered from a lost disk
    12998  sequencer restores a snapshot
    10627  sequencer sends a snapshot
    22122  sequencer takes the lead
      764  submission has a stale witness
   311497  submission is a duplicate
    46416  submission is refused
    21010  submission needs its code
    58184  submission waits for a lease
  6910612  submission waits for a silent group
```

## What it found

The first three are in docs/bugs.md.

- **Placement decided a verdict,** in 6 of the first 64 seeds.
- **Recomputation had no bound** for a sender with many nonces in flight. This was suspected from reading, but 1,200 seeds passed:
  hosts were so quick that the chain of unsettled attempts kept breaking. Once some seeds had hosts that lag 50 ms, 14 of 2,000 went
  deeper than 32, up to 76. With an anchor in each entry, the same 14 went at most 10 deep.
- **A false witness** from a host that replays a key's moving in and out again. The model had copied the real host's mistake. The
  rule is now `Graph.Answer`, which both use.
- A simulated crash unwinds a coroutine by a panic. The straight-line programs took that for their own fault, and turned
  themselves off for the whole process. Their cache is shared between seeds, so a bug in them may need the whole sweep to repeat.

## Can it fail?

Bugs planted in the real cores, one at a time, against seeds 1 to 64:

| Planted | Seeds that failed |
|---|---|
| A claim's writer is missed by one position | 63 |
| A witness ignores an unfinished writer | 63 |
| A void attempt does not void the sender's next | 33 |
| The Raft log is not synced | 19 |
| The anchor is too new | 11 |
| A witness older than the sequencer's memory is accepted | 5 |
| Recomputation uses a witness from after its entry | 3 |
| A sequencer with an old disk votes for a log that lacks what it acknowledged | 3 |
| Leases stop nobody | 0: no outcome depends on them |
| The leader keeps counting what a restarted follower once acknowledged | **not caught.** On one commit a sweep did not end; on a later one 200 seeds passed |

The last is a gap: the simulation gives no evidence for that part of `consensus`.
