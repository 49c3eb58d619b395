# Bugs 682 and 683: reads waited with a transaction's claims, and calls with deep stacks

**Found** by a model that flooded each method that runs code with its costliest input, after [bug 623](bug-623-estimates-held-memory.md).
One client sent 3,000 calls on a WebSocket and four batches, for 6 to 10 s, to a new gateway. The live heap and the stacks were read after a forced collection each second.
The cores were crowded, so few calls ended, and each case ran once. The figures show what grows, and not how far it would go.

| Calls | Live heap, MiB | Stacks | |
|---|---|---|---|
| Traces of a saved transaction with 8,000 claims | 525 | 60 | 381 were claims: **682** |
| Traces of a call that calls itself 500 deep | 75 | 445 | **683** |
| Lists of an address with 44,000 logs; `ots_getTransactionError` of 2.5 MB | 798; 652 | 64; 28 | Counted once, but encoded in three copies, all at the same time |
| `prestateTracer` on 19,000 accounts; estimates that revert with 2.5 MB | 343; 321 | 103; 59 | Counted, and at the client's share |
| The other 16 cases: calls, access lists, simulations, every other tracer, blocks, `trace_filter` | up to 350 | up to 233 | The largest are [bug 680](bug-680-a-call-waited-with-its-logs.md)'s and 683's |

**682.** Whatever finds a transaction by its hash gets its entry, and then waits for its outcome: at the client's turn, or for a group that is down. It kept the entry's claims meanwhile, a megabyte or two, and counted nothing. So did plain receipts, and `weft_status`.
Only `weft_getAttempts` needs claims, and now counts them all before it waits. The others drop them, and count the signed bytes against the client's share. To count the claims in the reply would have failed batches of receipts that work today.

**683.** Nested calls grow a goroutine's stack to about a megabyte, and the collector only halves it each time. Each run now has a goroutine of its own. A pool of them would save growing each new stack, but has to be stopped, and was not built.

**The lists.** At first each method was given a turn to be encoded. That missed `ots_getBlockTransactions`, and the flood reached 1,432 MiB. Now the server itself has any reply of over 1 MiB wait for one of four turns, two for each client. That flood then held 311 MiB.

After the fixes the saved traces held 275 MiB, which is the client's share, and the deep calls had 56 MiB of stacks.

**Cost.** A goroutine for each run of a call. At 10,000 calls a second [it does not show](first-fixes-of-version-5.md).

**Not mended.** A script whose run waits for state counts as 80 MiB, but its process may have 256 MiB, for up to 5 s. About five can wait at once.

**Tests.** `go test ./internal/gateway/{ethapi,dryrun,jsonrpc} -run 'KeepsNoClaims|NoDeepStack|TakeTurnsToBeEncoded'`. Without the fixes 60 reads hold 55 MB, and each call 150 KB of stack after a collection.
