# Receipts that can be proved

## The problem

A header is fixed when its block begins ([blocks](blocks.md)), so its roots are zero and its hash covers no transaction. A team that tried Weft as an exchange ranked this first among its reasons to say no:
nothing could be shown to a bridge or an auditor.

The plan was that history's writer computes each block's standard roots, chains them, and signs the chain every second. `hot-pool` may lose 3%. A transaction is headed for 550 µs in all,
which leaves about 12 µs for roots, blooms and an index of addresses together.

## The floor

A Uniswap V2 swap has 370 signed bytes, and a receipt of 962 bytes with four logs. Keccak takes 136 bytes for each permutation, and a branch of the trie has 532 bytes for 15 new leaves.
One permutation took 0.54 to 0.63 µs. All times on this page are from a busy machine, and are the range of three runs.

| For one swap, in a block of 10,000 | Permutations | Floor, µs | go-ethereum, µs |
|---|---|---|---|
| The transactions' root | 3.3 | 1.8 | 2.4 to 2.6 |
| The receipts' root | 8.3 | 4.6 | 8.2 to 10.1 |
| The bloom: 4 addresses and 10 topics | 14 | 7.7 | 8.7 to 9.6 |
| All | 25.6 | 14.1 | 19 to 22 |
| All, if a cache leaves one hash for the bloom | 12.6 | 6.9 | about 13 (estimated) |

So the library misses the budget by 7 to 10 µs, and by about 1 with a cache. A trie written by hand might just fit. It would then use nearly the whole budget, and two cores at 160,000 tx/s.

## Options

| | Each transaction pays | A block's first proof | The release's blocks | One signature vouches for |
|---|---|---|---|---|
| A. The writer computes standard roots, and chains them | 14.6 to 19.2 µs | reads the block again | need a pass over all history first | all the past |
| B. The same with a binary tree of SHA-256, without blooms | about 2 µs | reads the block again | the same | all the past |
| **C. Standard roots from the sealed segment, when somebody asks** | **nothing** | reads the block | work at once | one block |

[A patch](patches/roots-in-the-writer.patch) for `6c2466ad` has the writer's part of A and B, and stores and signs nothing. In three alternating runs of `BenchmarkSealSwaps`, where a fifth of the records have no logs,
a swap took 9.9, 6.5 and 6.3 µs with C; 29.1, 21.1 and 21.4 with A; and 8.6, 8.1 and 8.8 with B. So A misses the budget by 3 to 7 µs there, and B would fit.

The third column decided against B: stored roots do not make a proof any cheaper, because a path needs the trie's inner nodes. To store those too would add 70 bytes to each transaction's 375.
So A and B need all of C's code, and what they add is only the chain. The chain also has troubles of its own. It can't cross a gap or dropped history, so two nodes with different gaps would sign different
chains for one log. And B's proofs fit no existing verifier, where C's are checked by OpenZeppelin's `TrieProof` and go-ethereum's `trie.VerifyProof`.

**What C gives up.** Checkpoints are linked only by their blocks' hashes, which cover no transaction. An auditor holds the operator's word for the blocks that it has asked about, and not for all earlier blocks.
An auditor who wants every checkpoint costs history 33 µs a swap, and one client's share of one core keeps up with about 30,000 tx/s. If that is ever needed at full load, B can be added to the signed message.

### The chain, weighed again

The figures above are of swaps alone, and overstate A. On 20,000 sealed records of `peak`, in blocks of 10,000, both standard roots with their blooms took 9.1, 8.4 and 8.9 µs a record.
That is within the budget of 12 µs, so cost alone does not rule A out. It is still a sixth more work for history, or 0.9 cores at 100,000 tx/s, on every network, whether or not anybody asks for a proof. C stays, for these reasons too:

- Today a block has exactly one checkpoint, whoever signs it and whenever. So two different checkpoints with one number prove that the key has signed two histories. A chain must begin anew after a gap, and after the first release's blocks, and honest nodes can have different gaps.
- A chain mends neither bug below. A signer that has forgotten its vow has forgotten the chain's end too.
- A signed block must be in a store. So to sign every second is to seal every second: 86,400 segments a day on every network, which is three times bug 368 at its worst.

## Times

`go test ./internal/history/checkpoint -bench Prove`, with a store in memory:

| Swaps in the block | The first proof, with empty caches | Each later proof |
|---|---|---|
| 1 | 0.55 to 0.63 ms | 0.10 to 0.12 ms |
| 200 | 7.3 to 9.1 ms | 0.11 ms |
| 10,000 | 326 to 336 ms | 0.15 to 0.18 ms |
| 16,000 | 528 to 549 ms | 0.11 to 0.17 ms |

A node keeps the inner nodes of the last million transactions that were asked about, and makes a leaf again from its record. A quarter of its cores at most build tries. The client that causes a build is charged its time.
The example's vault pays a withdrawal for 217,000 to 242,000 gas.

A segment is sealed once a minute on a quiet network, which is too long to wait for a proof. So a question about a newer block has the writer seal early, as a backup does.
To sign from the writer's draft would have saved those small segments, but it would vouch for blocks that no store has. Early seals are limited to one in 3 s, after a burst of 30.

## One key, one history

