# A hang of `forge script`

Once, on a busy machine, `script` in [the test with real clients](../e2e/clients.test.js) hung for 100 s. All 100 sends had been
accepted, and forge's record showed no receipt. 270 more runs on Weft did not hang.

**Our wrong guess** was that it had hung on Weft. Each scenario runs on anvil first, and the failure did not say where it was. But
forge had printed a gas price of 1.172363283 gwei, where on Weft it prints 1 wei, and the test ended 80 ms after forge's own time-out,
which left no time for an earlier run. "No receipt" misled too: forge had saved none in any of the hangs below, even with 95 mined.

**The cause is in anvil 1.7.1.** It reads the sender's nonce, and then adds the transaction to its pool, to wait for the one
before. If that one is mined in between, nothing ends the wait. Timed blocks, our earlier cure, mine only what is ready.

| Eight runs at a time on four cores, for four minutes | Runs | Hung |
|---|---|---|
| anvil as the test had it: `--block-time 0.1 --mixed-mining` | 597 | 34 |
| anvil with `--no-mining`, and one block once all 100 are in the pool | 698 | 0 |

In all 34, the lowest nonce in anvil's queue was the account's next one, while blocks went on. Four printed that same gas price.
On Weft none of 268 runs failed, five at a time on six cores, beside `steady` at 300 tx/s and 217 pauses of single nodes for 50 ms to 2 s.

**We chose** the second row. anvil is only the reference: Weft still gets the 100 at once while it makes blocks, and must give the
same receipts. The other scenarios send one transaction at a time.

A failure now names its chain. After 50 s on one chain, a scenario prints the requests that have no answer, the last 30 answers,
and anvil's pool or the goroutines of each of Weft's nodes.
