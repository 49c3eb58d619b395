# Bug 236: Subsquid exited when its gateway was cut off

## How it showed
A tester of clients cut one of two gateways off for 12 s. Subsquid, behind HAProxy, exited with "no sequencer leads: context deadline exceeded" in three runs of three (L1). No answer was wrong.

## Cause
A read that gave up on other nodes before its own 30 s had the default code, -32000, and the words of whatever it had waited for. Subsquid tries again only if it is told that the request timed out.

## Fix
Such an error now has the code -32002, and begins with "request timed out" (`timeOutIn`). So does "history is unavailable for now". An error that has a code of its own is not changed.

## Tests
`TestAReadThatGaveUpOnOtherNodesSaysThatItTimedOut`, in `internal/gateway/jsonrpc`. In the tester's case, run once more, Subsquid went on.

## Cost
Those errors have another code. The old words follow the new.

## Review
A tester ran Subsquid behind HAProxy again. It outlasted a gateway's cut of 12 s, and a stall of the sequencers of 16 s. Eight kinds of read were then tried with every host killed, with every sequencer killed, and at a gateway that was cut off. Each that failed said -32002, "request timed out". The test fails without the fix.
