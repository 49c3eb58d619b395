# Bug 304: a transaction that looked at 2,047 contracts' code held up its group's logs for 3.7 s

## How it showed
A tester's `weft-lab chaos --seed 174` at `f03633f` broke P5, on a machine with a load of about 80 on 32 cores. Three seconds after a loss of power to all nodes, group 2 was cut off from the log.
An `eth_getLogs` of a contract in group 1, for blocks 0x6d and 0x6e, took 3.7 s. Its answer was right.

## Cause
The read waited for position 2943, which is in block 0x6e and in its own group.

- The record has a receipt for each other position of those blocks before the read began. The answer to the send of 2943, block 0x6e and the read came within 4 ms of each other, 3.7 s later. Meanwhile the same blocks' logs of a contract in group 0 took 27 ms, and a range that includes them, of one in group 2 itself, 134 ms.
- That entry is the hostile client's "the most code": `EXTCODESIZE` of 2,047 contracts, of which 1,358 are not in group 1. It is heavy, so only hosts run it.
- History has the entry. Group 1 is its only participant, and all its witnesses are exact, so it needed no input from group 2.

A host answers for a range's events once it has run all its entries up to the range's end. And a run fetched each piece of code that the host lacked from a relay when it got to it, one round trip after another.
The logs don't time those, but 1,358 in 3.7 s is 2.7 ms each. Two transactions that took only those contracts' hashes, which needs no code, were answered in 38 and 67 ms later in the run.

The checker was right, and is unchanged: the read touched no group that was down.

## Fix
Once a run has missed the cache of code eight times, the host loads the rest that the entry's witnesses name, 32 pieces at a time for all its runs together (`host/engine/readahead.go`). That ends with the run.
The run itself still asks for each piece as before, and waits for no other. So no outcome can change.

## Tests
In `internal/host`, `TestARunDoesNotTakeARoundTripForEachPieceOfCode` has a relay that answers only once sixteen requests are open together. It fails without the fix.
`TestARunWaitsOnlyForTheCodeThatItNeeds` guards the fix: code that is claimed but not needed never comes, and the run ends all the same.

Seed 174 was run once more with the fix and passed, but on a far less loaded machine. That transaction's send took 0.24 s.
It was also run once each way with `--rtt 2ms`. The send took 0.33 s with the fix. Without it, it timed out after 8 s and was answered at the third try, 16 s after the first.
Those times include the gateway's prediction, and the faults fell differently. Both runs kept P5, so the broken promise itself was not seen again.

## Cost
A run that lacks eight pieces may have its host fetch code of which it only takes the hash, for as long as it lasts. A relay may have 32 more requests open from each host. No format or message changed.
One entry can name 48 MiB of code, and the cache has 64. So several such entries at once can evict the code of busy contracts, which is then fetched again. They also evicted each other's, until the second fix.

A read of a group's events still waits for that group's earlier entries, however dear they are. History's runs and traces of sealed entries still fetch code one piece at a time. Neither is on the way of recent events.

## Review
A second developer read the fix, and looked for a claim whose code no relay has, since that would keep its place for good. There is none: the sequencer refuses such a witness, no code is the zero hash, and relays never prune code.
They found no race either, and pointed out the cost to the cache.

## On real processes
A tester ran a transaction that logs the sum of the sizes of 2,000 contracts, with `--rtt 2ms`, just after the hosts had restarted. Its receipt and its `eth_getLogs` took 3.1 s without the fix and 0.25 s with it, three times each.
In 18 more rounds a fault came while two such transactions were unanswered: one relay, both, both with all sequencers, or all hosts were killed or paused. Every sum was right, and came within 0.9 s plus the time that the sequencers or hosts were away. `weft verify` then found no mismatch.

**The gain was gone once the code outgrew the cache.** With 8,000 contracts of 24 KiB in two groups, and 2,000 to a transaction, two runs gave:

| At once | The slowest, before | With the fix | MiB that a host read, before | With the fix |
|---|---|---|---|---|
| 1 | 2.9 and 3.1 s | 0.5 and 0.5 s | 16 to 24 | 24 |
| 4 | 6.6 and 4.6 s | 6.3 and 5.9 s | 61 to 107 | 165 to 177 |
| 8 | 11.8 and 11.9 s | 13.4 and 11.0 s | 175 to 201 | 245 to 368 |

The bytes are all of the process's reads, from sockets and files. A host's memory peaked at about 555 MiB either way, and every answer was right.
So a client who may deploy that much could still hold up a group's logs for seconds, and made its hosts read about twice as much as before. By reading, heavy runs that waited for their turn loaded ahead too, and evicted what the running ones had yet to use.

The first test fails without the fix. Both passed 20 times with the race detector.

## The second fix: a run keeps its code
What is loaded for a run now stays with it until it ends, whatever the cache drops. To bound that, at most four runs load ahead: the two long ones, one more heavy one, and a light one.
Any other goes on one piece at a time, and takes a turn as soon as one is free. No run waits for a turn, so nothing can deadlock, and each piece is still checked against its hash.

`TestCodeThatWasLoadedAheadIsStillThereForItsRun` was the marked test. It now goes through the runs' readers, and allows no second request. It fails if a run does not use what was kept. `TestRunsTakeTurnsToReadAheadAndWaitForNone` guards the bound.

A developer built the tester's case again: 8,000 contracts of 24 KiB in two groups, 2,000 to a transaction, `--rtt 2ms`, four cores, and the group's hosts restarted before each round. The times are from the first send to the last `eth_getLogs`.
They include the gateway's predictions, whose own cache was cold in the first two rounds. Every sum was right.

| Round | At once | The slowest, at `2ae37aa` | With the fix | MB that a host read, before | With the fix | Its peak of memory in MiB, before | With the fix |
|---|---|---|---|---|---|---|---|
| 1 | 1 | 2.9 s | 2.5 s | 28 | 27 | 134 | 136 |
| 2 | 4 | 11.2 s | 7.3 s | 171 | 102 | 413 | 372 |
| 3 | 8 | 11.0 s | 4.8 s | 281 | 178 | 518 | 428 |
| 4 | 4 | 5.3 s | 2.0 s | 204 | 103 | 426 | 340 |
| 5 | 8 | 12.8 s | 3.9 s | 283 | 191 | 500 | 498 |

**Cost.** Each of those four runs may hold 48 MiB outside the cache. A run holds the code that it looks at anyway, so that is more than before only for code that it names and does not use.
A light run that finds the turn taken fetches one piece at a time meanwhile. No format or message changed.

**Review.** A reviewer found no deadlock or leak by reading: no run waits for a turn, and each gives its own back when it ends or becomes a long one. A heavy run that waits for its place keeps the code that it has looked at, but its executor did so before.
The first test fails if a run does not use what was kept. Both passed five times with the race detector and 30 times without. The case on real processes was not run again.

## The third fix: events wait only for entries that can emit them
A read of events waited for all the group's earlier entries. But an entry can emit an event only from an address on which it has a claim to write or to log, or else it is void.
So the host now waits only for the entries in the range that have such a claim on one of the filter's addresses (`host/engine/logs.go`). The executor and the host use one function for that rule, `Claim.AllowsLogs`.

`TestEventsDoNotWaitForTheCodeOfAnotherContractsEntry` has lost its mark. It was not tried on real processes. A read still waits for an entry that may emit what it asks for, as it must.
