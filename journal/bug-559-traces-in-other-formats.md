# Bug 559: `trace_` and `ots_` were go-ethereum's tracers under other names

**Fixed** before any release had it.

## How it showed
A review tried what others had reported of other nodes.

- A reverted creation had a result without an address. alloy, which Foundry uses, then can't decode the whole reply.
- A transaction of 91,505 gas made 150 calls with 64 KiB each. From then on `trace_block` of its block failed, and so did a `trace_filter` for one small frame, and `ots_getInternalOperations`.
- Calls of precompiles were listed, so later `traceAddress`es differed from Erigon's. Otterscan's format gave a failed creation the address zero.

The comparison with anvil had passed, since it had no reverted creation, and anvil lists precompiles too.

## Cause
Both took the finished text of `flatCallTracer` or `callTracer`. Those hold every call until the run ends, so they need a limit, and they have their own forms.

## Options
Both formats list a frame before its children, with its output, which is known only after theirs.

| Option | |
|---|---|
| Windows of bytes, as for `callTracer` | That format can put a call's output last. Here a first run would have to keep every frame's ending, for as long as the client reads |
| Give a large transaction an error in place of its frames | The format has no place for one, and an indexer would take the block for whole |
| **Windows of frames** | A run keeps the wanted frames from some number on, and drops the last ones when an output no longer fits. The next run begins there. Gas keeps one frame to a few megabytes |

The filter is asked when a frame begins, before its input is copied. Frames that `after` skips, and those of the two small methods of `ots_`, are kept without data.
A stream holds only a cursor and a frame's number. The same code makes a whole reply.

There is no limit on one transaction's trace. Gas allows one of 200 GB, which no stream finishes in its ten minutes. `trace_filter` still gives any of its frames, and all those of the block's other transactions.

The first frame's gas is now without the intrinsic gas, as in Parity's format, so the comparison with anvil no longer leaves it out. Erigon and Parity were not run: their forms are as the review read them.

## Times
Medians in ms of 3 to 9 calls, over HTTP to a dev network on four cores of a busy machine. The two builds ran once each, so only large differences count.

| Transaction | Method | Before | After |
|---|---|---|---|
| 4 frames | Each of the five | 1.8 to 3.8 | 1.4 to 2.8 |
| 20,001 frames, 9.8 MB | `trace_transaction` | 365 | 117 |
| | `trace_block` | 380 | 99 |
| | `ots_traceTransaction` | 257 | 198 |
| | `ots_getInternalOperations` | 213 | 127 |
| | `trace_filter`, for one frame | 207 | 54 |
| 401 frames, 80 MB | `trace_transaction`, `ots_traceTransaction` | An error | 550, 554 |
| | `trace_block` | An error | 871 |
| | `ots_getInternalOperations`, and `trace_filter` for one frame | An error | 4, 3 |
| 500 of 6 frames | `trace_filter`, by blocks and by the index | 118, 119 | 74, 92 |

The 80 MB first took 958 to 1,289 ms. The attempt at a whole reply encoded 48 MiB, and charged the client for them, before the stream began again. It now ends as soon as a run's frames do not fit.

## Tests
`TestParitysFramesAreWholeAndAgreeWithGoEthereums` takes 300 random runs in windows of random sizes, and decodes each frame into types that need every field, as alloy's do.
`TestOneLargeTraceHidesNoFrameOfItsBlock` and `TestFramesAreThoseOfTheirFormats` ask a network.
