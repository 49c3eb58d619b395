# Freezing version 1

`470fde3b` is released. Its folders, history and backups must open for ever, and its blocks and receipts may never change. The next changes add fields to most stored types, and later ones replace the record, the applier and the archive.

## The problem
Three things are not stored, but derived, so reading old bytes is not enough:
- **Batches** come from Raft's records at each start, and a batch's hash covers its encoding. One more field in `Entry` gives every old batch another hash, and each sequencer stops with a fork.
- **Headers, system transactions and `logIndex`** are made at every read.
- **An outcome's `Digest`** covers its encoding too. Hosts compare digests. A host that was killed runs its last entries again, and would disagree with a replica that ran them on the release.

Most stored types are MessagePack tuples, so one more field also makes the old bytes unreadable.

## Options for the rules
| Option | For | Against |
|---|---|---|
| Branch on `head.Rules` in the live machine, as [versions.md](versions.md) planned | the upgrade needs no stop | Every live type needs two encoders, and the teams' books stay in the live code for ever. The coming redesign would have to carry all of it |
| Convert each folder offline, with a tool | no old code in a node | A second program that can crash halfway. History is never rewritten, and backups lie around, so the old decoders stay anyway |
| Demand a clean stop, with a last snapshot | no old rules at all | A network that crashed, and a survivor's Raft log in a recovery, could not be read |
| **A frozen copy of the machine, converted once** | the live machine has no branch for version 1 | a copy of the rules, and one upgrade with all nodes stopped |

The last was taken. `model/version1` imports nothing live, and a lint keeps it so. `sequencer/derive/derive.go` gives records of version 1 to the frozen machine, and the live machine takes over its state at the first later record.

The frozen machine makes no replies, since nobody waits for an old record. It makes no snapshots either: no new record of version 1 can come, so the old ones are bounded, and the first snapshot after the switch replaces them.
It skips the filters' cursors. They alter no batch, and the release kept the filters themselves in the gateways' memory, so none outlives a stop of all nodes.

A leader reads its machine before it proposes. So a read converts the frozen state too, and the result is thrown away if another old record follows. A test shows that such reads change no batch.

**The switch begins a block.** Without that rule the first new record could fall into the last old block, whose header is already fixed, and one block would have two formulas for `logIndex`. The rule holds for later switches too.

## Options for the bytes
An archive or a store holds both versions for as long as its retention, and a spared entry for longer. So the folder's mark can't choose the decoder.
- By position, against the point of the switch: wrong. The new binary writes old entries in the new form, when it derives them again or spares them.
- By the tuple's length: free, but it breaks once a field is replaced, and not added.
- **A leading byte.** Version 1's values begin with an array's or a map's header, which is at least 0x80, so a smaller byte is a version. It costs one byte for each value and one comparison for each read. By the compiler's escape analysis no read allocates more than before. No time was measured.

A segment has its version in its trailer, and a snapshot in its last byte. A backup's files begin with a zero, which no gob stream does.
Values that are packed by hand (the archive's blocks and verdicts, a store's head and versions, the index's pages) have the same layout in both versions, and so no version. Another layout needs another key.

Conversions name each field, so a new field is zero in old data, and a removed field does not compile. Reflection would be shorter, but would hide both. A test does use reflection, to show that no field is dropped.

## The stored network
`lab/upgrade/release1` has a network of the release that was killed under load, with the release's own answers. They were taken from a copy that the release resumed, so they include the receipts of the attempts that were unsettled.

It took four tries to make:
1. The kill fell just after a snapshot, so hardly a record followed it.
2. A busy counter made **no void at all** in 1,195 batches. I had expected many, but hot keys go to the lane.
3. Many cold counters, each called through two gateways at once, made none either.
4. The voids are now attempts that claim no key, from `lab/mispredict`. So the program that makes the network has to be built in the release's tree.

A test now asserts that the network has what it is for.

## Review
A reviewer made twelve other networks with the release, and opened each with the new binary, on real processes. The release's own answers were the reference: every block, the receipts and logs of
every block that has a transaction, and for a sample of the transactions their traces, calls and old state. That was about 26,000 answers. Some were errors for pruned state. No block, receipt, log, trace or team's total differed.

| Network | How it ended |
|---|---|
| no transaction | stopped |
| `dynamic`, with a relay and a lane | killed while a group was paused |
| `market`, 1 sequencer, a retention of 10 s | killed under load |
| `order-books`, 5 sequencers | killed with one sequencer 28 s behind, and another wiped 0.6 s before |
| `nft-drops` | killed while half of all addresses were moving |
| `factory`, with archive hosts, an added group and a replaced sequencer | stopped |
| odd transactions: failed deployments, 3,000 logs, value sent to `0x…b10c`, code in the genesis | killed |
| `weft up` on three addresses with a shared store, recovered once by the release, 400 days old | stopped |
| `weft dev`, 400 days old | killed |
| the release's scenarios `shuttle`, `disks` and `quotas` | killed amid their faults |

Each then passed `weft verify`. The old times came from a build of the release whose sequencers subtract 400 days. These also gave the same answers:
- Five of the networks, with 30 rounds of kills during the first start and the switch.
- Wiped nodes, and recoveries from the release's backup, with and without survivors.
- After the switch, a folder of version 1 put back, or laid over a node's folder, or with a replica's blob files in it. Each node caught up or rebuilt itself, and none said *unknown version*.
- An upgrade of one node at a time under load, as the release's guide has it. Transactions waited for up to 14 s, and none was lost.

The tests of the stored network pass in a build whose `time.Now` is 800 days ahead, and no file of either zip holds a path of the machine that made it, by a search of their bytes.

One answer does differ. `eth_simulateV1` on top of an old block makes its imagined blocks under rules 2, so their hashes are others than the release gave, and they see the code at `0x…b10c`. No such block was ever stored.

Two messages were wrong, and each now has a test that fails without its fix:
- **Bug 339.** After a long stop only the leader said that the log waits for `weft time confirm`. On the other machines `weft up` and the logs showed a sequencer that was "catching up". The leader's messages now carry its gap, and every sequencer reports it.
- **Bug 345.** A node that was upgraded beside the release was told that "only adjacent releases work together", and the manual said to go back, which its folder no longer allows. Both now say to restart every node on the new binary.

Only read:
- A peek at nonces during the replay converts the whole state. It costs only time, and only until the switch.
- A backup's ledger of an unknown shape is made again. It is derived from history, and a later release's backup is refused earlier, by its mark.
- `compat.Written` is right for a release that knows version 2 as its newest. The first release that adds version 3 must make it depend on the log's rules.
