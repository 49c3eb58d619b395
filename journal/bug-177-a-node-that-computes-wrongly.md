# Bug 177: a node that computes wrongly answers before it is caught

**A limit,** and outside the fault model: nodes crash, pause and have bad disks, but here one's program, processor or memory is wrong. It is from the inventory of documented limits.
[Bug 108](bug-108-history-keeps-what-it-sealed.md) is history's side of it.

## How it shows
- A host gives wrong values until it is outvoted, which takes about 4 s, or for as long as its replicas are away. A witness that it gave meanwhile stays in the log. A replica that has copied it votes with it.
- A gateway or lane gives a wrong receipt. [Quarantine](../docs/quarantine.md) follows within seconds, and a later entry may have used the output by then.
- A fault of the compiled traces passes until a sample finds it.
- A release that changes the log's rules without saying so forks the log, and hosts may run a few batches of the wrong side before they stop.

## What of it a disk could cause
That part is inside the model, so a developer of the hosts looked for it in every file that a host or a relay reads.

| File | What a flipped bit does |
|---|---|
| `cluster.json` | It gave all of these but the third: wrong values, wrong witnesses and a fork. That is mended: [bug 142](bug-142-a-damaged-cluster-file.md) |
| Tables and blob files | Each block has a checksum, so the read fails. A copy is read through before it is used: [bug 1](bug-01-copies-spread-damage.md) |
| The catalog | It is set right, or the database goes back to an older state, which is like an old disk |
| Pebble's options, and the plan of a copy | It gave no wrong answer, but could cost a store. That is mended: [bug 159](bug-159-a-damaged-file-of-options.md) |
| `label`, `reached` | Each has a checksum, and counts as missing |
| Certificates | The node does not start, or nobody talks to it |
| The program itself | This bug. Keep it on a file system with checksums |

An old disk holds a true prefix of the log's results, and a host answers only for the positions that it has. One from a lost branch of the log [is refused](bug-06-a-log-that-has-gone-back-is-continued.md).

One bit was flipped in each of the 13,000 bytes of a small store, and no answer was wrong (`TestNoFlippedBitBecomesAnAnswer`; for relays, `TestADamagedArchiveGivesNoWrongAnswer`).
Then, on real processes under `weft-lab review load`, 150 bits were flipped within two minutes in the files of four hosts, a relay and a sequencer's archive, running or stopped. Two of the hosts were of one group.
All 15,940 receipts and 23,148 reads were right, every node was ready again at the end, and `weft verify` found no mismatch.

## Why the rest stays
A node can't tell that it has computed wrongly. Only another's result shows it, so each witness, read and receipt would have to wait for a second node.
For hosts that breaks another promise: a group goes on while one of its hosts does. It would not help against a wrong release either, which is wrong on all of them.
For receipts it is the round trip through the hosts, and then a paused group would hold up every transaction that was already saved for it, and all that follow those.

## Test
`TestAHostThatHasComputedWronglyIsPutRightOnceItsReplicasAreBack`, in `internal/host`. That such a node is caught is also shown by `TestAnOutvotedHostRebuilds`, `TestPlantedWrongRun` and `TestASequencerThatDerivesAnotherLogStops`.

## Review
A second developer attacked the argument, and it holds. The test's host has a wrong value under a right checksum, and its replicas are away: nothing that it can read differs from a right host's. Considered, and not built:

- **Run each entry twice on one host.** That catches a passing fault of the processor, at twice the work. A wrong program gives the same twice, and a bit that flips between the run and the checksum is missed.
- **Wait for a replica's agreement only while one is up.** It narrows the case, and leaves the test's. Each replica that is slow or paused would then hold up its group until it is given up on.

## A limit, and no bug
The argument was checked once more. It is narrower than "no system escapes this": a system that tolerates Byzantine faults does escape one wrong node, by waiting for matching results from several.
Weft can't, because a group must go on with one host, and a receipt must not wait for hosts. A wrong release defeats both kinds. So this is the edge of the fault model, in which nodes don't lie.
The test now asserts what is kept: such a host serves while it is alone, and once its replicas are back it is outvoted and rebuilt, and they are not. Values that it gave meanwhile are not taken back.

## Listed as open again
A wrong answer counts as a bug even outside the fault model, so `TestALoneHostGivesNoValueThatItHasComputedWrongly` is marked as expected to fail. No new fix was tried.
[The cases that quarantine does not catch](../docs/quarantine.md#what-it-does-not-catch) are open too, and have no test. What follows a wrong result was mended in bugs 361, 469, 470 and 472 to 474.
