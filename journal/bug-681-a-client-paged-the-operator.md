# Bug 681: a client could page the operator by slowing down its own transactions

**Found** by a model that went through the alerts that a request can reach, after [bug 624](bug-624-a-call-turned-traces-off.md). It is from reading, and from the rules' own tests.

- `WeftBacklogDoesNotShrink` paged for 101 transactions behind a missing nonce, if they were sent again and again. That takes no key and no gas.
- `WeftSlowReceipts` paged if one transaction in a hundred came 100 ms before its earlier nonce, was heavy, or waited for its own quota. On an idle network one a minute was enough.
- `WeftGatewayFull` opened a ticket for batches or replies that were too large, though those limits are for each request.

| Option | |
|---|---|
| Page only if several clients are slow | A network with one team, or behind one proxy, would never page |
| Subtract `weft_gateway_waiting{state="nonce"}` | That has young transactions too, so a client could hide a real backlog |
| **Measure transactions that have no reason of their own** | Chosen |

An *ordinary* transaction is light, and has not waited for its quota. Its time counts from its nonce's turn. Both pages keep their conditions, but are silent while gateways report that ordinary transactions are prompt.
A gateway of an earlier release reports neither figure, and a network of only those pages as before.

**Cost.** A scrape looks at every transaction in the pool. A fault that slows down only heavy transactions, or only the wait for a nonce, no longer pages.
A client that really overloads the network within its quota still does, as it should. So does one that fills a group's disk, or makes its light calls slow ([bug 751](bug-751-light-calls-can-still-page.md)).

**Tests.** `go test ./internal/gateway/txpool -run IsNoOrdinaryBacklog`, and `monitoring/alerts_test.yml`.
