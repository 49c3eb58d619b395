# Bug 310: an old copy laid over a host's folder made it serve other contracts' code

**Fixed,** in two steps. The last section has the second.

## How it showed
A tester copied one host's folder, let the host rebuild from a replica, and then put the copy back with `cp -a`, without emptying the folder. `weft status` called every node healthy, but `eth_getCode` and `eth_call` gave
another contract's code for 25 of 113. A receipt was wrong, a healthy gateway was put in quarantine, history stopped, and the host panicked in Pebble.

## Cause
Replicas give their files the same numbers. Pebble compares the size of each table with its catalog, but not that of a blob file, where large values lie. The other file's checksums hold, so its values were given for this store's keys.
And a stray table with a live blob file's number made Pebble panic.

## Fix
- `platform/database`, which hosts and relays share, compares each blob file's size with the catalog: on opening, in `Verify` and in each scrub. One that differs is damage, and is never read.
- Pebble is not shown a stray file that has a live one's number, once the catalog has been read. A stray blob file with a table's number can fail that reading, and then the folder is set aside as damaged.
- For a file of the same size, values are checked against their keys: a host's code and results, and a relay's code, entries and batches. A difference is damage.

## Tests
`TestAnotherDatabasesBlobFileIsDamage` and `TestAStrayTableWithABlobFilesNumberIsIgnored`, in `platform/database`, and `TestAnotherKeysValueIsDamage`, in `host/store` and `relay/logstore`.
The tester's case was run again once on real processes. The host set its store aside and rebuilt it, and none of 116 contracts gave a wrong read.

## Cost
Code is hashed whenever it is read from a disk. No format changed.

## What is left
Files carry no mark of their database. So a table of the same name and size still passes, and so does such a blob file for a relay's values that do not name their keys, such as settlements. Neither has been seen outside a test.
Those who receive code do not all check its hash: they rely on the check at its source. `TestAnotherDatabasesBlobFileOfTheSameSizeIsDamage` is expected to fail.
A relay that meets another key's value fails that read and asks for a copy. But its next scrub finds the checksums sound, so if no copy can be had it counts as whole again until the next such read. That is from reading the code.

## Review
A reviewer saw each new test fail without the fix, and pass 200 times with it. On real processes, under load:

- An old copy was laid over a relay's archive, and two blob files changed places in a sequencer's. Each saw the damage as it started and had a whole copy within a second. All of over 2,000 transactions were read back right.
  Without the fix, the second went unnoticed.
- No healthy folder was taken for damaged in two runs with 101 kills and wipes of hosts, relays, sequencers and history, with pruning, and with code of 0 to 6,000 bytes. `TestTheDrill` passed, as did the stores' tests with losses of power on a simulated disk.

## Names that no two copies share
Sizes and keys only made a collision less likely. The cause is that every database numbers its files from 1.

| Option | |
|---|---|
| A mark of the database in each file | Pebble has no place for one in a blob file, and a replica that was built from a checkpoint has the same mark as its source |
| A list of checksums beside the catalog | It must be durable together with each of Pebble's edits, and every opening would read every file |
| **Number each opening's files from a random point** | One empty file before each opening. Taken |

`skipNumbers` makes `temporary.N.dbtmp`, with N up to 2^36 above the folder's highest number. Pebble numbers on from there, and removes the file. A file of another copy then has a name
that the catalog does not list, and is deleted as obsolete. If the other copy's catalog comes along and wins, the node has that copy's whole state, which is an old disk, and those are borne.
The first idea was 2^40, but a node that restarts in a loop would use up 64 bits in 33 million openings.

`TestAnotherDatabasesFilesGiveNoWrongValue` lays tables, blob files or both over a folder, from a stranger and from a copy that has gone its own way. It replaces the marked test, which renamed a file by hand.

Files that `470fde3b` wrote keep their low numbers until they are compacted away, so the checks of sizes and keys stay for them.
The sequencers' own files were read for the same fault: the table's runs have random names, and a Raft segment's checksums continue those of the segment before it.

A reviewer laid old copies over two hosts, a relay and a sequencer with `cp -a` under load, and then each host's replica over that host. With the other replicas down, all of 800 reads were right, and `weft verify` found no mismatch. The test fails without `skipNumbers`.

## The first release's files
A reader of this page saw that those could still be swapped, and a test showed it: a table or blob file of another copy gave its values.

Each such file now gets a mark when this release first opens it: an empty file whose name has the file's digest (`database/digests.go`). A copy that is laid over the folder can add marks, but change none.
If a file's own checksums hold and a mark differs, the database is damaged, and does not open. To rewrite the files instead would need room for them twice, and no compaction of Pebble's is sure to rewrite a blob file.

The first opening reads those files twice, and so does any after their times have changed. A folder that was mixed before that first opening can't be told, and neither can a swapped file that has the very same time.
`TestAnotherCopysFileOfTheFirstReleaseIsDamage` fails without the fix.
