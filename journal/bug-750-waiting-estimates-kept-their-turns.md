# Bug 750: estimates that waited for a group kept their client's turns

**Found** by a model that tested the fix of [bug 623](bug-623-estimates-held-memory.md), which had caused it. With one group paused, a client had eight estimates of a contract that reaches that group only with a middling amount of gas.
Its estimate of another group's contract, which logs its gas, got no answer in 6 s. With seven it took 2 ms.

**Cause.** A judge took one of its client's eight turns when a try first differed, and kept it to the end, through every wait for state.

| Option | |
|---|---|
| Give back only the turn | The waiting estimates would keep their memory, and use up the client's share. Not tried |
| Turns for each group | Nobody knows beforehand which groups a try will reach |
| **Give up the try, and wait with nothing** | Chosen |

A judge that has a turn waits 50 ms for a key or code. It then drops its turn, paths and probers, waits for that one fetch, and judges the try anew. The view keeps what it has fetched.
The patience doubles each time, so distant hosts cause only a few fresh starts.

**Cost.** Those fresh starts. Each eight estimates that newly get stuck still hold up the client's others for 50 ms, or longer if they have stalled before.

**A wrong guess.** The first test compared its gas with a constant and logged only the gas. It never reached the far account: a steered run has its comparisons forced.

**Test.** `go test ./internal/gateway/ethapi/calls -run HoldUpNoOthers`. Before, the other estimate took the outage's whole 10 s, and those that waited held 3.3 MB.
