# Draining a gateway

**The problem.** SIGTERM closed every connection at once. Calls in flight failed, and so did all that a load balancer sent until its next health check.

The drain is in two parts. Package `node` delays the end of the role's context, because a transaction in flight needs the whole node: its
connections, its pool, and the transactions that other gateways have forwarded to it. Package `jsonrpc` stops the clients. The transaction pool knows nothing of it.

| Question | Options | Choice |
|---|---|---|
| How long to serve after failing the health check | Until no request has come for a while; or a fixed time | Fixed, and a setting. A client that bypasses the balancer would never let the gateway go |
| Idle HTTP connections | Close them at once; or say `Connection: close` in each reply | The second. A close can cross with the next POST, which no balancer dares to repeat |
| Calls on a WebSocket after the notice | Answer with an error; or leave them unanswered until the close | Unanswered. Libraries that reconnect send such calls again, but would pass an error on |
| Stopping a whole network | Drain as usual; or not | Not, since clients have nowhere to turn. `weft dev` sends SIGINT |

**What failed.** The first version marked the node with the same field as a fault of its roster, which the next good answer about the roster cleared.
So a gateway looked healthy again in the middle of its drain. By hand it seemed right; the test with a load balancer found it.

**Not solved.** A WebSocket can't be moved to another gateway, so its subscriptions end. The client is told, and has to fill the gap with `eth_getLogs`.
