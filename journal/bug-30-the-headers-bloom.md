# Bug 30: a header's bloom says that its block has no logs

## How it showed
Every header's `logsBloom` is zero. A tool that skips blocks by it misses every log, with no error.

## Cause
A receipt names its block's hash, and is given before the block ends. So the header is fixed before the block's transactions are known.

## Why no fix keeps the tools working
Four things are demanded of the bloom.

1. It is never a wrong "no". So it is not zero if the block has a log.
2. Ponder and Subsquid stop at a block whose bloom is not zero and that has no log. We read both checks, in the versions that `e2e` runs: `validateLogsAndBlock` in Ponder's
   `rpc/actions.ts`, and the test against `NO_LOGS_BLOOM` in Subsquid's `ds-rpc/rpc.ts`. So a "perhaps" is no way out: **the bloom must be zero exactly if the block has no log.**
3. go-ethereum's client computes a block's hash from its header, bloom included. So the hash depends on whether the block has a log.
4. A receipt names that hash, and the next block's transactions read it with `BLOCKHASH`.

Whether a transaction logs is known only once it has run, since it may revert. So either every block has a log, or a block's hash waits for the outcome of every entry in it.

| Way | Why not |
|---|---|
| The hash waits for the outcomes | Every receipt, and every later hash, then waits for each entry before it, whichever groups that touches. One heavy or unsettled entry holds up the whole network, against P5, and the sequencers could no longer give an entry its ancestry when they order it. That is another architecture |
| A bloom from the entries' claims | It is not zero for a block whose only logging transaction reverts or is void, which stops both indexers. And the first receipt of a block would still wait for its end |
| All ones, and a log from each opening transaction | It meets all four. But every range, filter and subscription without an address gets ten logs a second that no contract emitted. That is a wrong answer to every reader, in place of one to those who test blooms |
| An exact bloom in the JSON, outside the hash | go-ethereum's client gets another hash than the next block's parent, and sees a reorganisation at every block |
| One value for Go's decoder and another for JavaScript's, under two spellings of the field | It was built: see below. Outside Go, a block without logs then has the wrong hash |
| No bloom at all, so that its readers fail loudly | go-ethereum's client refuses a header without one |

