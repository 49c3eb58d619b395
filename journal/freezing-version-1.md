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

The last was taken. `model/version1` imports nothing live, and a lint keeps it so. `sequencer/derive.go` gives records of version 1 to the frozen machine, and the live machine takes over its state at the first later record.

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
