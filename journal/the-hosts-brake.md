# The hosts' brake

## The problem
On 400 groups [the brake ended the rate](where-the-time-goes.md): one slow machine or group turned every gateway to stop-and-go, with the machines half idle.
Each client had [a window](one-kind-of-admission.md) at each group, of run time, which went by whichever replica was asked. [A steadier window](hosts-cpu.md#a-runner-on-a-sick-machine) had been tried, and had not helped.

## Three causes
1. **A window stops.** When the hosts slow down, it stays shut until nearly all that is in flight has been run. Then it is forgotten, and a new one lets the backlog through.
2. **One replica spoke for the group.**
3. **Hosts hid their lag.** This mattered most on real processes, and the scripted network could not show it.
   - A host reported the first entry that *waited for a core*. A chain has only one ready link at a time, so a host that was far behind on a hot pool said that it had begun everything (by reading).
   - A replica that takes its runner's results repeated the runner's word, however far it trailed. In a trace, one said that it had begun everything, and in its next answer that it was 5,588 entries behind.

## What was built
`gateway/brake` replaces the windows at groups. Each shard of a gateway has a `Brake` for each group and kind of entry, and one fair queue behind it.

- **The rate is the speed at which the group has lately run this shard's own entries,** times a correction for the lag. Those speeds add up to the group's, so gateways need not talk. It counts gas, which is the same in each run of a transaction, and run time is not.
- A term that grows with the root of the speed makes the shards' shares equal. A constant one would have to suit both a group that runs 80 entries a second and one that runs 80,000.
- The gateway asks each replica of a busy or lagging group, and takes the middle answer. A quiet group still gets one question, at most every 1.2 s or 2 million gas.
- A host now stops at its oldest *running* light entry, and a replica that trails its runner says so.

The shared window stays for the lane. We did not try it again here: it has no rate, which is the first cause.

## The scripted network
Four gateways send to hosts that run 1,000 entries a second, so 250 in a quarter of a second. The tests are in `txpool/lag_test.go`.

SCRIPTED

## Real processes
REAL

## What failed
- **The rate alone,** with the hosts' old reports, changed nothing on real processes: 0 to 3,935 receipts a second, against 0 to 3,697. The brake hardly came on. Gateways learned of the lag only when witnesses stopped, parked everything, and then let it all go.
  So part of what looks like the brake's stop-and-go is parking's.
- **A target of 100 ms.** Honest replicas that keep up trail by 20 to 100 ms on a full machine. After the fault the brake stayed on, and the backlog drained at about 2,200 a second. With 200 ms it drained at 3,500 to 4,100.
- **Never less than half of the group's speed.** After two stalls under a flood, a lag of a minute would take two to work off. The least rate now falls once the lag passes 2 s.
- **Forgetting whom to hold as soon as the lag was short.** With progress in jumps of 4 s, the flood then passed for a newcomer behind an outage.
- **Holding all that the group has to run.** First transactions whose only tie to it was their sender's account waited behind its load, and the others' worst second had a p99 of 8.3 s. A flow of their own gave 2.0 and 2.2 s, since the rate itself is small at times.
  They are now held only while they are most of the group's backlog.

## What is left
- A sender's later nonces wait behind a held one. Nothing can run them sooner. They keep their rank, so they do not start again at the back.
- A held transaction is run twice at its gateway.
- Shares are equal within a shard. A client that uses more gateways gets more.
- A group that stands still holds nothing back (P5), so [bug 504](bug-504-work-left-to-slow-hosts.md) stays open: its hosts finish nothing at all.
- A replica that waits between two pages of results that are cut short by their size still repeats its runner's word.
- **It has not run on separate machines, nor with more than two gateways on real processes.**
