# Bug 67: many waits for one transaction froze a gateway

## How it showed

One client had 120,000 calls open for the same transaction. When they timed out, the pool's loop stood still for 30 s.

## Cause

To end one request, the pool passed over all of its job's. Ending them all took quadratic time.

## Fix

A request knows its place in its job's list, and is swapped with the last. That covers time-outs and clients that leave. The other passes over the list end every request that they have marked, once.

## Tests

`TestARequestLeavesWithoutAPassOverTheOthers` in `internal/gateway/txpool` counts the requests that move. The reproducers are in `lab/cases/pool` and `lab/cases/clients`.

## Cost

Eight bytes for each request. The requests for one transaction are no longer answered in their order of arrival.

## Review

A tester who had not written the fix read each pass over a job's requests, and found none that repeats. 99,000 waits for one large receipt did not hold up the loop, but filled the memory: see [bug 63](bug-63-a-gateways-memory.md#review).

They were also encoded one after another on the goroutine that gave other clients' answers of that step, and sent its questions to other nodes. Now a client with many answers has a goroutine of its own (`submit/callers.go`),
which `TestOneClientsManyAnswersHoldUpNoOthers` shows. A bystander's longest wait in that attack is 0.2 s.

A second tester read `submit/callers.go` for a call that is answered twice or never: one that joins a caller which has just left, one that is answered as it arrives, and one that comes after the loop has stopped. Nothing was found.
