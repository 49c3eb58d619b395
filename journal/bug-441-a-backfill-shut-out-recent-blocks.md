# Bug 441: while history was away, a backfill shut out its client's recent blocks

A tester of clients killed history, and had 64 workers ask for a pruned block. A block of 15 s before then took 29 s. Every block over 13 s old shared eight turns, which were held across the wait for history.

Blocks are now asked for through `askLogInTurn`, which gives the relays' turn back before it takes history's. Its second question to the relays, which can wait for one that is down, has turns of its own too.
`TestBlocksThatWaitForHistoryHoldUpNoneThatRelaysHave`, in `gateway/chain`, fails without the fix. A block from history is now charged at least 1 ms of its client's time, like any lookup there.
