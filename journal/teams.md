# Teams and quotas

**The problem.** Gas is free. Accounts with no funds put 500 MB on each replica in 20 s, while status said that all was
well. API keys were in the cluster file, were read once, and limited only calls.

## Where a quota is enforced

| Option | Why not |
|---|---|
| In the sequencer's rules, which would be exact | Every attempt would carry its team, and quotas would be among the log's rules, with a version. The sequencer executes nothing, so it learns gas only from settlements. And a flood would cost the leader before it was refused |
| At each gateway, with 1/n of the quota | A team that uses one gateway would get 1/n. A restart would forget the state that it has added |
| At each gateway, with the accounts in the log | Chosen |

Neither of the first two was built. Gateways report their charges twice a second and read back what has changed. No
transaction waits for that, and the batches do not depend on it.

- **The leaky bucket for gas is in the replicated state.** On paper each gateway first had its own, fed by the others'
  totals. But a gateway that had been cut off would take a minute's use for one burst, and refuse a team that had kept to its rate.
- **The prediction is charged at once, and corrected afterwards.** With a charge only at the end, a burst is all admitted
  before any of it is counted, and a gateway holds 120,000 transactions. A reservation would leak if the outcome never came; an estimate just stands.
- **Any transaction may go while the bucket has some room,** and the excess is a debt. Otherwise one larger than the burst could never run.
- **State is net.** An order book that fills and clears slots for years adds nothing. The total never goes below zero.
- **A prediction can be misled,** and a saved transaction must run. So a team well past its quota of state may send nothing.
  The right to deploy has no such backstop: it keeps honest teams tidy, and the quota of state is what protects the disks.

| Measured | |
|---|---|
| Real meters and accounts on a simulated clock, 120 s, 20 times the quota offered | 1.013 of the quota through one gateway, 1.037 through ten |
| The same, 90% of the quota offered through ten | none refused |
| 23 processes on a busy machine, TLS, two gateways, a quota of 20M gas a second, five times that offered | 20.1M a second, and 19.7M over a stretch in which the leader was killed. Another team's 300 tx/s had p99 30 ms and no failure |
| The leader's work for one gateway's exchange, with 9,000 teams all active | 1.1 ms and a reply of 250 KB |

The run with TLS had the gateway's first pipeline, which checked a quota before the prediction and charged only afterwards. With the
second, two teams ran `hot-pool` through two gateways, and the leader was killed. The one with a quota of 20M got 19.0M and 19.2M a second.
The other had p99 30 ms, and was charged for exactly its 20,161 transactions. The first was charged for 25,263 and ran 25,262, probably
because a submission that goes unanswered is taken to be the one that got the position.

**Two wrong guesses.** The charge for state was first worked out from an outcome's changes. The tests passed, because they sent
one transaction at a time, and the gateway computes those outcomes itself. Under load a team added 100 MB and was charged
34: hosts leave the changes out of a receipt. Now the outcome carries the sum, and a test makes the hosts answer.
And a transaction that was sent to two gateways at once was charged by both. Now only the submission that got the position pays.

## The largest contracts

A count for each contract would be one more record to write with every change, and to keep right through moves and
rebuilds. But a host's keys are sorted by address, and Pebble can estimate a range from its tables' indexes. So the host
halves the address space, and drops each part that is under 1/256 of the whole. That keeps nothing and runs only while
somebody looks. It misses code, which is stored by its hash: a factory of many contracts shows only under its team.

## Disks

The first version measured against the file system's size, and called a disk 81% full that `df` had at 47%, because much of it was reserved.
It also named all 23 nodes on one disk. Now it counts as `df` does, and speaks once for each machine. `weft dev` sets no
threshold, so that a full laptop does not make a network unhealthy.

## The release

Static binaries with cgo, cross-compiled with Debian's gcc. Without cgo they would be easier to build, but go-ethereum
would check signatures in pure Go, and a gateway checks one for each transaction.
