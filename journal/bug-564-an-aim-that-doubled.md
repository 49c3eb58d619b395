# Bug 564: a call that reads the block waited for 20 s after a few stalls of the log

**Fixed.** A seed of the simulation's reboots of sequencers found it, once [second runs](two-runs.md) had changed what each seed does.

## How it showed
One sender's nonce stayed in the state *block* from 7 s to the end of the run, and 40 later nonces were refused again and again.

## Cause
A call that reads its block's number aims at a later block, and after a miss it aims twice as far ahead as its last try took. That time included the wait for the block itself.
A stall of the log shifts all later block numbers, so it costs every such call its block. The aim went from 1.6 s to 3.6, 8.1 and 19.1.

## Fix
The time by which a try was early no longer counts. A first attempt only spared the aim if the block had yet to come when the miss was noticed. That changed nothing, since the miss was often noticed later.

## Test
`TestACallThatReadsTheBlockRunsSoonAfterTheLogsLastStall`, in `internal/gateway/txpool`, fails without the fix.
