# Bug 59: one saved transaction froze the lane, and never ran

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

Two limits are left. A job can't aim more than 30 s ahead, so one whose keys follow the block and take longer than that to find still never ends, and keeps getting its share of reservations.
And while two lanes work at once, one does not know the other's reservation.

## Tests

- `gateway/txpool/reservation_test.go`: heavy writers, with keys that also follow the block, with an exact attempt, and with four clients; first transactions as the writers;
  a search that needs several reservations; and the share of one client's holds. All fail without the fix.
- `lab/sim`: `TestSavedTransactionEndsWhileHeavyCallsMoveItsKeys`. It fails without the fix.
- The reviewers' `TestAuditAHoldForOneTransactionDoesNotStopOtherHotContracts` and `TestAuditASavedTransactionRunsThoughHeavyOnesKeepMovingItsKeys`, and on real
  processes `TestAuditOneSavedTransactionDoesNotFreezeTheLane` and `TestAuditOneHeavyTransactionDoesNotStopTheLane`.

On the scripted network the long call now ends after about 4 s, and another client's swap waits for about a quarter of a second at most.

## Cost

- **Protocol:** `SubmitRequest` has a new field, `Reserved`, which changes Raft's records, and the updates have a new kind. The golden files were recorded again.
- **Speed:** a client whose transactions all need holds gets half of the lane at most. While there is a reservation, the writers of its keys wait, and heavy ones run in the lane. Throughput was not measured.
- **Availability:** a transaction that is not saved, and whose keys take longer than a hold to find while they move, is refused with "try again later". Before, its holds grew without bound.

## Attempts that failed

With holds of up to 200 ms, the lane caught all the keys in the simulation's `TestLaneReturnsATransactionWhoseKeysItCannotCatch`, whose witnesses take 150 ms, by stopping all others for that long. The test is unchanged, and the bound is now one block.
