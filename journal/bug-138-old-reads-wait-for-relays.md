# Bug 138: old reads wait for relays that are behind

**Open.** No fix has been tried yet.

## How it shows

The check of the promises found it, in `growth` with seed 23. Two of five sequencers ran on old disks, cut off from the others. Reads of pruned blocks took 1 to 3.7 s, and one `eth_getLogs` by a block's hash 6.6 s. No answer was wrong.

## Cause

An old block is first asked of the relays, and "pruned" is final only once each has been asked. One that is behind answers pings and holds the question, so each costs its full patience. A read may ask four such questions in a row.

## What is left to try

To ask history beside the remaining relays at the first "pruned", as [bug 42](bug-42-receipts-passing-into-history.md) does for outcomes.

## Tests

`TestAnOldBlockDoesNotWaitForRelaysThatAreBehind`, in `internal/gateway/chain`, is expected to fail.
