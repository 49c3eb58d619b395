# Bug 570: a finisher that is behind by the retention ends a chain link by link

**Open.** It costs time, and no wrong answer. It needs a gateway or lane whose own attempts have been open for longer than the retention, which is a day by default.

## How it showed
The scenario `storm`, with seed 91001 and a retention of 10 s, ran on four cores that other tests had too. Two minutes after the last fault, every host and history node was at the log's end.
But 19,000 transactions still waited for their outcomes at the three gateways, and one gateway ended 36 of them in about five seconds. `weft_gateway_host_outcomes_no_input_total` rose by the same 36.
A void attempt was not tried again for over two minutes. Why the gateways first fell so far behind was not traced.

## Cause
`finish` asks hosts about an attempt only once its writers are final, and then only because one of them is pruned. The stored result has no outputs, so it borrows that entry from a relay, which has pruned it too.
Only then is the next link known to lack an input. So each link pays the trips to a host, to history and to a relay, one after another.

## What would mend it
A refusal of a relay could tell its oldest position. Every open attempt before that could then ask for its stored result at once. That was not built.
A restart of the node drops its open attempts, and resends are looked up side by side.

## Test
`TestAChainThatRelaysHavePrunedEndsInAFewRoundTrips`, in `internal/attempt/finish`. Of 1,000 links, 82 end in 340 ms of simulated time.
