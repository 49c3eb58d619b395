# Blocks that tools accept

**The problem.** Ponder and Subsquid stopped at the first plain transfer, because a block's bloom was all ones and it had no log.
Subsquid also wants `transactionIndex` without gaps, and voids left gaps. go-ethereum's client computes a block's hash from its
header, got another than ours, and saw a reorganisation at every block. But a receipt names its block's hash and its own
index, and must wait neither for the block's end nor for another group. So neither can depend on anything that comes later, or on an earlier entry's outcome.

## The header

It is fixed when the block begins: parent hash, number, time. Roots, bloom and gas are zero. `ethclient` demands that the
transactions' root be the empty one exactly when there is no transaction, so every block gets an opening system transaction.

**The hard part was `BLOCKHASH`.** A real header's hash depends on the times of all earlier blocks, so it no longer follows from the number.
A host sees only its own group's entries, and may recompute any entry from the log.

| Option | Why not |
|---|---|
| A claimed key, as in EIP-2935 | A write in every block, a witness to fetch, and one group that every such transaction touches |
| Hosts ask a relay for hashes, as they do for code | A round trip inside a run, and one more thing that pruning must spare |
| Only entries that are predicted to need hashes carry them | A new way to be void, and receipts still need the block's hash |
| Time as a function of the number | Missed intervals would have to be made up: 36,000 empty blocks after an hour's outage |
| Each entry carries the 256 hashes | 8 KiB |
| **Each entry carries one old hash, and the times since** | Chosen |

The times are run-length coded, so a steady log's ancestry has at most 50 bytes; if the seconds have uneven numbers of blocks, about 120.
A gateway extends the head's ancestry to predict a later block, and guesses ten blocks to a second in between.

`go test ./internal/model/entry -bench Ancestry`, on a busy machine: the next ancestry 1.1 µs; a recent block's hash 4 ns; the hashes
of an old block, with nothing cached, 0.77 ms. Carrying the block's own hash too would spare that last cost, for 32 more bytes in each entry. Only reads of old receipts pay it, so we didn't.

`hot-pool` at 4,000 tx/s, four alternating runs of the commits before and after, on a machine with a load of 40 to 57 on 32 cores: the
nodes' CPU was 92 s a run before and 90 s after. p99 was 15 to 44 ms before and 18 to 67 ms after, and in three earlier pairs at 5,000 tx/s it was worse each time.
That machine can't tell a cost from noise; nothing that was added takes more than microseconds a block.

A hash no longer gives its number away, so relays and history index it.

## System transactions

A void's verdict is not known when the next entry's receipt is written, so its index can't be reused. It is shown as a transaction.

- **Its hash is the true hash of its fields.** We first meant to encode the position in the hash, which needs no index. But the commonest
  indexer in Go asks for `TransactionReceipt(tx.Hash())` of each transaction in a block, and computes that hash itself.
- **It is validly signed,** because such code also calls `types.Sender`. The key is public, and gateways refuse it. With an ECDSA nonce of 1 a
  signature is one addition, and the whole transaction takes 3.6 µs, so relays can afford one for each void.
- **Relays index a void's hash when its settlement arrives.** Indexing every entry, in case it is void, would add a key for each.
  So a block that lists a void waits until the log has noted it: a few milliseconds, or until an orphan is adopted if its gateway has just died.

## The bloom

Zero makes tools that trust it miss logs silently; all ones stops those that expect a log behind it. A third way would satisfy both: all
ones, and one log from each opening transaction. But every unfiltered query and subscription would then carry ten logs a second that nobody
emitted, and would reach the limit of 50,000 on 83 idle minutes. We kept zero. [Differences](../docs/differences.md) names the tools.

## Logs while a group is down

A gateway that suspects a group lists that group's entries at a relay, and takes their events from another participant, or has them
recomputed. The group's own answer wins if it comes first. `steady` at 4,000 tx/s on 8 groups, on a busy machine, with a client that
asks for every block's logs: p50 35 to 47 ms and at most 63; with the busiest group paused for 12 s, and a third of the transactions left, p50 57 ms and at most 149.
In each fourth block the logs were compared with the receipts', and were equal. Traces still wait for the group, until history has them.

## viem's and ethers' send

viem asked for the latest block before each send, for its base fee. The latest block has to cover every receipt so far, and has to be complete, so it
waits for its end. Three things can't all hold for a client that sends every 15 ms: those two, and ten blocks a second.

| Give up | What breaks |
|---|---|
| Covering every receipt | Tools pin their reads to the latest block, and would miss their own writes |
| Being complete | A watcher of blocks silently loses transactions |
| Ten a second, by ending a block when somebody asks | Any client could multiply blocks; indexers fall behind, and gateways can't foresee numbers |

We gave up none. viem first tries `eth_fillTransaction`, and if that answers it needs no block. p50 in ms, of 30 to 60 sends, from
`node e2e/sendandwait.js`, with a load of 13 to 40 on the machine:

| | Before | Now | anvil |
|---|---|---|---|
| viem, idle network | 100 | 12.6 to 14.8 | 12.6 |
| viem, beside 1,000 tx/s | 101 | 15.5 | |
| ethers, idle network | 105 | 93 to 100 | 97 |
| ethers, beside 1,000 tx/s | 146 | 149 | |
| ethers with `staticNetwork` and `batchMaxCount: 1`, idle | | 28 | |

**ethers misses 15 ms, and no server could change that:** it makes seven requests one after another, and holds each for 10 ms. What is ours
is the 50 ms on a busy network, for the latest block.

## What we got wrong

- We expected to change what `latest` means. Reading viem's source was cheaper.
- We took Ponder's lag of 10 to 20 s for our own slowness. go-ethereum's client was 0.1 s behind at the same time; Ponder limits itself to 20 requests a second at first.
- `prestateTracer` looked like one more name in a list. But the state says only whether an account has sent, so true nonces come from a relay, for a second run.
