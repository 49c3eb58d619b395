# Bug 280: long revert reasons made a block's receipts too large for good

## How it showed
A developer followed a reviewer's suspicion, and showed it on real processes with a small `replyBytes`: a block with one long reason had no receipts, only "response too large" (H3).
It is a cheaper way to [bug 91](bug-91-a-block-that-fits-in-no-reply.md). A reason of 100 kB costs about 50,000 gas, so by reckoning 17 million gas fills the default 64 MiB, in one block or in a few that Subsquid asks for together.

## Cause
Each receipt of a revert has `revertReason`, with all that the call returned. Ethereum's receipts have no such field, so it stopped tools that never read it.

## Fix
In `eth_getBlockReceipts`, reasons of over 1 KiB have two thirds of `replyBytes`, for all the calls of a request together. If a block's do not fit, all of those are left out, and each such receipt has `omittedRevertReasonBytes` instead.
`eth_getTransactionReceipt` still has every reason whole. What is left out is not kept in memory, and its client is charged for fetching it.

## Tests
`TestLongRevertReasonsLeaveABlockItsReceipts`, in `lab/cases/reads`, fails without the fix. It asks for single blocks, and for five in a batch.

## Cost
A reply whose long reasons take between two thirds of `replyBytes` and all of it used to have them, and now names their lengths. In a batch, which blocks lose them may differ from one try to the next. No format or message between nodes changed.

## Review
A tester sent 400 transactions at once, with the default limits: 280 reverts with 300 kB, 40 each with 1,024 and 1,025 bytes, and 40 that logged and returned 300 kB. Without the fix, two blocks of three had no receipts.
With it all seven blocks had them, singly and in one batch. Each receipt was that of `eth_getTransactionReceipt`, but for a reason whose length it gave rightly. No log was lost, and no reason of 1,024 bytes. The new test passed three times.
