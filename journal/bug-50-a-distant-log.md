# Bug 50: far from the log, no transaction that read `block.number` ran for minutes

## How it showed

With a round trip of 250 ms to the sequencers, a light transaction that stored `block.number` took 13 minutes, and missed its block 31 times.

## Cause

A node estimates the leader's time at which a submission will arrive. That estimate began a whole round trip too early, and rose by 20 µs with each reply. So every attempt named a block that had passed.
The same happened whenever the trip became longer.

## Fix

Each reply gives a sample of the estimate: the leader's time, less the time of sending. The estimate is the least sample of the last one or two seconds (`least`, in `attempt/predict/log.go`).
So it is right from the first reply, and follows any lasting change within two seconds.

## Tests

`TestCallsThatReadTheBlockGoOnWhateverTheLogsDelayBecomes`, in `gateway/txpool`, at a gateway and in the lane, with a delay that is there from the start, grows or shrinks.
The reviewers' `TestAuditATransactionThatReadsTheBlockNumberRunsWhenTheLogIsFarAway` and, on real processes, `TestAuditATransactionThatReadsTheBlockNumberRunsAtADistantGateway`.

## Cost

None is known; the rate of missed blocks under load was not measured. No format changes. A trip whose length varies by more than a block still makes attempts miss theirs by chance.
