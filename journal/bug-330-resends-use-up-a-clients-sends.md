# Bug 330: resends to a group that is down shut out a client's other calls

## How it showed
One client sent 1,000 transactions a second to a paused group, on WebSockets, and sent each again after 5 s without an answer, as the guide advises.
From the 45th second its transactions for healthy groups got -32005, against P5.

## Cause
A client that gives up on a call leaves no sign on a WebSocket. The call kept its place among the client's `sends` until its own time-out of a minute, so each transaction held twelve places.
The pool bounds *transactions* that wait, and [reads that wait](bug-98-waiting-reads-shut-out-others.md) make way for new reads. Nothing did so for send *calls*, or for the other things that a waiting call holds:

| What runs out | Who holds it | At `470fde3b`, on real processes |
|---|---|---|
| `sends` | Every waiting send | The case above |
| `heldBytes` | A batch keeps 9 KiB or more until its last send ends | 300 batches of one send a second: the gateway closed the client's WebSockets from the 26th to 30th second on |
| The bytes of replies | A batch keeps its other calls' answers as long | Shown only by the test below |
| `connections` | Every waiting call over HTTP, reads too, unless its client hangs up | 100 sends a second, and 18,000 connections allowed: from about the 28th second no call of that client got a connection |

## Options
| Option | Verdict |
|---|---|
| A resend takes the place of the earlier call for its transaction | Not built. Two programs of one team may both wait for one transaction, and each would end the other's call. It frees neither a batch nor a read's connection |
| A larger `sends`, or a shorter time-out | Not built. Either only moves the second at which it fails |
| A shorter time-out for the newcomers of a crowded client | Not built. It answers the calls that somebody waits for, and keeps the abandoned ones |
| **The client's oldest waits end early, as if they had timed out** | Chosen. It needs to know neither why a call waits nor whether it was abandoned, and the oldest are the likeliest to be abandoned |

`jsonrpc/waits.go` has one list type, used twice: for requests with sends, weighed by calls and by bytes, and for HTTP requests, weighed by connections. Those go by address, as connections are shared.
A send that is ended gets error 4, which promises nothing, and its transaction goes on. Over HTTP the connection is closed after that reply.
A client alone keeps a third of `sends` for its waits. By default that is 133,000, above the 120,000 transactions that may wait in the pool.

The lone sends that come on a socket within 10 ms share one context, since the pipeline watches each context separately. A send costs two more uses of a lock; that was not measured.

## A wrong guess
The first version ended any wait of over 250 ms as soon as the client had more than its room. But a client that still listens sends again at once, which ends the next wait, and so on without end.
With up to 7,500 such loops over HTTP, against room for about 6,000, 47,781 waits were ended in 30 s, and the gateway used 15.3 s of CPU.
Now a wait of under 5 s is ended only if the client has half as much again as its room. The same run ended 11,273, and used 9.1 s.

## Results
Single runs on four cores of a busy machine. One group of two was paused, and the same client also sent 20 transactions a second to the healthy group. These runs were of the first version. The first three were repeated with the final code, for 65, 40 and 45 s, and none failed either.

| Load on the paused group, with resends after 5 s | Healthy transactions that failed or took over 3 s |
|---|---|
| 1,000 sends a second on WebSockets, for 75 s | None |
| 300 batches a second, for 50 s | None, and no socket was closed |
| 100 sends a second over HTTP, whose connections stay open, for 55 s | None |
| 200 plain sends a second for 50 s, each with a poll of its receipt and a read of the group | None, nor did a read or a receipt of the healthy group |

`TestCallsThatWaitShutOutNoneOfTheirClientsOthers` has a case for each limit and transport. They fail if no wait is ever ended.

## What is left
A client that never gives a transaction up calls at a rate that grows with the outage. In the end that is an overload like any other ([bug 72](bug-72-resends-feed-an-overload.md)), and resends count against a quota of calls.

## Review
Single runs of the final code, on four cores of a busy machine, with one group of four down. The same address and another each sent 20 transactions a second to a healthy group. HTTP allowed 18,000 connections.

| Load on the group that is down | Calls for the healthy group |
|---|---|
| 1,000 sends a second on WebSockets, each sent again every 5 s, for 100 s | None failed or took over 3 s |
| 8,500 HTTP clients at one address, with plain sends, polls of receipts, and reads, for 15 s | No send, receipt or read failed |
| 8,500 HTTP clients at one address that send again at once, for 20 s | None failed. But 9,000 waits a second were ended, which kept 1.5 cores of the gateway busy |
| 10,000 such clients, which is beyond the address's share of 9,000 connections | 25 of about 380 at that address lost their connection. None at the other address did |

So the loop of "A wrong guess" is still there, once clients that really listen hold over three sevenths of `connections`. A larger `connections` ends it.

**On the main path** a send takes the list's lock twice, and all clients share that lock. In a benchmark of the list alone, a send on a socket that has others under way took 0.18 µs (0.37 µs with four cores) and allocated nothing.
A send that is alone on its socket took 1.5 µs, with six allocations of 400 bytes in all. A send over HTTP has two such waits. At 100,000 sends a second, the first case is 2 to 4% of a core.

## Still open
`TestWaitingHTTPClientsLeaveTheirAddressAConnection` shows the last row above, and is expected to fail. No fix was built: a connection is turned away before its request is read, so nothing tells a first call from a resend.
