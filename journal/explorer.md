# An explorer

## The problem

Nobody could look up an address's transactions. The console had no page for a block, and `ots_` and `trace_` methods did not exist, which ruled Otterscan out.
An index of addresses had to fit, with [the proofs](checkpoints.md), in about 12 µs a transaction. All times here are from a busy machine.

## What is indexed

| Option | Each transaction pays | Finds |
|---|---|---|
| Trace every transaction, as Erigon does | A run on the interpreter, since compiled traces have no hooks: go-ethereum takes 83 µs on `hot-pool` | Exactly the parties of its calls |
| Only the sender and the recipient | One posting | No payment that a contract makes, and nothing of a contract account |
| **The addresses in the entry's claims** | **About 1 µs** | The parties of its calls but precompiles, and also accounts that it only looked at, or was wrongly predicted to |

An entry already names every account that it can touch. Senders and contracts that log were indexed already, so only the remaining addresses get a posting: for a swap, the router alone.
A search takes the union of those three terms, and checks each record. Token transfers need nothing new, since topics are indexed.

`BenchmarkSealSwaps`, alternating with and without the new postings, five times each:

| | Without, µs a swap | With | Difference in each pair |
|---|---|---|---|
| Comparing addresses | 10.8 to 11.2 | 11.5 to 12.3 | 0.7 to 1.5 |
| Comparing their hashes, as now | 6.6 to 10.6 | 7.8 to 11.0 | −0.9 to 1.4, median 1.0 |

The guess that comparing 20-byte addresses was the cost is not borne out within that noise. One microsecond is 0.2% of a transaction's 550. A segment grew by 0.1 byte a swap.
The terms are computed where records are encoded, side by side. `hot-pool` as a whole was not timed with and without them.

## The first release's blocks

Their segments lack those postings and never change, and merged indexes mix both versions. To scan old records for each question would take as long as the history is large.
To rewrite the merged indexes would put the only record of dropped blocks at risk. So one core builds separate indexes in the directory `addresses`, newest blocks first, and merges them with the same code as the others.
A search that reaches blocks without such an index says so, and never returns a list with a hole. A lost or damaged address index is made again, and holds no pruning back.

## The newest transactions

A user expects the transaction that she has just sent, but a quiet network seals once a minute. A gateway could scan the unsealed blocks at the relays, but under load those have 100,000 entries.
History could search its draft, but then the writer would have to keep its records decoded. Instead a search has the writer seal early, as a proof does, and only if an unsealed entry exists.
The price is that the first page fails while history is over 5 s behind, where it might have shown an older list.

## Times

Through a gateway, on two cores for the whole network, after 38,000 transactions of `hot-pool`. The large block has 307 transactions, and the large address is the pool. Each is the range of three calls, in ms.

| | Small | Large |
|---|---|---|
| `weft_getTransactionsByAddress` | 1.2 to 1.9 | 4.5 to 5.7, for 25 |
| `weft_getTokenTransfers` | 1.2 to 1.6 | 4.2 to 4.8 |
| `ots_searchTransactionsBefore` | 1.3 to 1.5 | 16 to 20, for a whole block's 129, in 540 KB |
| `ots_getBlockTransactions` | 1.5 to 1.7 | 61 to 67, for 255 |
| `trace_block` | 1.8 to 2.2 | 106 to 125 |
| `trace_filter` | 2.3 to 2.7 | 566 to 610, for 1,049 transactions; 4,800 to 5,300 until it meets its limit |
| `weft_getCheckpoint` | 2.1 to 2.4, and 328 when it had to seal | 8.6 at first, then under 2 |

The methods about one transaction, one header or one account took 1 to 6 ms. At 4 KB a swap, Otterscan's page of whole blocks outgrows a reply at about 15,000 swaps in one block. That is why the console has methods of its own, which page by position.

In a store of a million transactions (`BenchmarkLookups`), the median page took 0.2 ms for the busiest contract, 2.2 to 2.5 ms for a contract with 16 scattered transactions, and 0.4 ms for an unknown address.
A search reads one index after another, so on a distant bucket a quiet address costs a round trip for each index. That was not measured.

## Against anvil

`TestTheExplorersMethodsAgreeWithAnvils` sends the same signed transactions to both. These differences remain, and the test names each:

- `ots_traceTransaction` also lists creations and self-destructions, and gives no value to calls that can move none. `ots_getInternalOperations` leaves out the transaction's own payment. Both follow Otterscan's own node, Erigon.
- `ots_getInternalOperations` also leaves out reverted payments, which anvil lists as if they had happened.
- anvil lists calls of precompiles, which Parity's and Otterscan's formats [leave out](bug-559-traces-in-other-formats.md).
- A contract's list has the transactions that borrowed its code by EIP-7702.

`ots_getBlockTransactions` counts its pages from the block's end, as Otterscan expects. Otterscan itself was not run. Its tab for changes of state needs `trace_replayTransaction`, which does not exist.

## Review

Only read. That an address's list has transactions which only looked at it, or were predicted to, is no wrong answer: the manual defines the list so, and each item is a true transaction with its true receipt.
The answers that claim more are checked against what ran: `trace_filter` by its frames, token transfers by their logs, and a contract's creator by its trace. A search fails at a gap, and a test has that case.
The console makes no HTML from text, and its policy allows only its own script.
