# A chain moves in

## The problem

The only way to begin with state was to list it in the cluster file, which every process reads whole. A million slots made a file of 140 MB, each of 11 nodes peaked at 0.8 to 1.4 GiB, and the start took 47 s.
Nor could a network begin at another block than 1.

## What we chose

`weft init --import` sorts the state on the disk, and writes one of Pebble's sorted tables for each group, and a *shared* table with the nonces and all code. A manifest has their hashes, and the cluster file has the manifest's.

**Only hosts copy the import into a database. Every other reader lays its own data over the file.** A sequencer's table asks the shared part for a sender that it has never set. So does a relay. A backup's ledger and the oracle of `weft verify` hold only what the log has changed.
So no snapshot, archive or ledger has a new format or grows with the import, and a recovery needs only the file beside them.

| Option | Why not | Built? |
|---|---|---|
| Send the state through the log, as a move does | All of it would pass through Raft, every relay and history, and the network would run for a while with half a state | No |
| Have `init` build each node's database | An empty disk must be able to begin again, so the pristine copy is needed anyway. And a database has no hash | No |
| Put every nonce into the sequencers' table and the ledger | The ledger is one map in memory, and so is the table until its first snapshot | No |
| Sort with a temporary Pebble database | Its compactions rewrite random keys several times. Sorted runs and one merge write them once | No |

The cost is one read of the shared part for each sender that a sequencer has neither set nor cached: 6.5 µs, with the file in the system's cache and five times as large as the part's own (`BenchmarkFirstNonce`). A record's reads are made side by side.
The part has no Bloom filter, since that would grow with the accounts. So in an imported network, 100,000 new senders a second would take 0.65 of a core on each sequencer. A network without an import pays one test for nil, on a miss of the cache.

## go-ethereum drops what it can't name

A trie has the hashes of addresses and slots. If `geth dump` lacks a slot's preimage, it leaves the slot out, and logs nothing. By default it leaves out such an account too. The file that results is well formed.
So refusing lines without an address is not enough. The importer computes each storage root and the state root again. That also catches a file that was cut at the end of a line, and `--nostorage`.

Roots need the slots in the order of their hashes, and hosts need the order of the slots. Besides, a line has its address *after* its storage. So each account's slots go through one sorter, and then all records through another.
The JSON decoder's check for repeated names keeps every name in memory, so it is off, and the sorters find repeats.

## Measured

`scripts/import.sh`, one run of each size, on two cores of a busy machine. Tests shared those cores during the larger run, so compare CPU time. One contract has all the slots, on one line. The dump comes from `lab/largedump`; the tests use dumps that go-ethereum wrote.

| | 2 million slots, 100,000 accounts | 20 million slots, 1 million accounts |
|---|---|---|
| The dump, and the parts | 214 MB, 98 MB | 2,135 MB, 961 MB |
| `init`: CPU, wall, memory | 17.6 s, 18 s, 395 MiB | 116 s, 176 s, 487 MiB |
| Until the network is healthy | 4 s | 36 s |
| The host of that contract | 473 MiB | 653 MiB |
| The sequencer | 98 MiB | 103 MiB |
| `verify`: CPU, memory | 3.3 s, 177 MiB | 25 s, 239 MiB |
| `backup`: CPU, memory | 1.6 s, 194 MiB | 9.9 s, 358 MiB |

Memory is not quite flat. Some of the rise is caches and the sorters' 64 MiB each, which the small run does not fill. Three things do grow: 64 KiB for each sorted run, the index of the part being written (about 0.2% of it), and in `verify` the set of one group's hashes of code.
An import is on no transaction's way, so it uses one core and was not tuned. A slot takes about 6 µs, and needs three or so rounds of Keccak.

## A part that is missing

A machine that joins later has only the cluster file. A sequencer, relay or history node there fetches the shared part from another before its role starts. A host copies a replica's store, as it would have to anyway, so hosts keep no second copy of their parts.
A store gets its head only after its last key, so a crash leaves a store that has not started, and never one with half a state.

At first a node opened the file again for each chunk that it served. A test that hid the folder then left a running sequencer unable to give what it was using. It now keeps the files open.

## The first block

A token with votes refuses a checkpoint whose block is lower than its last, so its transfers would revert until the numbers had caught up.

We could have added an offset where numbers meet contracts and clients, but headers, signed checkpoints and every method have numbers. Instead the log's first proposal jumps, and block 0 still means "no block yet" in proofs, catalogs and ledgers.
The blocks before the first are errors, since an empty answer would say that they had no logs. At first block 0 and the dumped block were not: see [bug 555](bug-555-answers-for-the-old-chain.md). Their `BLOCKHASH` is zero, and the dumped block's hash is not the old chain's.

About twenty places took the first block to be 1. To find any that reading had missed, we ran the tests of the gateway, history, backups and membership with a first block forced into their networks. That found one: a recovery that has to seal history from its very beginning.

## Not explained

`TestNodesWithoutTheirPartsCopyOthersOrWait` failed once, with the race detector, on a machine whose load was four times its cores. Just after five nodes had been replaced, a send with a used nonce timed out, where it should have been refused.
No answer was wrong. 56 more runs, most of them with the race detector and six at a time on two cores, did not repeat it. The test is unchanged.
With eight at a time on one busy core, three of 13 runs had an ordinary send time out after its 8 s. The counter reads its block's number, and a starved gateway may keep missing the block that it aims at. That cause is a guess.

## Review of the nodes

**A recovery could forget an imported nonce.** If a sender's only attempt here was void when the log ended, the ledger had no nonce for that sender, and the relays were seeded with 0. They gave that count until the transaction had run. The sequencers were right. The seed now takes the attempt's nonce.

A store that loses power at any sync of its load ends up whole: see `TestAStoreThatLosesPowerWhileItLoadsEndsUpWhole`.
A real network that began at block 20,000,001 answered 12 methods about the blocks 0, 1, 20,000,000 and 20,000,001 alike at its start and after twice its retention. Those included traces, checkpoints, and a delegated account's nonce and calls.
Imported nonces and delegations at the sequencers were only read.
