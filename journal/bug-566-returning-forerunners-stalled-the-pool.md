# Bug 566: forerunners that returned stalled the busiest pool

**Seen** on 400 groups, at 25,000 tx/s of `peak`. All three forerunners were killed for 19 s. The rate then stayed near 11,000 tx/s until the load ended, and swaps waited 20 s.

**Cause.** A forerunner that has just started can't run an entry whose writer came before its start, and the sequencers stamp such writers for about two seconds. All that follows such an entry waits for its settlement.
It answered promptly for the other entries, so it counted as keeping up. Steady calls skipped the lane again, and each link of their chain that crossed between gateways took a trip through the log.

**Fix.** Its replies say that it is *cold* for 100 ms after each such entry. It then counts as behind, as does one whose call has failed, until it gives a prompt answer that is not cold.

**Wrong guesses.** We first suspected the lanes, and had [one take all calls](several-lanes.md#without-forerunners) meanwhile. That cut the voids, but the stall remained: it began at the forerunners' return, which only a count for each second showed.

| Not built | Why |
|---|---|
| Start two seconds back in the log | A forerunner also starts again when it is overloaded, and then has no time for that |
| Let finishers judge by how often inputs come late | An overloaded pool looks the same, and would be sent to the lane when cores are shortest |
| Stay cold for a fixed two seconds | A quiet network needs none |

**Test.** `txpool.TestSteadyCallsWaitForNoForerunnerThatHasJustStarted`: the longest wait is 40 ms, and 203 without the fix.
