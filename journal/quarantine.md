# Comparing settlements, and stopping their source

**The problem.** A gateway gave receipts for exact entries from its own run. A settlement held only the verdict and the gas, hosts never saw those of exact
entries, and only a history node compared any, to log a line. A gateway with a wrong EVM or bad memory could have given wrong receipts for ever.
Running nearly every entry outside the hosts makes that the main path. [docs/quarantine.md](../docs/quarantine.md) describes what was built.

## What a settlement commits to

A settlement is made from whatever its node has: its own run, a host's answer without the new code, a host's disk without outputs, or only "void".
One checksum of everything would not serve them all. So there is one of the receipt, which history compares too, and one of the writes: the outputs and
then the code, as far as the node has them. A host accepts either form. `Outcome.Settlement` computes them from the fields, not in the executor, so they cover what the client was really given.
The second checksum, the node's ID and the answering host add 17 bytes to a settlement, or 21 from a host's answer.

## How settlements reach hosts

| Option | Why not |
|---|---|
| List exact entries as `Unsettled` too | A relay answers such a poll 12 ms after the settlement: a wake-up for each transaction on 1,200 nearly idle hosts |
| Hosts send their digests to the leader | Three replicas of two or three groups for each entry, all to the busiest node |
| **A second list, `Uncompared`, that never causes a reply** | Chosen. Settlements come with the next reply that was due anyway |

A relay keeps about a second of a busy log in memory, and an idle host polls once a second, so some would be missed. A host looks those up in the archive, in one call every two seconds at most.
Relays now leave the outputs out of the settlements that they send to hosts, which never read them.

Alternating runs of `steady` at 200 tx/s for 10 s, on 48 nearly idle hosts with `--rtt 2ms`. The figures are sums over the hosts, with the setup. The machine was overloaded by other work, so CPU is rough. Nothing was measured at 400 groups.

| | Calls of `Follow` | Look-ups | MB received | CPU seconds |
|---|---|---|---|---|
| Before | 6,874; 7,040 | | 30.9; 31.7 | 11.8; 12.3 |
| After | 6,892; 6,892 | 0; 0 | 31.9; 31.8 | 12.2; 11.8 |

## Whom to believe

The first plan was that any two hosts stop the node that sent the settlement. One faulty replica could still have stopped every gateway, in three ways.

1. Gateways settle heavy entries from the answers of a group's first host. So an answer names its host, and that one is blamed.
2. A faulty lead gives wrong inputs to other groups' hosts, and two of those then differ from a right settlement. So a host blames nobody for another group's key.
3. A faulty host gives every gateway a wrong input. That can't be told from a gateway's own mistake, so wrong inputs never stop the last gateway.

The leader counts objections by suspect, not by position. A replica that stands by is a third of a second behind, so matching positions would need each host's whole list. Among two objectors one is sound either way.

## Where the quarantine is kept

In the roster, not in the ordering rules. The roster is already replicated, saved by every node, pushed to all, and checked before each call and each reply. So a stopped node
is refused by relays and hosts too, and the rules gained only the stamp of the source. It has a version of its own, because the roster's is also the cluster file's.
The node does not exit, since its supervisor would only start it again.

## What was tried on it

`TestPlantedWrongRun` adds one to the gas in one node. In another run, of `hot-pool` at 800 tx/s, one of two gateways began to flip a bit in every slot that it wrote. Hosts counted 93 differences, that gateway was
stopped, and the other carried on: all 7,991 receipts and the state were right. Twelve runs of chaos compared 460,000 settlements under 215 faults, and none differed.

## What is left

Hosts take a settlement's inputs for other groups' keys. So a wrong output that a later entry uses before its source is stopped can reach the state of other groups. It is detected, but not undone.
To prevent it, each host would have to wait for the writer's group, which is the round trip that settlements exist to save.
