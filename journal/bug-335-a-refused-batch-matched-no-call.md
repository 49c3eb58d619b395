# Bug 335: a refused batch got a reply that matched no call

A batch over `batchCalls` got one error with a null id. On a WebSocket, go-ethereum's client matches replies by their ids, so it waited for ever.

Every other refusal was read for the same fault:

| Refusal | Before | Now |
|---|---|---|
| Too many calls | A null id | The error under each call's id |
| Valid JSON that is nested over 64 deep | A null id | The same. The ids are found without recursion |
| A batch that awaits its turn while the gateway stops | No reply, or an empty body | The same |
| A request that is too large, or has no room; a bad key | An HTTP status, or the socket is closed with the reason | Unchanged: every client ends its calls on those |
| Text that is no JSON, or no call | A null id | Unchanged: it has no id to trust, and go-ethereum does the same |
| Rates, calls in flight, and large replies | The call's own id | Unchanged |

go-ethereum answers only a large batch's first call, and its client fills in the rest. A client that waits for each id would hang on that, so all get an answer.
Only whole calls do, which keeps the reply within a few times the request. If even that has no room, the first call alone is answered.

`TestGoEthereumsClientCanMatchEveryRefusal` uses that client on both transports.

## Review
A batch of 1,001 calls got an error for each id from a real gateway. The test fails if the refusal has a null id again. The other refusals were only read.