Two things give a block's number other contents.

**A recovery** begins a log with a new name. The key is derived from the secret and that name, so the new log has another signer even if the operator copies the old secret.
The first idea was to put the name in the signed message. But then every verifier must remember to check it, whereas nobody forgets to check the signer.

**A fork, or a log that has gone back,** keeps the name, and history may have sealed the wrong side: the manual has the operator move those segments away. So a node first *vows* the key to its last block's last batch, whose hash covers
all of the log before it. It writes the vow to over half of the stores, reads back all their vows, and signs only if its own history has every one. Two majorities share a store, so of two nodes on different sides at least one refuses.
That takes one round for each new segment that is asked about, and none for older blocks. Nodes copy one another's vows, so those outlast the replacement of disks.

| Rejected | Because |
|---|---|
| A note on the signing node's disk | Another node, or the same node with a new disk, would sign the other side |
| A key for each node | Each replaced node would change every bridge |
| Vows in the log | The log is what forks |
| Signing only what the relays have pruned | A withdrawal would wait for the retention, and a log can go back further |

A store that has lost its vows was [bug 367](#bug-367-a-quorum-that-has-lost-its-vows). If two sides vow at the same moment, neither may sign until the key is replaced.
The hashes in vows catch accidents, and no node that lies.

## A wrong guess

The first tree took every leaf to have 32 bytes or more, and panicked otherwise. A transaction with a made-up signature can have 12 bytes, and its leaf is then embedded in its parent.
`TestPathsAreThoseOfGoEthereumsTrie` now has such leaves.

## Review

- An operator's folder that had lost `checkpoints.secret` silently got another, so the next history node would have had another signer. The folder now notes that it has had a secret, and commands that make certificates refuse until the secret is back or the note is deleted.
- On anvil, the Solidity verifier also refuses another index, a path that is cut short, and a true receipt with another transaction's path, which would have been paid twice.

### Bug 367: a quorum that has lost its vows

It takes less than was said above. Of three stores, two have a vow. One of those loses its disk while the other is out of reach, and the third has another side of a fork. Then the key signs both sides.

The root is that any store's answer counted, although a store can't know what it has forgotten. There were three ways in: an empty disk, an old copy of a disk, and nodes that only one side had added,
since the list of nodes comes from the log and forks with it. Majorities of three nodes and of five need not share a node.

| Option | An empty disk | An old copy | Added nodes | With one node of three down |
|---|---|---|---|---|
| A mark in the store, written once it has copied the others' vows | safe, given a way to tell a new network | **unsafe:** the copy has the mark | unsafe | signs |
| Every vow asks all nodes | safe | safe | safe | **never signs** |
| A node counts once it has copied from most nodes that count, or from all | safe, if a restart during a vow is noticed too | likewise | needs joint majorities | signs until another restarts |
| **A node counts once it has copied from all, since it started** | safe | safe | safe | signs until another restarts |

The last rule is `checkpoint.Keeper`. It needs no mark, and a new network is no special case. The third rule differs from it only with five nodes or more.

- A node that counts has every vow in memory too. So a store that is emptied under a running node loses nothing, and the node writes the vows again.
- Each answer has the node's list of history nodes. Only answers with the asker's list count, and a node whose list changes stops counting until it has heard from all on the new list.
- A signer gives its vow to its own store first. So a node that takes the vow, loses it and copies again finds it at the signer, even if the vow is still on its way to the rest.

Why that suffices: two quorums of one list share a node. Either that node's process took the first vow and remembers it, or it started later and has copied from every store, of which one has the vow.

**What it costs.** While one node of three is down, a restart of a second node, or a change of the list, stops proofs until the first is back or removed. The error names that node. From the outside that state is exactly the bug's, so no rule could sign in it.
Healing never removes a history node. Transactions pay nothing, and each node lists its small directory of vows twice more every 2 s.

**What no system escapes.** Suppose that every store which had a vow has lost it, or has been removed by the operator, and that no process remembers it. The remaining nodes then have, bit for bit, what they would have if nobody had ever asked for that proof.
In that second world they must sign, or no network could sign its first checkpoint. So they sign in the first world too. A chain of checkpoints does not help, since a signer that has forgotten the chain's end begins a second branch at the last link that it has.
Only the bridge still remembers. A shared store is a single store, so there one loss suffices, unless a node within reach has been running since the vow.
`TestOneMemoryOfAVowIsEnough` asserts what is kept, and `TestOnlyOneSideIsSignedWhileAnyStoreHasAVow` draws restarts, lost disks and partitions for three to five nodes.

**A replaced test.** `TestSigningTakesMostStoresAndVowsOutlastADisk` ended by demanding a signature from one old store and one empty store while the third was down, which is the bug. It now demands a refusal there, and a signature once the third is back.

### Bug 368: small segments on demand

Any client can have the writer seal every 3 s, which is 28,800 segments a day where a quiet network has 1,440. No answer is wrong. A lower limit would only move the harm to honest clients' proofs.
To answer from the writer's draft would do for addresses' lists, but not for proofs: if every sequencer and relay then lost its disk, a recovery would undo a withdrawal that a bridge had paid.
So the mend is to merge small segments. That deletes sealed objects under backups and copies, and was not built.
