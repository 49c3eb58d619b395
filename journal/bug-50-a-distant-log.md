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
The reviewers' `TestATransactionThatReadsTheBlockNumberRunsWhenTheLogIsFarAway` and, on real processes, `TestATransactionThatReadsTheBlockNumberRunsAtADistantGateway`.

## Cost

None is known; the rate of missed blocks under load was not measured. No format changes. A trip whose length varies by more than a block still makes attempts miss theirs by chance.

## Review

A reviewer tried steady delays of 0.9 and 1.5 s, which held, and delays that vary at random by 200 to 600 ms, at gateways and in the lane. Those broke two things:

- **At a gateway,** each attempt that arrived too late doubled the job's lead, up to 30 s, although it had left in time. Some calls had no receipt half a minute after the load had ended.
  Such a miss now only makes the next attempt leave as its block begins (`arrivedLate`), and the longest wait was under 5 s.
- **In the lane,** such misses used up a job's holds, and it was refused for keys that keep changing. A hold whose attempt left in time no longer counts. The longest wait was 14 s.

`TestCallsThatReadTheBlockGoOnWhileTheLogsDelayVaries` fails without these.

A tester reran the distant gateway on real processes, and ran `dynamic` and `market` beside the build before these fixes. Neither stalled: see [the figures](bug-77-checks-that-miss.md#review).
