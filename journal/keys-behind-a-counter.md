# The keys behind a counter

## The problem
A bundle's run at its gateway stopped at the account's nonce if that account had a bundle in flight, [as 70% did](short-path.md#not-done). The lane then had to guess the other keys, and check the other signatures itself.

## Options
| Option | |
|---|---|
| Run on the writes of the gateway's own offers, as we had planned | A bundler's earlier bundle is as a rule at another gateway. Not built |
| Have the lane tell gateways its predictions | The earlier bundle may not be at the lane yet. Not built |
| Find the comparison that failed, with a tracer | A run on the interpreter, which takes ten times as long. Not built |
| **Try the nearest higher number in the call's data** | [Built](../internal/gateway/draft/counters.go). It needs nothing of the EVM, and knows no contract |

It applies only to a light call that goes to the lane anyway, whose run has failed, and whose last key holds a small number. A wrong try costs one more run, and a call gets twelve at most.
Such an offer is always predicted, so a client can't claim writes that it may not make. Nor does an assumption make a call wait for a group that is down.

## Measured
`entry-point` at 1,500 bundles a second for 6 s, with three gateways. All shared four cores of a busy machine, which were the limit. Each row is one run, with every receipt checked.

| Round trip, and users | | Carried | p99 | The lane, µs for each | Gateways | Void |
|---|---|---|---|---|---|---|
| 20 ms, 40,000 | Before | 1,217 | 1,576 ms | 792 | 763 | 0 |
| | **After** | 1,434 | 789 | 487 | 969 | 0 |
| | And such offers may take the short path. Not kept | 1,414 | 858 | 530 | 985 | 0.15% |
| 10 ms, 5,000 | Before | 1,452 | 423 | 582 | 743 | 0.06% |
| | **After** | 1,457 | 414 | 456 | 960 | 0.44% |

So work moves from the one lane to the many gateways. "Before" already has offers bring the results of their signature checks. **We have not shown 2,500 bundles a second,** and did not trace the last row's 39 voids.

## `busy-sender`
Nothing was changed for it. At 2,900 tx/s and 2 ms on those cores, p99 was 67 to 88 ms after two seconds. No job waited at a gateway for credit or a nonce, and the pools' loops were 7% busy, against the lane's 22%.
So we expect the lane's loop to be its limit, but did not saturate it. One void takes about fifty later nonces with it.
