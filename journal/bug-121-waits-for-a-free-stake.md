# Bug 121: transactions waited for a stake that was free

## How it showed

A tester of the fix of [bug 87](bug-87-a-stake-taken-out-of-turn.md), which caused it, had a client without a key send 1,000 calls to one sponsor's contract, and then 40 to another's. Each signed 16M gas.
On real processes the 40 took 1.4 s, as long as the 1,000 went on. On the scripted network, where the first stake stayed full, 20 calls took 20 s.

The scripted network also showed it with one payer. 400 calls waited for the stake when their group went down, and a call to another group behind them went on waiting once the stake was free.

## Cause

1. A client had one queue for all its stakes. So room at one sponsor woke a job that waited for another.
2. A job that was woken passed its turn on only when it was admitted or ended. If it came to wait for a group or a nonce instead, the next was woken by the timer: forty a second.

## Fix

There is a queue for each payer, and a job passes its turn on when it comes to wait for anything else (`postpone` and `passTurn`, in `txpool/bill.go`).

## Tests

Both are in `internal/gateway/txpool/stakes_test.go`. On real processes the 40 calls now take 0.05 s.

## Cost

While a client has such a queue, each of its transactions takes the meter's lock once more.

## Review

Another tester found nothing, by reading only. A queue is dropped only when it is empty, and each has its timer, so a turn that is lost costs one tick. A job that is postponed again wakes nobody, so two can't wake each other for ever.
The changes to `nodes_test.go` only add sponsors, and leave the other tests as they were.
