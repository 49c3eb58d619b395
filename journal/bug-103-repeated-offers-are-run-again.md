# Bug 103: a lane ran every repeated offer again, on all its cores

## How it showed

[Bug 60](bug-60-late-runs-stop-the-lane.md)'s test on real processes failed when its cores were shared with other work. Another client's light calls usually waited for 22 s, and 120 batches had no answer after 45 s.
The developer who ran the whole suite saw it, and the tester of bug 60's fix repeated it on two cores and found the cause.

## Cause

An offer whose run checks signatures or proofs is first run on another core, so that the process remembers their results. Those runs were outside the fair queue, and had no bound.
A gateway repeats an offer after 2 s without its outcome, and whenever the lane changes, and each repeat was run again. If the precompile's input follows the block, nothing that was remembered helps.
So 200 waiting calls of 35 ms took three and a half cores for nothing. The lane's loop and its heartbeats starved, gateways turned to their own lanes, and the queue fed itself.

## Fix

- An offer that is repeated no longer asks for that run (`recall`, in `gateway/txpool/lane.go`).
- Such runs leave two of the lane's cores alone. An offer that finds no core within 50 ms goes on without its run, and pays for the work in the fair queue (`spareCores`, in `lane/verify.go`).

## Tests

`TestAnOfferThatChecksSignaturesIsNotRunAheadEachTimeThatItIsRepeated`, in `gateway/txpool`, fails without the fix. `TestRunsOutsideTheFairQueueTakeFewCoresAndFormNoQueue`, in `lane`, is of the bound.
`TestCallsThatReadTheBlockDoNotStopARealLane` on two cores left 107 and 115 batches unanswered without the fix, and none with it. Its light calls still waited for 5.5 s.

## Cost

A lane with four cores checks signatures ahead on two, and after a change of lane the first offers are checked in the loop. The effect on throughput was not measured. No format changes.

## Review

A tester read it, and sent a burst of 300 dear calls that check a signature and read the block to real processes on four cores. All ended with the right receipts. A lane with fewer cores, and a change of lane, were not tried.
