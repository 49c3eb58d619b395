# Splitting, removing and balancing groups

## The problem

A reviewer of the first release could not manage capacity. A move takes a range from *all* groups and gives it to one, so a full group could not be halved. An emptied group could not be removed, status showed no group's size, and nothing evened anything out.

## Splitting: a range that names a share

A group's addresses are scattered over the whole space by their hashes. We call the addresses with one hash a *share*.

| Option | Why not |
|---|---|
| Move the group's contracts one by one | Every node keeps every placement, and new addresses would still arrive by their hashes |
| A move "of whatever group 3 hosts" | Whether an address is in the move would depend on the placement at a position. Mirroring, scans, ledgers and `weft verify` would all need that |
| Hash over more groups | Every group's state moves |
| **A range may name a share** | Chosen |

The range is still a fixed set of addresses, so the steps of a move did not change. The mover only skips the keys of other shares, where it used to stop at the first key outside the range. The simulation makes such moves too.

With one list of spans, 400 splits at the middle address would put 400 tenures in the way of each lookup. So a share that has been moved has a list of its own. On a busy machine a lookup took 53 ns with no move, and 130 ns with all 400 groups split. A network that splits nothing pays one test of a length.

A placement without a share is *pinned*: only `weft move` makes those. The log refuses a share's move that would take a pinned address, so no plan can undo the operator's choice, however old the plan is.

## Removing

An empty group is still needed: its hosts serve old state and events for the retention, and history may not have sealed its entries. So the leader notes where the log was when the group became empty, and removes the hosts only once its relay has pruned that block.
From then on the group is like one whose hosts have pruned everything, which every reader already handles. No move to the group may begin once its removal is in the log.

Reading the callers turned up what a gap in the numbers would have broken:

- `eth_getLogs` without an address asked "all groups". Hosts prune independently, so the others could have answered for an old range, and the removed group's events would have been missing **without an error**. Gateways now also ask the placement which groups hosted anything in the range, and a removed group answers "pruned", which sends the reader to history.
- Relays keep all entries of a group that they have not heard. They would have kept a removed group's for ever.
- A recovery gives hosts to any group that has entries and no hosts. It now leaves out a removed group, unless the backup ends before that group was empty.
- An archive host has old state that no other group can serve, so its group is not removed.

The cluster file lists the removed groups, so that a file which has merely lost a group's hosts is still refused.

## Commands that can be killed

A second `weft group split 3` must not halve the group again. So each command first saves its plan in the log, and takes up that plan if it is run again. A step moves only what the giving group still has of the planned range, so to repeat it does nothing.
The command drives the plan, one move at a time. Letting the leader drive it would have been a second healer, for work that a person has just asked for.

## Balance

Hosts are shifted by the planner that laid them out, and the [healer](machines-and-healing.md) makes the copies at its own pace. Replicas that share a machine go first, then those that share a zone, then hosts of the fullest machine.

A group more than a quarter above the mean gives to the lightest groups. Hosts name their five largest contracts, and relays the hottest keys. Those move whole, if they fit. The rest is taken to be spread evenly by the hash, so a part of the range is that part of the weight.
In a test with 20,000 addresses and three heavy contracts, one plan took two full and three empty groups to within a quarter of the mean, and a second plan was empty.

## Limits

- Sizes are Pebble's estimates. They leave out code and the newest writes, and count dropped keys until a compaction. So a balance right after another can overshoot.
- Load is five seconds' worth.
- A contract that is "moved" to the group that it is in gets no placement, and so is not pinned.
- Balance runs only when asked.

## Review

Under load, on an imported network, a group was split, and another removed by a command that was killed and run again. Unfiltered `eth_getLogs` matched the blocks' receipts across the removal. It did again after a recovery from snapshots that were older than both changes.
On another network two operators removed the highest group at once, and then split a group at once, while 20 subscriptions were checked. Nothing failed.

A balance by bytes gave half of a group of 53 MiB to an empty group, and was interrupted and taken up. Status then showed 47 and 30 MiB, and a second plan was empty. A group with 40 MB of code showed 2 MiB, which the manual now explains.

Mended: `weft balance` moved a host of a group that was being removed, and only then refused to go on. It also said that no move would help an empty group, and not that it makes no move below 16 MiB.

The simulation had become looser. The moves that named a share took the place of half the others, and the log refuses such a move once its addresses are pinned. Now all the old moves are made, and a few moves of shares come early. Over 64 seeds:

| | Switches without a share | With a share | Cancelled |
|---|---|---|---|
| Before shares | 184 | 0 | 36 |
| Every second move names a share | 106 | 60 | 27 |
| Now | 164 | 65 | 44 |
