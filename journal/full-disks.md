# Full disks

## The problem
A group's hosts hold the same bytes, so on equal disks they fill together. A reviewer gave three hosts 24 MiB each, and joined empty machines. The group went down, and a move, a balance, a drain and a new host all failed. There were four causes:

1. Nothing refused writes.
2. A snapshot began with a sync, and Pebble repeats a failed flush for ever.
3. The healer copied only from a host that was ready.
4. The planner counted nodes, and nobody deleted a replaced host's folder. So a move freed nothing, and might fill another disk.

## Refusing
**Who decides.** A host within its reserve asks its replicas. If half of those that answer lack room, it tells every sequencer once a second, and that lapses after four. The leader adds the list to the accounts that gateways read twice a second anyway. With room, the cost is one `statfs` a second in each host, and one atomic load for each transaction.

| Option | Why not |
|---|---|
| A record in the log, and a rule of the sequencers | They execute nothing, so they can't tell what a transaction adds. The refusal has to come from a run, and so from a gateway |
| A bit in each witness | Cached witnesses would hide it, and it is on the main job's path |
| The machines' heartbeats | A host's folder may be on a disk of its own, and a network may have no listed machines |
| Any one host's word | One machine with a runaway log file would stop growth in all its groups, which today carry on with two replicas |

**What is refused.** A run whose growth in the full group is positive, as quotas count it. It takes the quota's way: a dry run confirms it, and `refuse` first asks the log for a duplicate. The first version also counted a new sender's nonce. That made a full group stop calls that a dead group lets through (P5), so it is left out.
A lane's run, or a saved transaction's, can add more than the gateway's did. So a client who means to can still fill the reserve, within its quota. That is one reason for the next section.

**How large.** A fixed tenth would refuse transactions on a laptop with 40 GB free. So the reserve is 1 GiB and half the store, and at most a tenth. These numbers are judgement: no large disk was filled.

## Copying from a store that can't write
A host that lacks room makes its snapshot without a sync. That is what a loss of power would leave, and the new host takes the rest from its results, the log or history. Three things had to follow:

- The host does not prune past what is durable, or no results would continue its snapshot.
- A new host whose snapshot had no results asked for another, for ever. It now applies results after any fresh copy.
- A snapshot still writes a catalog. So tables stop at a *floor* of 1/32 of the disk, at most 256 MiB. For what other programs take, there is a *ballast* of 256 KiB and two catalogs.

A ballast alone, as CockroachDB has, fails here: Pebble's waiting flush takes the room within 200 ms. A snapshot in memory, of open files, needs no room at all, but also needs an open store, and opening writes a catalog.

The first ballast was deleted for good. With disks filled to the last byte and all hosts restarted, two hosts then used that room to begin copying the third's snapshot, and their own snapshots failed. Now a host that lacks room begins no copy that can't fit, and the ballast is taken back after each use.
A stuck host also logs to the same disk, which [once took the floor in hours](bug-577-a-full-host-filled-its-disk-with-errors.md). The ballast is for that too.

## Planning by bytes
Heartbeats carry each machine's free bytes, and a host's health has its store's size. A host goes only where it leaves its reserve free. Room that other hosts are about to leave does not count, since they go last. Zones come first, then disks that stay under 80%, then the count of hosts. A host within its reserve leaves even at the cost of its zone.
A split takes large contracts and ranges by their estimated bytes. A contract of over five eighths of the group stays, and the rest goes. A group under 16 MiB is still halved by addresses, since its size is mostly not yet on disk.

## Deleting folders
The healer records each node that it removes. The leader names a folder to its machine only while every node of that set has said within five seconds that it is ready, and the verdict is not in the log. A verdict in the log would let a machine that returns after a month delete what has become the last copy. An operator may have given the folder to another node, so it stays if it is locked, or if [another node's path leads to it](bug-579-a-folder-that-was-given-away.md).

## Results
Real processes on four shared cores, with three hosts on tmpfs and a retention of 20 s. One run each.

| Case | Before | Now |
|---|---|---|
| 24 MiB disks, 40 MB offered, stuck for 54 s | no command helped | `weft balance` ends in 8 s, all folders are deleted, `weft verify` finds no mismatch |
| 200 MiB disks, filled to the last byte by another file, all hosts killed and started | not tried | the same, in 8 s |

A group of 26 MiB in four contracts was split into parts of 15.6 and about 10 MiB. By addresses nothing would have moved, since all four were in the lower half.

On 24 MiB the load outran the reserve of 2.4 MiB, so the group did go down. The scenario `full-disks` covers the refusals, and found that nodes built for the laboratory did not exit on a full disk as `weft run` does.

## Not done
- A split does not count code, which no move frees. A group that is full of code can only go to larger disks.
- Only tmpfs and the laboratory's disk were tried. A file system that can't reserve room has no ballast.
- Dropping a moved range writes history first. On a small disk that can take a full group to its floor.
- A balance moves ranges to the lightest groups that are not full, without asking how much room those have.
- A backup's upload still begins with a sync, so it waits at the floor.
