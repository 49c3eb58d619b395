# Bug 535: a client that resent to each gateway in turn never heard "nonce too high"

## How it showed
On an idle network with two gateways, a client sent a transaction behind a gap with a time-out of 3 s, and after each "unknown" sent it to the other gateway. It got "unknown" for as long as it tried, which was over 70 s.

## Cause
A gateway refuses such a job after 5 s. By then the request had timed out, and the client was at the other gateway. The refusal reached nobody, the job ended, and the next resend began another 5 s.

## Fix
A gateway remembers the hash, the missing nonce and when the wait began, until some request has been given a refusal (`unheardGaps`, in `gateway/txpool`). A resend goes on with that wait if the same nonce is still missing.
The refusal still needs the leader's word, and still waits longer while a group is down. It is now also dropped if that word says that the missing nonce has come.

| Option | Why not |
|---|---|
| Keep the job until a request comes | It holds room, and needs a limit of time. A client that backs off for longer would again hear nothing |
| Remember the gap by sender | A new transaction, sent together with the missing nonce, could be refused without any wait |
| Tell the other gateways | It needs a message, and one gateway's memory is enough |

| Gateways, time-out | Now refused after |
|---|---|
| 2, 3 s | 6 s and 3 sends |
| 3, 2 s | 6 s and 4 sends |
| 2, 300 ms | 5 s and 15 sends |
| 1, 3 s | 5 s and 2 sends, as before |

Each is one run on real processes. The memory holds 65,536 hashes; one that falls out waits anew.

## Tests
`TestAClientThatResendsToEachGatewayInTurnHearsOfItsGap` and `TestAResendWaitsAnewIfItsGapIsAnotherOrItHasHeardOfIt`, in `gateway/txpool`.
