# Bug 570: a finisher that is behind by the retention ends a chain link by link

**Fixed.** It cost time, and no wrong answer. It needed a gateway or lane whose own attempts have been open for longer than the retention, which is a day by default.

## How it showed
The scenario `storm`, with seed 91001 and a retention of 10 s, ran on four cores that other tests had too. Two minutes after the last fault, every host and history node was at the log's end.
But 19,000 transactions still waited for their outcomes at the three gateways, and one gateway ended 36 of them in about five seconds. `weft_gateway_host_outcomes_no_input_total` rose by the same 36.
A void attempt was not tried again for over two minutes. Why the gateways first fell so far behind was not traced.

## Cause
`finish` asks hosts about an attempt only once its writers are final, and then only because one of them is pruned. The stored result has no outputs, so it borrows that entry from a relay, which has pruned it too.
Only then is the next link known to lack an input. So each link pays the trips to a host, to history and to a relay, one after another.

## Fix
When a stored result has no outputs, the finisher lists the next 256 attempts that wait for it, and asks a relay for the last. If that is not pruned, it tries the first half, and so on.
It then fetches the stored results of the pruned ones side by side, and borrows none of those from a relay. They still end in order, on the loop, with no worker between two links.

We had meant a relay's refusal to tell its oldest position. The search needs no new message, and takes at most nine trips. To ask hosts for the whole chain would be simpler still, but they might then have to run its recent part from group to group.

## Tests
`TestAChainThatRelaysHavePrunedEndsInAFewRoundTrips`, in `internal/attempt/finish`: all of 1,000 links end in 340 ms of simulated time, where 82 did. `TestOnlyThePrunedPartOfAChainIsAskedOfHosts` has a chain that is partly pruned.
The scenario in which it showed was not repeated on crowded cores.
