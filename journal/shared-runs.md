# A group's replicas share its runs

## The problem
The stablecoin's group gets nine in ten of `peak`'s entries, and [one replica ran them all](one-runner.md). On separate machines that runner took 80 µs a transaction, and the brake came on at 60,000 tx/s.
When it fell behind it gave up its role, or the others ran the entries too. So an overload added work.

## The design
Every replica follows the log, and has each entry with its settlement. Package `host/sharing` says who runs what.

- **Shares follow from the log.** A block's entries of the group are cut into slices of 6 million gas, which go to the replicas in turn. So a busy group divides evenly, and one with under 60 million gas a second has one runner and few messages. Nothing is measured or agreed.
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
scripts/record-log.sh peak.log --workload peak --senders 1000000 --contracts 6000 --rate 25000 --duration 30s
go run ./lab/hoststage -cores "8-15 16-23 24-31" -rate 130000 peak.log
```

## Wrong guesses
- **A host first ran everything until it had caught up, and told of nothing.** Three that start under an overload never catch up, so each ran all entries for good. The stage showed that on a crowded machine.
- **A host that could get no inputs copied its peers once a second, for ever.** `watchReturns` had no back-off, and a runner's results had hidden that. `TestAHostThatIsSlowToWarmUpStaysWithTheLog` found it.
