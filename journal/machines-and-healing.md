# Machines that run what the log assigns, and a healer

## The problem

A reviewer killed one machine of the first release, as an operator would meet it. Each of its nodes needed a `weft node replace`, a new name, a copy of files to another machine and a start there, all with `ca.key`.
At 1,200 hosts a machine has about 80 nodes. There was no drain and no rolling restart, and adding 600 teams left no line in any log.

Nothing here is on a transaction's way, so the aim was the simplest design that can't do harm.

## How a machine gets certificates

| Option | Why not |
|---|---|
| The sequencers have a signing key | Whoever takes one of six machines can be any node, and the operator. It is the root key on the network under another name |
| `weft init` signs spare certificates for each machine | A host's certificate names its group, so that is 400 for each machine, and they run out, since names are never used again |
| One certificate for the machine, and the caller says which node it is | Every use of a caller's name would need the list of nodes, also in the calls that exist because that list may be old |
| **Each machine has an authority of its own, with an X.509 name constraint** | Chosen |

Machine `m5` can sign only names that end in `.m5`, and Go's TLS checks that at both ends. The log gives such names only to nodes on that machine, as in `host-7-3.m5`. So a stolen machine's key passes only for that machine's nodes, whose keys were on it anyway, and is useless once it has none.
My first plan put an `Issuer` field in each node. Putting the machine in the name needed no change to the list of nodes, to labels, or to admission.

Name constraints do not cover our roles, which are in the subject. So the handshake refuses a machine's signature on an operator, a sequencer or a guest: those are believed even where they are on no list.
A node that the operator adds, such as a sequencer, is signed by the root at the operator's desk. Its files travel in the log, encrypted for the machine's key.

**The token.** A token that held the machine's key would work for ever. A certificate request would need the operator's command to be running when the machine joins.
So `weft machine add` puts the machine's key in the log, encrypted for the token. The leader gives it to the first caller, and saves that caller's random claim first, so an interrupted `weft join` can be run again and a thief comes too late. If the thief comes first, the real join fails and says so.

## Where the healer runs

On the machines' agents, any machine could have changed the list of nodes. In a command of the operator's, it would not run by itself. So it runs in the leading sequencer, and its work is for each machine and not for each host:

- Each agent sends each sequencer a heartbeat twice a second. For 136 machines that is 272 small calls a second, and no Raft record.
- While all are heard, the healer does nothing more.
- Otherwise it asks, once a second, only the sets of nodes under repair and eight more. To plan that round took 4 ms with 1,200 hosts, on a busy machine and on a goroutine of its own.

The machines and the repairs are in the log's roster, beside the retired names, and like those they are not sent to the other nodes. One step is one record, however many nodes it adds and removes, since each new list is fetched and saved by every node.

## What it must never do

