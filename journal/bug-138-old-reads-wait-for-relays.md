# Bug 138: old reads waited for relays that are behind

## How it showed

The check of the promises found it, in `growth` with seed 23. Two of five sequencers ran on old disks, cut off from the others. Reads of pruned blocks took 1 to 3.7 s, and one `eth_getLogs` by a block's hash 6.6 s. No answer was wrong.

## Cause

An old block was first asked of the relays, and "pruned" was final only once each had been asked. One that is behind answers pings and holds the question, so each cost its full patience. A read may ask four such questions in a row.

## Fix

The first "pruned" sends the question on to history, and relays that were holding it are asked last for a while (`AskLogVia`, in `peers/history.go`).
Another relay may still have the block, so all are asked beside history if that fails, or has not answered in 250 ms.

## Tests

`TestAnOldBlockDoesNotWaitForRelaysThatAreBehind`, in `internal/gateway/chain`, fails without the fix. `TestABlockThatOneRelayHasPrunedComesFromAnotherWhileHistoryIsDown` guards the other way. `growth` with seed 23 was run again, and passed.

## Cost

While history is down, a block that only some relays have pruned may take 250 ms longer. An old read usually asks one relay now, and not all.

## Review
A tester read a pruned block, its logs and its receipts at a gateway that had just started, on real processes, with each of three sequencers paused in turn. The answers were the same, in 0.16 s at most.
With three of four relays cut off from the log, the first such read took 0.8 s, and later ones 14 ms at most. With history dead too, each got "history is unavailable", and never an empty answer.
The first test fails without the fix. That a relay answers in history's place was only read.
