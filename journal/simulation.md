# The simulation

**The problem.** The bugs that matter need several rare things at once, and a test on real processes can't repeat one.

**The choice.** Running the real roles needs a deterministic Go scheduler, which there isn't: `testing/synctest` fakes time, but not
the order of goroutines, and only in tests. So the simulation drives the real cores with models of the roles, and
docs/simulation.md lists what that leaves out. Dry runs block, so simulated code runs in coroutines (`iter.Pull`) that only the
fake clock resumes. Pebble has threads of its own, but without a write-ahead log, and with data this small, what survives a crash
is what was explicitly synced. So the real store replays exactly; a test compares two runs of each of eight seeds.

The first half of this page is about the first design, whose gateway was a model. [The second half](#the-real-pool) is about the real pool.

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

The last was a gap, which is closed below.

## The real pool

**The problem.** The gateway held 22 of the 52 bugs on record, and the simulation ran a 270-line model in its place. It could not have
found the livelock on `block.number`. `txpool` is step functions, so the model is deleted and a small driver runs the real code.

**Choices.**
- *Time comes from gas,* at a rate that the seed picks. The slow rates matter most. At 100 ns a unit of gas, 300 transactions overload a
  gateway, so overload costs no more to simulate than calm does; five of the bugs below were found there. A slow call burns its gas in a
  precompile that fails, which takes no real time.
- *A run is not atomic.* It is suspended at one in five of its calls for code, so the pool steps between its reads, as it does on real cores.
- *Hosts keep requests open,* with the real host's watchers, which moved to `schedule` for this. With polling, no speculation would be answered.
- *A gateway's messages are never repeated by the network.* A copy that the gateway did not know of could run after a refusal, which TCP rules out.
  Copies come from its own retries instead, and those it is told about.
- *Wrong predictions are a standing fault,* not a plant: `Task.Mispredict` flips a bit in 2% or 20% of runs, in half of the seeds.
- *Answers are recorded at the gateway,* so a refusal counts even if its client never hears it.
- *The pool checks itself.* Progress alone hid every lost wake-up: a periodic probe always came to the rescue, up to 3 s late. One line in
  `Pool.Check`, that a job which waits for its sender must not be free to go, failed 10 of 200 seeds that had all passed.

Seeds still replay: 240 had the same fingerprints in two processes that ran them in different orders, and so with different compiled traces.
That did not last: once a run that is cut short was charged for the gas it had spent, which differs a little between the engines, the test of replays
failed. So simulated gateways now predict on the interpreter. Hosts, repairs and exact answers still use the traces.

### What it found

docs/bugs.md has each. The first 600 seeds failed 16 times. One bug gave a wrong answer: a duplicate was refused with "nonce too low" (P4).
The others were transactions that never ended (slow calls that read the block, in two ways; a clock that went back), collapse under heavy
calls, room that was not counted, chains that went one round trip at a time (in three ways), and lost wake-ups. No receipt, witness or
settlement was ever wrong.

### Runs

Seeds 1 to 10,000, on 16 cores of a busy machine. Every failure was fixed before the next run.

| Commit | Result |
|---|---|
| 7f84a8f | 1 failed: a light call took over a second |
| 637cccf | stopped at seed 6055, a lost wake-up |
| 586a8c2 | all passed, in 4 min 19 s. Recomputation went at most 97 deep |

Some marks of the last:

```
  2782444  entry
   428970  fault: a prediction has a wrong value
   393688  forward is redirected
  2143885  host speculates
    18137  leases merge
    25079  pool adopts an orphan
  1665604  pool forwards a transaction
   654139  pool goes ahead on a guess
   199269  pool loads a page
     2369  pool misses a block
   614277  pool repairs an attempt
   269969  pool retries a void attempt
   175090  pool takes a lease
   945183  pool withdraws a prediction
       10  refusal: a contract that this transaction uses is overloaded
    19641  refusal: the gateway is overloaded
    11015  submission must be exact
      745  transaction needs its last attempt
```

### Where the test was wrong

These were changed in the simulation, and not in the system.

- **Recomputation at most 32 deep.** That held while every witness was fresh. A pool carries values along a chain of any length, and nothing
  in the log ends that chain until it is settled: one seed went 72 deep. The bound is now 32, or the longest chain of dependent entries
  that were unsettled at once if that is more. At first it counted all unsettled entries, which allowed 152 in a seed that went 2 deep.
- **No recomputation without faults.** A cached witness can be older than a move, and the new group has no record of the key's last writer.
  That one case is now allowed, and every recomputed entry is held to it, at any depth.
- **Clients that could not have finished in 20 s.** One slept before replacing each of 80 unfunded transfers; another sent a thousand, each of
  which can only be refused once all before it have run. Now only every 32nd of those may carry value.
- **Hosts slower than real ones.** They asked a paused group again for each input, where a real host remembers that it is suspected; and one that
  stood by took 16 settlements every 200 ms, where a real one takes 1,024.

### Can it fail?

`WEFT_PLANTED=1 go test ./lab/sim` plants these one at a time. The counts are from an earlier commit of the same day.

| Planted | Of seeds 1 to 64, failed | First caught as |
|---|---|---|
| Attempts don't name their block, and voids have no bound: the first design's livelock | 5 | a tenth attempt |
| Only the first of those | 4 | a tenth attempt |
| A host's answer is final, whatever it was told to assume | 44 | hosts disagree, or a false settlement |
| An answer outlives a change of its carried value | not counted; seed 8 | a false witness |
| The sender's previous verdict is not compared | 26 | hosts disagree, or no progress |
| A prediction passes for a witness | 2 | a false witness |
| A host keeps a speculation on other inputs | 29 | hosts disagree |
| A refusal does not look at the nonce | 2 | a refused duplicate |
| An unanswered submission is forgotten | 1 | a refused transaction ran |
| Nothing is shed | 6 | too many wait |
| A repair wakes nobody | 20 | `Pool.Check` |
| A contract's cell is never evicted | 64 | an idle pool holds keys |
| The leader keeps counting what a restarted follower once acknowledged | 2 | a commit without a majority |

Not caught, and so not in that test: taking out only the comparison of values in `check`, because a changed value has already retracted
the question; and taking away only the bound on voids, since a sender's window now keeps nearly all transactions far from it. The
opposite guess was wrong: the comparison does not make up for a missing retraction, because the repair's output then passes for a host's.

**Why the Raft bug was missed.** No client can see it. The follower that forgot has surveyed the leader, so it refuses to vote for any log
without the record; and its first rejection makes the leader forget its progress in another place. The simulation now watches the
messages that reach a leader, and a fault makes a follower lose a record between its acknowledgement and the commit.

## How deep recomputation goes

**The problem.** With the real pool, recomputation under an outage went 141 deep, and later 291. And a planted bug, that hosts ignore anchors, no longer failed any seed.

**The depth is no bug.** Recomputation stops at an entry whose settlement has its inputs. So it covers the entries that the paused group had not finished, and somebody
has to run each of those anyway, since they are saved. The first core had few in flight. The pool pipelines, up to 896 attempts of a sender and 4,096 of a client. A bound of 32
would hold a contended key to 32 transactions a round trip. Depth costs few round trips, because a relay sends up to 512 unsettled sources with the entry that was asked for.

**Anchors had become redundant.** An anchor named the sender's oldest attempt without a verdict in the log. But then all before it have settlements, and recomputation
stops at those. Ignoring anchors cost one more step, and longer walks only through settlements without inputs, which outage seeds hardly have.
Over 800 seeds, 11,663 entries were recomputed in place of 11,348, and the deepest was 291 both times.

Such a settlement still has a verdict, which says all that the previous attempt's would. Hosts now use that, and anchors are deleted.
The transcript `busy_sender` tests it. The check of depth can still fail, though rarely: when recomputation ignores settlements, 2 of 1,000 seeds do, at depths of 78 and 909.

## A seed that was too slow

Of seeds 1,001 to 3,000, at the commit that closed [four attacks](fair-shares.md), seed 2718 made no progress in time. It is slow, not stuck: the bot had about 1,050 of its 1,124 nonces through after 20 s.
It fails in the same way on the pool from before those changes, given the same traffic, and none of its voids is for gas.

A fifth of its predictions are wrong and its hosts lag, so each void costs the bot's chain about 45 ms. Another 5 s go to the client's pauses after refusals for its quota. Some retries are void again,
because they are predicted on later attempts of the chain that are doomed but not yet final. Passing a void down the chain in one step, without repairs, did not cure it, and made 3,644 voids in 200 seeds in place of 3,131.
That was taken out again. Later the gateway came to end the attempts that are chained to a void one without asking their hosts, so that all can be tried again at once.
The seed then passed, but with only 2.5 s to spare. Every change to a core gives a seed another run, so that shows little.

Gifts of leases were reached in only two seeds of 1,024, and in none after their threshold rose. One seed in twelve now has two busy markets, and 400 seeds have about 40 gifts.