The first, second and sixth were reasoned, and not built. [The earlier page](filters.md#the-headers-bloom) has what the tools did with all ones.

## An attempt that failed: two blooms
A tester of this argument saw that demands 2 and 3 come from different readers, and built the fifth way. [The patch](patches/two-blooms.patch) applies to `6130900`, and leaves out generated and golden files.

The header that is hashed has all ones, which is true of any block. A block with logs shows just that. A block without shows a zero `logsBloom`, for Ponder and Subsquid, and after it
all ones as `logsbloom`. Go's decoder ignores case and keeps the last value, so go-ethereum's client gets the header that was hashed. One bit of a settlement says whether its entry has logs, so a block waits for nothing new.

| Checked on real processes | Result |
|---|---|
| No bloom denies a log, in blocks, new heads and simulated blocks | Passed |
| `TestIndexers`: go-ethereum's client, Ponder and Subsquid, from history, live, and with a group paused | Passed, with 10,407 events. Ponder's warning was gone |
| The hash of the header as JavaScript reads it, encoded with viem | Right in all 189 blocks with logs, and **wrong in all 14 without** |
| The same from Foundry's `cast block --raw` | Right in the block with logs that was tried, and **wrong in both without** |

So it would break another promise, that a block's hash is its header's, for every reader outside Go, and on most blocks of a quiet network. A new head would also differ from the same block
when that is asked for. That trades one wrong answer for another, and it was not kept.

It does make the argument tighter. Whoever computes hashes in JavaScript reads the very field that Ponder and Subsquid read, so no spelling can part demands 2 and 3. Subsquid has a switch for its check. Ponder has none.
If it drops its check, all ones is the fix: the few lines of the patch in `entry/block.go`, `verify/blocks.go` and `newHeader`.

## Two more that failed: all ones, and an exact bloom
A developer of the gateway doubted the argument, built the two simplest ways again, and ran `TestIndexers` on each. For all ones, the load was stopped for 12 s, so that some blocks had no log.

| Bloom | go-ethereum's client | Subsquid | Ponder |
|---|---|---|---|
| All ones, in the hash | Went on | Went on. Its test asks for receipts, and its check is only for those who ask for logs alone | Read the old blocks. At the first new one without a log it said "Inconsistent RPC response data", and **had not caught up two minutes after events came again** |
| Exact, in the JSON only | **Stopped** at block 13: it did not find the block by the hash that it had computed | Not reached | Not reached |

So Ponder stands in the way of all ones, and its newest release, 0.17.7, has the same check. It asks for a new block's logs whenever the bloom may match its filters, which every true "perhaps" does.

## Tests
`TestAHeadersBloomNeverDeniesALog`, in `internal/gateway`, is expected to fail.

## Cost
None: nothing changed. A receipt's bloom is exact, and [Differences](../docs/differences.md) begins with the warning.

## Review
A second developer went through the four demands, and looked for ways to decide a block's one bit, whether it has a log, sooner than its end. These were reasoned, and not built.

- **Let each entry claim whether it logs,** and be void otherwise. A block with no such claim is then known to be zero, and one is known to have a log once any entry has logged. But a receipt without logs, and every later hash,
  still waits for a block whose claiming entries are all unsettled. One heavy entry would hold up the network, as in the first way.
- **Give logging entries blocks of their own, and begin each with one that is certain to log.** The sequencers don't run entries, so they would have to trust a prediction, and one wrong prediction makes a block that stops Ponder for good.
  A busy contract's entries are never certain when they are ordered.
- **Leave a block's bloom all ones, and show Ponder a log only if it asks by hash without a filter.** That is an invented log, and other readers ask the same way.

So the argument stands while Ponder keeps its check.

## The fix: all ones, and a log in each opening transaction
The sections above describe rules 1, whose blocks keep their zero bloom for ever. Rules 2 take the third way of the table.

That way was turned down because its logs were "a wrong answer to every reader". They are no wrong answer if a contract really emits them, and if every reader sees the same logs.
A zero bloom loses events without an error, and an extra log costs a reader without a filter one line to skip.

| Way | Why or why not |
|---|---|
| All ones alone | Ponder 0.18 has dropped its check. But Ponder 0.16 has it, and Subsquid 1.27 too if it is asked for logs alone |
| A header that is sealed after its block's outcomes | Exact, but a receipt could no longer name its block's hash, and `BLOCKHASH` would wait for seals. Reasoned, not built |
| A genesis contract, called by a real entry in each block | An upgraded network has no such contract, and every unfiltered query would wait for its group |
| **A contract that the rules define** | Chosen. Nothing is stored, ordered or run for it |

- **The emitter, at `0x…b10c`, has real code,** which `eth_getCode` and the `EXTCODE` opcodes give in blocks of rules 2. It logs only if the system's address calls it, and reverts otherwise. So no entry ever has its log, and no host's index needs it.
- **The opening's receipt has its true gas,** about 22,250, so that a fork which replays the transaction gets the same. Its trace is a real run, on an empty state.
- **The opening's nonce is 0, and its block is in its input.** A block's number passes 2³¹−1, which is Ponder's limit for a nonce, in under seven years.
- **A block's rules are read off its ancestry.** Every entry, head and stored block has one, so no other field can disagree with the header.
- **A range of opening logs costs one round trip for 257 blocks.** An ancestry gives their hashes and times. Only their positions were lacking, so `Block` also lists where each block begins.
  In a range of rules 1 the gateway bisects for the switch. 4,001 logs, nearly all from history, took 0.2 s with the client's parsing.
- **A range with a position at either end has no opening logs.** Any number of empty blocks can follow one position, so the same range would give more logs each time, and a reader that pages by position would get some twice.
- **A subscription's round fetches the opening logs itself,** and only if somebody wants them. A subscriber may come between that decision and the round's plan, and would miss them. The round is then repeated.

### What it costs users
A query without an address or a topic gets ten more logs a second, so over more than 50,000 blocks, or 83 minutes, it must be split even on an idle network. A tool that tests blooms can skip no block.

### Tried
| Tool, on its defaults | Result |
|---|---|
| Ponder 0.16.10, and Subsquid 1.27.3 with logs alone | `TestIndexersFollowAQuietChain`. `TestIndexers` no longer excuses Ponder's warning about the bloom |
| Ponder 0.18.9, on a network that was upgraded from rules 1 | 1,699 of 1,699 events in 4,000 mostly empty blocks, without a warning |
| Envio 2.32.12, on the same network | 1,699 events with 1,699 IDs |
| `cast run` of an opening transaction | 22,254 gas and the same log as its receipt |

`TestEveryReaderGetsTheOpeningLogs` compares ranges, blocks by hash, a filter and a subscription with the receipts. `TestPlainGoEthereumGivesTheOpeningItsReceipt` replays an opening as a fork does.
The judge of `lab/promises` demands the opening logs of every query, filter and subscription that selects them.

### Review of the fix
All of this was on real processes, on networks that the release began.

| Tried | Result |
|---|---|
| Five queries, each by a filter that was polled at two gateways, and by subscriptions that came and went at random: 347 readers in all. The chain was busy and idle in turn. Gateways and sequencers were killed, and a group and a gateway paused | 24,736 logs arrived as the receipts have them, with none skipped or repeated |
| 400 random ranges of up to 700 blocks, across the switch, an epoch's end, a recovery, and history | Each equalled the receipts |
| Ranges in, beside and across two deleted segments of history, one of them without any entry | An error that names the block, or the whole answer |
| The opening transaction under both rules, with all five tracers, alone and in its block | The same trace both ways, with its receipt's gas |
| 240 transactions that call the emitter in all four ways, with and without value, read its code and balance, or destroy themselves in its favour | `weft verify` found no mismatch |
| `TestIndexersFollowAQuietChain` | Passed |

The changed tests are as strict as before. But no test failed without the repetition of a round that a subscriber has joined, since the random test's subscribers always have the newest head. `TestASubscriberThatJoinsARoundGetsItsOpeningLogs` now does.

**Bug 337: the emitter hid a contract of the genesis.** Its address was `0xb10c`, which an operator could well have chosen. On a network of the release with a contract there, the upgrade made its calls revert,
`eth_getCode` of old blocks gave nothing, and `eth_getLogs` denied its old log. To refuse such a genesis would have kept that network from opening. So the address now begins with 18 bytes of a hash, and only a genesis with code at that address is refused.
The same network then kept its contract, code and logs. A balance at the emitter's address is an ordinary balance that nobody can spend.
