# Bug 125: an empty history node said that history was lost, while the others had it

## How it showed

The check of the promises found it, in the scenario `lone-history`. One of three nodes got an empty disk while the others were paused. Clients got "pruned history unavailable", which means for good,
and were told to try a later block. The operator was told to give the blocks up. No data was lost.

## Cause

The node sealed the log from where the relays begin, as it must, or the log would fill. That left a gap, and it took every gap for a loss.

## Fix

What a store lacks counts as lost only once every other node has made a claim, and none of their last claims has it (`mayGive`, in `history/claim.go`). Until then the node answers that it is not ready,
so clients get "history is unavailable for now", with no advice to skip blocks. The operator is told which node it waits for.

## Tests

`TestANodeThatAwaitsACopyDoesNotCallHistoryLost` fails without the fix. The scenario passes.

## Cost

Such a read takes 5 s to fail. If the other node is lost for good, the answer stays the same until that node is removed.

## Review

By reading only: the fix changes nothing but an error's code and text, and no claim on which others prune. No loss or wrong answer was found.
While a node awaited a copy, blocks that were dropped on purpose were also called "unavailable for now". They no longer are, once it has the first kept segment: `TestDroppedBlocksAreGoneForGoodAlsoWhileACopyIsAwaited`.
