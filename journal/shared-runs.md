# A group's replicas share its runs

## The problem
The stablecoin's group gets nine in ten of `peak`'s entries, and [one replica ran them all](one-runner.md). On separate machines that runner took 80 µs a transaction, and the brake came on at 60,000 tx/s.
When it fell behind it gave up its role, or the others ran the entries too. So an overload added work.

## The design
Every replica follows the log, and has each entry with its settlement. Package `host/sharing` says who runs what.

- **Shares follow from the log.** A block's entries of the group are cut into slices of 6 million gas, which go to the replicas in turn. So a busy group divides evenly, and one with under 60 million gas a second has one runner and few messages. Nothing is measured or agreed. (Slices have [since tripled](quiet-hosts.md#the-memo-and-larger-slices).)
- **A told outcome only makes a run cheap.** It travels as a forerunner's does. The task takes its usual way to a core, where `Executor.Adopt` unpacks the outcome on the replica's own entry and inputs, and works out the digest. Unless that is the agreed settlement's, the EVM runs.
  So the record, the payer, the keys and their groups are never the teller's, and the rule of two runs needs no new code.
- **A chain pays no round trip.** Each link has its inputs in its settlement, so outcomes are taken in any order.
- **A replica takes over only from one that is slower than itself.** It waits one round for each replica ahead of it. A round lasts 75 ms in a busy group, and until the replica's own runs are made. A replica that has missed is not waited for until it tells of a recent run. Whoever waits for a value waits for no round.
- **Witnesses** come from each zone's own replica, as before, but all three are now equally current.

| Option | Why not |
|---|---|
| The relay gives a replica only its own entries, and a checksum for each of the others | It saves the relays' bytes. But a replica could not say which keys an entry without an outcome may write, so witnesses would wait for the slowest replica. And to take over would need another fetch |
| Shares by whole blocks | A quiet group would send six messages in each cycle, in place of two, and compile each contract three times |
| Replicas ask for outcomes, as they did for results | It needs a cursor, a memory of what was given, and a poll that is open in an idle group |

**The price is the relays' bytes:** they send each entry to three replicas, and not to one.

**Deleted:** the choice of a runner with its probes, yielding and distrust, `Pace`, the outbox's pages, the relay's matching of results, tasks without entries, and a replica's repeating of its runner's progress.

## Results
`lab/hoststage` plays a recorded log to the busiest group's three replicas, as processes, through a real relay. It asks for witnesses of the keys that every other entry writes.

```sh
scripts/record-log.sh peak.log --workload peak --senders 1000000 --contracts 6000 --rate 24000 --duration 25s
go run ./lab/hoststage -cores "8-15 16-23 24-31" -rate 130000 peak.log
```

**A quiet machine** with 32 cores, eight for each replica, a million senders and 442,000 timed entries. "Before" is `612f6442`, on another such machine and a log of 514,000, so the two did not alternate.

| Three runs each | Before, flat out | After, flat out | After, 130,000 offered |
|---|---|---|---|
| Entries a second | 50,700; 54,200; 46,300 | 125,200; 124,600; 90,600 | 118,800; 122,100; 95,900 |
| The busiest replica's µs | 63; 67; 67 | 41; 42; 45 | 43; 40; 43 |
| Its receiving loop's µs; storing loop's | up to 8.4; 11.8 | up to 2.0; 4.3 | up to 2.1; 4.3 |
| The longest lag, ms | 911; 1,638; 1,336 | 211; 215; 1,470 | 421; 338; 1,225 |

**So the aim of 130,000 a second at 40 µs is narrowly missed.** The rates include the last entries' lag, in runs of under 5 s. In the third pair the middle replica once lagged by over a second, which we did not trace.

**A crowded machine,** 20 shared cores, with a log of 100,000 senders of which 142,000 entries are timed, flat out. Three alternating runs of under 2 s, but for one that stalled. "Before" is `612f6442`, so "after" also has the store's spills beside its loop.

| | Before | After |
|---|---|---|
| Entries a second | 81,500; 74,300; 28,100 | 119,200; 92,100; 119,800 |
| The busiest replica's µs | 42; 45; 41 | 27; 31; 29 |
| All three replicas' µs | 87; 92; 118 | 80; 90; 82 |
| Runs of each entry | 1.8; 2.0; 3.0 | 1.04 each time |
| The busiest receiving loop's µs; storing loop's | 3.1 to 4.1; 4.7 to 9.0 | 1.6 to 2.8; 3.6 to 5.5 |

With one replica frozen for 250 ms of every 300, the other two ran 51% and 48% of 80,000 entries a second at 35 µs each, and lagged by at most 243 ms (one run).

**Sharing alone gained a fifth.** On a quiet machine, with a million senders and 514,000 entries, the first version followed 61,400 to 64,700 entries a second, against 46,300 to 54,200. Its busiest replica took 46 to 50 µs, against 63 to 67. Two other limits were next:

| Step; single runs on the crowded machine | Entries a second | The receiving loop's µs |
|---|---|---|
| Shared runs, with each task's claims walked once outside the lock | 91,500 | 3.9 to 5.2 |
| A relay cuts the next page while any cores decode the last | 74,400 | 1.1 to 9.3 |
| A witness looks past at most 16 unfinished writes | 103,200 | 1.5 to 2.4 |

The second step made it worse by itself, since it let a backlog build up. A witness of a hot key then looked past thousands of unfinished writes under the engine's lock, which took a fifth of all CPU. So **a host that lagged got slower,** as it had always done.

On separate machines, the first version's replicas took 37 to 44 µs a transaction, where the runner had taken 80.

**Not done: reusing claims.** A replica still allocates 10 KB for an entry, of which claims were 1.5 and the store's about 4. All allocation is a tenth of its CPU, and collection 7%. So reuse would save about 2%, and the referee, leads' answers and reads all hold entries for a time.

## Wrong guesses
- **A host first ran everything until it had caught up, and told of nothing.** Three that start under an overload never catch up, so each ran all entries for good. The stage showed that on a crowded machine.
- **A host that could get no inputs copied its peers once a second, for ever.** `watchReturns` had no back-off, and a runner's results had hidden that. `TestAHostThatIsSlowToWarmUpStaysWithTheLog` found it.
- **The stage stuck in two runs of six.** Its relay made no second runs, and a host asks only four other hosts, which there did not exist. We showed that an unsettled entry sticks without that and passes with it, but did not reproduce those two runs.
