# A reason for every wait

## The problem

While a transaction waited, `weft_attempts` and its timeline were empty. The console's hot slots are the whole network's top eight, so a team among thousands never saw its own.

## `weft_status`

The pool's states already are the reasons, so the method only puts words to them, and the way of a transaction pays one more time stamp, for the wait for a nonce.
It asks every gateway, since a load balancer hides which has the transaction, in the call that the console's timeline uses, and at that price.

- **A wait needs no word from the log,** which may be what the transaction waits for. The log is asked only if no gateway has the transaction, or one has seen it end.
- **A transaction that is parked for a group is run again every 50 ms.** By its state alone it would seem to wait for a core at times, so it counts as waiting for the group while that is suspected.
- **"Committed" counts as giving the receipt,** for "already known".
- **Refusals are not remembered.** Such a transaction is "unknown". Its sender has had the reason.

## `weft_hotKeys`

A relay has the last second's entries in memory. The console samples 1,000 of them, which at 100,000 tx/s would miss most contracts. An entry's claims hold their addresses as they are, so the relay searches the packed bytes
for the address, and decodes only what matches. It searches about 32 MiB, decodes about 1 MiB, and says if it has sampled. The client is charged the time that this took.
Counters for each contract would answer at once, but every transaction would pay for them.

"Contended" counts claims that have a stamped writer. A witness may be up to two seconds old, so that is more than those that really had to wait.

## Times

The relay's part (`BenchmarkContention`), on shared cores, in the quicker of two runs:

| Entries in the second | A contract with 0.1% of them | With nearly all |
|---|---|---|
| 100 | 0.01 ms | 0.13 ms |
| 25,000 | 4.7 | 7.5 |
| 100,000 | 18 | 19 |
| 400,000 | 38 | 41 |

Medians over HTTP, from Node.js, on an idle dev network with three gateways and shared cores:

| Call | ms |
|---|---|
| `eth_sendRawTransaction`; with a deadline | 6.3; 6.4 |
| With a deadline and 120 kB of calldata | 11 |
| `weft_status` of a transaction that waits; has run; is unknown | 3.3; 5.0; 5.0 |
| Of one with 120 kB that has run | 27 |
| `weft_hotKeys` of an account without traffic | 3.1 |