The list is in [the package's comment](../internal/sequencer/healer/healer.go). These rules came from asking how each would go wrong:

- **A zone returns one machine at a time.** With a plain timer, the first machine back lifts the hold, and the rest have been "dead" for an hour. So a hold resets every count.
- **A paused sequencer has heard nobody.** Time is counted in ticks, not read from a clock.
- **The leader's links may be the fault.** Every sequencer counts for itself. Most must call a machine dead, and none may hear it. That also keeps the count through a change of leader.
- **The agent may be dead and the nodes alive.** A node that answers is not replaced.
- **A group without a copy** gets no new host, which would have nothing to copy. Such groups have the fewest copies and so come first; retries therefore get only half of a round's places.
- **A new node may never start,** as when its port is taken. After two minutes it is removed, and its machine passed over for half an hour.
- **A removed gateway stops answering at once.** So in a drain its machine first stops it with SIGTERM.

I found two more only by rereading, after the model had passed. A gateway stayed stopped if its replacement died at that moment, which a network with two gateways hides. And four copies that never end, as on full disks, would have blocked all healing: after half an hour they no longer count against the pace.

Each removal also passes the leader's older check for `weft node remove`, which asks the other replicas again. [A replaced node's folder](full-disks.md#deleting-folders) is deleted later.

## Tests

The step function runs against a model that knows what is really so. After every tick of a healing and of a drain it meets each of 13 deaths: the leader, before or after saving, and five machines, briefly or for good. Forty seeds mix faults with orders.
The scenarios `heal` and `drain` of `lab/promises` do the same to real processes under load, on nine machines.
The third seed of `heal` found a race. In a rehearsal a machine runs from the operator's copy of its folder, so both wrote a new node's key and certificate at once, and left one of each. Now they lock the folder, and the operator leaves a valid pair alone.

One test was changed. `TestEachMachineGetsOnlyItsOwnKeys` now expects the machine's own key beside its nodes', and a unit that runs `weft up` in place of a unit for each node. `TestNextPort` moved to the planner with its code.

## Measured

One run, on three cores of a busy machine: nine loopback machines, three groups, `hot-pool` at 600 tx/s, and a delay of 5 s. Of 66,117 transactions none failed or mismatched. The state was tiny, so this says nothing of the pace with gigabytes to copy.

| | Took | p99 in the worst second |
|---|---|---|
| Nothing happens (the last 35 s) | | 35 ms |
| A machine with a relay, a host and a history node is destroyed, until the relay and the host are replaced | 11 s | 68 ms |
| `weft balance --by load` moves a busy contract | 6 s | 87 ms |
| `weft restart` | 24 s | 393 ms once, at the first machine, which had a sequencer and a gateway; otherwise 80 ms |

By hand I also took a network that the first release had laid out and run. It went on under the new binary with that release's procedure for replacing a node. Its machines then joined one by one, and it was healed, split, backed up and recovered. The systemd unit has not been run under systemd.

## Machines for a busy group
The planner counted hosts, so the stablecoin's shared their machines with 99 others, and [ended the rate](where-the-time-goes.md). Now `weft balance --by load` puts each group of 1,000 entries a second or more in the log, with its rate.
Its hosts count as one more for each 250. By CPU that would be about 600, but a busy host needs idle cores too. Both numbers are reasoned from one run's profiles.

- **The rates are in the log,** since otherwise the healer would take a busy host's machine for an empty one, and fill it first.
- **The neighbours leave, and the busy host stays,** as it is the expensive one to copy under load. It is shifted only away from another busy one.
- **Nothing measures by itself.** A repair of a busy host goes to the least loaded machine, whose hosts leave only at the next balance.

Tests of the planner and the healer cover this. The scenario `upkeep` balances by load, but below that rate, so no real network has yet been balanced for a busy group.

## A node that fails on a living machine
A broken disk left its machine's heartbeat alone, so nothing was healed. The leader could ask all 1,200 hosts now and then, but would need a connection to each. Instead each machine asks its own nodes' `/readyz` every 5 s, and names the unready ones in its heartbeat. While all are ready the healer stays idle.

After the healing delay, and 30 s at least, such a node is replaced like a dead machine's. No list of disk errors is needed: a crash loop, a hang and a store that can't be saved all look the same. A wrong guess costs only a copy, since the old node stays until the new one is ready, and wins if it is ready first. These are left alone:

- a node whose whole set is unready, since the cause is then elsewhere, unless it is a host with a full disk;
- all, if they are on over three machines and over a third of them;
- one that is copying, asks a question, has forked or is in quarantine, and one that the operator has killed or paused.

The count is only in the leader's memory, so a new leader begins it again. The scenario `broken-disk` covers this on real processes.

**History nodes are still not healed.** A new one needs `checkpoints.secret`, which signs the proofs that bridges trust. To heal it, that secret would have to lie on every machine that may take the role, or with the sequencers. With a store of its own, the old node may also go only after another has read its whole copy, which takes hours. Pruning bears one dead node of three.

**A restart without a dead node.** `--skip` is the operator's word, since a restart that passed over dead nodes by itself could take a quorum away. The plan counts the skipped nodes as absent when it warns that clients will notice.

**Prometheus's targets** come from a command of the operator's, and not from the sequencers, because only that folder can derive the nodes' tokens.

## What it costs, and what it does not do

- `weft up` is now one systemd unit, so nodes log to files, and die if it is killed.
- With one machine in each zone, a dead machine is a whole zone, and waits for the operator.
- The pace counts copies, not bytes: four at once, and two on a machine.
- The audit line is in the log of whichever sequencer led. All operators share one certificate, so "who" is its serial number and an address.

## Review

A reviewer first ran a network from the manual alone, before reading the code: ten loopback machines, an imported dump of 50,000 accounts, and 120 tx/s. A machine joined, two were destroyed and healed, two were drained (one with a gateway, one with the first sequencer), and all were restarted.
The load began after the first death. None of 23,988 transactions failed or mismatched. From the second machine's death to the end of the restart, p99 was above 100 ms in one second, when it was 193 ms during the restart. Later, while a second load filled a group on the same three cores, it was 4 s.

A second network had each machine's own copy of `/etc/weft`. Two machines hung, and one woke in mid-heal. Two operators drained two sequencers at once. A sequencer came back on an old disk during a healing, and then all did, which stopped the log as it must.
A third was laid out and run by the first release, with a process for each node as its units have it, and one of its machines was then listed. `systemd-analyze verify` finds only that the binary is not installed; the unit has still not run under systemd.

No run lost anything, or gave a wrong answer. The faults below were found by reading, and each has a test.

| Fault | Mend |
|---|---|
| A copy of the operator's folder that was older than a machine made a second key for it. The machine could not open what that copy sealed, so draining a sequencer onto it would wait for ever | A machine's key follows from the authority's key and the machine's name |
| An agent took its first orders from any sequencer. After a power cut, a sequencer that replayed its log would show a past restart as new, and machines would restart together | First orders come only from the leader. A count on the machine's disk would have made it skip the restarts of a recovered log |
| Two drains could choose one name for their new sequencers, add that node once, and each remove a sequencer | The log lets a node replace only one other, and the planner passes over names that have a grant |
| The leader checks each removal for up to a second, and gives a decision ten. Nine copies that ended together beside hung replicas would have stopped healing for good | At most four removals in a decision |
| A machine that saw a history node before its grant signed for it, and so never got the secret of checkpoints | No machine signs for a history node |
| `weft node add` put a node on a spare machine in no zone | It takes the machine's zone |

These failed the operator, and are mended:

- An interrupted command said that no sequencer leads.
- Adding a listed machine again changed its roles without a word. A drain then put two of three sequencers in one zone, also without a word. Both now say so. `weft status` still warns only of *hosts* that share a zone.
- A removed machine said only "Ready", and `weft restore` failed on a machine without nodes.
- The manual let settings and TLS certificates go only to the machines that needed them, although healing may put a gateway on any.

`TestEachMachineGetsOnlyItsOwnKeys` had become looser: the further key might have been `ca.key`, and nothing checked `weft.target`. It now checks both, and its old form is kept for machines that are not listed.
