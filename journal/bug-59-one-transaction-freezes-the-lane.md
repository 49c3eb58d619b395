# Bug 59: one saved transaction froze the lane, and never ran

Partly fixed: see "What is left".

## How it showed

A client called its own contract 50 times a second with a heavy call that added one to a slot, and once with a long call whose keys followed that slot.
Other clients' mints, on an unrelated contract, then waited for 12 to 54 s at a time, and the long call never ran. In a second form the long call read
`block.number` and whether each of 700 accounts had sent, while those sent their first transactions. Everybody's swaps waited for up to 42 s.

## Cause

1. A hold stopped the whole lane, each was longer than the last, and the next began as soon as the queue was empty.
2. A held job moved the chain's aim, up to 30 s ahead, and that aim never goes back.
3. A hold could stop only the writers that pass through the lane. Heavy writers do not, nor do those of a key that is written only once. So no hold succeeded.

## Fix

- **Holds are short.** `takeHold` is the only way to one. It lasts for 100 ms at most, or a few round trips, or three of the job's runs. A client's holds take half of real time at most,
  whatever is queued. A job has eight, however they end.
- **A held job has its own aim.** Its run is kept outside the chain until the chain aims at the same block, and is not repeated if its inputs still stand.
- **A saved job that has had its eight holds gets a reservation** (`lane/serial/reserve.go`). The keys of its latest run are announced in the updates. Every gateway
  sends a transaction that writes one of them to the lane, even a heavy one or an account's first, and it waits there. Nothing else waits.
  If the time runs out, the job's next reservation is twice as long, and its aim lies half way through it. There is one at a time, by fair queueing between
  clients, and together they take a third of the time at most.

An attempt needs all its witnesses before it is ordered. So a transaction whose keys follow a busy key, through many links, can run only if that key stands still for as
many round trips. That cannot be avoided: the key's writers wait for that long, for a third of the time at most. Beyond a minute, a reservation grows only if the job got further in it.

The review below added three things to this.

### A search that never ended

A job could aim only 30 s ahead, and found one link of a list with each run. So one with 500 links of 90 ms that followed the block never ended, and held up its sender's later nonces.
The tester of this fix found three more ways to that, and mended all four.

| Why it never ended | Now |
|---|---|
| Each link cost a run | From its second reservation on, a job's runs alternate with a *scout* (`lane/serial/scout.go`): a run that is suspended at each missing witness, for sixteen run times in all. A link costs a round trip. And a job can aim an hour ahead |
| A leader that stalls begins no block, so the number that the job had aimed at came later, and all its keys changed | The aim follows that number (`keepAim`). The job wakes shortly before, and is run again if the block's ancestry has changed |
| The lane returned the job, as it does for code that the log lacks or a group that is slow for a moment, and its reservations began again at the shortest | Their length goes back to the gateway, and comes with the next offer (`Outlasted`) |
| A heavy job with fewer than two voids stayed at its gateway, which aims 30 s ahead at most | One that misses even that goes to the lane. If it is not saved, it is refused there |

## What is left

**A search that follows a busy key stops that key's writers for a round trip for each link,** and anybody can write one for any contract that has a getter. Gas pays for about 8,000 links.
With 500 links and trips of 1 ms, other clients now wait for 2.2 s at most, where it was 19 s and growing. With trips of 80 ms it is 19 s in the first five minutes. The stops double until the search ends, but come ever more seldom.
To bound them would leave such a saved transaction without an end. Only an attempt that could be ordered without its witnesses would avoid both, and with that a group that is down would hold up entries in the log, against P5.
`TestNoSearchStopsABusyKeysWritersForLong`, in `gateway/txpool/long_search_test.go`, shows it, and is expected to fail.

## Tests

- `gateway/txpool/reservation_test.go`: heavy writers, with keys that also follow the block, with an exact attempt, and with four clients; first transactions as the writers;
  a search that needs several reservations; and the share of one client's holds. All fail without the fix.
- `gateway/txpool/long_search_test.go`: a search of 500 links that follows the block, with near and distant hosts; one beside a leader that keeps stalling; and one that is too long for its gateway.
  Each fails without its row of the table above. The search with near hosts ends after 32 s, and that with distant ones after 14 minutes.
- `lab/sim`: `TestSavedTransactionEndsWhileHeavyCallsMoveItsKeys`. It fails without the fix.
- The reviewers' `TestAHoldForOneTransactionDoesNotStopOtherHotContracts` and `TestASavedTransactionRunsThoughHeavyOnesKeepMovingItsKeys`, and on real
  processes `TestOneSavedTransactionDoesNotFreezeTheLane` and `TestOneHeavyTransactionDoesNotStopTheLane`.

On the scripted network the long call now ends after about 4 s, and another client's swap waits for about a quarter of a second at most.

## Cost

- **Protocol:** `SubmitRequest` has a new field, `Reserved`, which changes Raft's records, and the updates have a new kind. `Offered` and `Returned` have a new field. The golden files were recorded again.
- **Speed:** a client whose transactions all need holds gets half of the lane at most. While there is a reservation, the writers of its keys wait, and heavy ones run in the lane. Throughput was not measured.
- **Availability:** a transaction that is not saved, and whose keys take longer than a hold to find while they move, is refused with "try again later". Before, its holds grew without bound.

## Attempts that failed

With holds of up to 200 ms, the lane caught all the keys in the simulation's `TestLaneReturnsATransactionWhoseKeysItCannotCatch`, whose witnesses take 150 ms, by stopping all others for that long. The test is unchanged, and the bound is now one block.

## Review

A reviewer ran 100 random mixtures on the scripted network: 1 to 12 transactions of 1 to 12 clients, with 1 to 20 links that follow a busy key, the block, both or neither, light and heavy,
saved or not, with light and heavy writers and a log up to 120 ms away. Every saved one ended, the last after 71 s. An unrelated swap's longest wait was under 1.5 s, except where twelve clients had holds at once: then up to 5.3 s.
The half share is for each client, so many clients together can take the whole lane, in turns with the others. Longer searches broke three things:

| Attack | What happened | Now |
|---|---|---|
| A search of 60 links follows only the block, but also reads a busy key | That key's writers waited for 9.5 s, for nothing | A reservation of over 2 s begins *open*. It stops writers only for its last moments, or once three runs have got no further. They wait for 1.2 s |
| A search follows a busy key and the block, and can never end | Other clients' writers were stopped for a third of all time, for 76 s at once within five minutes | After stopping another client for n seconds, a client has no long reservation for n² seconds |
| One gateway is cut off from the lane, and uses its own | That lane went on writing the reserved keys, and the search did not end in a minute | A lane heeds another's reservation, for two thirds of a second after each news of it |

The unmarked tests of `long_search_test.go` show these. **Cost:** a search that does follow a busy key ends later: after 41 s and not 37 s with 60 links, and after 131 s and not 70 s if it follows the block too.

A tester sent a search of 600 accounts, with runs of about 0.3 s, to real processes on a busy machine. It followed the block's number and a counter that was written 50 times a second.
Without scouts it had no receipt after 100 s and six reservations. With them it ended after 84 s, in its third, and no writer waited for over 2.2 s.

A third tester read the scouts and the far aim, and found [bug 127](bug-127-a-far-aim-is-hashed-again.md), but ran no new search against them. The changed tests of `long_search_test.go` are as strict as before:
both cases that were marked now run unmarked with their old loads and limits, and the two tests that moved to distant hosts have a harder load.

A developer who had not written the argument under "What is left" attacked it, and it holds. The links lie in different groups and each names the next, so any design needs a round trip for each.
Meanwhile a writer of the busy key is ordered either before the search, which then has other links and begins again, or after it, and so has no position until the search has one.
To give the search its position first would let that writer go on. But nobody would know yet what the search writes, so every later entry would wait, and not only that key's writers.

Another developer read `reserve.go`, found no fault in it, and measured what is left on the scripted network, with trips of 80 ms. A search of 150 links stopped the writers for 12 s, and ended after 76 s.
One of 500 stopped them for 41 s, and ended only after 35 minutes: its sixth reservation was not enough, and the rule of n² seconds then put off the seventh. So the stops are not always a matter of seconds, and the README now says so.

That developer also built the bound: a reservation ended once it had stopped another client for 4 s. The marked test then passed, and no writer waited for over 4.1 s.
But neither search had ended after 15 minutes and 56 reservations, and `TestALongSearchThatFollowsABusyKeyEnds` failed with distant hosts, at only 60 links. A saved transaction that never runs is worse than a wait, so it was left out.
