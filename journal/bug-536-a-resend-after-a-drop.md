# Bug 536: a resend of a transaction whose block was dropped got "unknown" for ever

## How it showed
After `weft history drop`, a resend of an old transaction was told that it "may or may not execute: send the same bytes again".

## Cause
Its nonce is used, so the gateway looks for its hash. Any failure of that search was "unknown". History gave the same error for a dropped transaction as for one in a gap that may yet be filled.

## Fix
History now says that a hash's block is gone for good, if the operator has given it up, with or without its index. If the leader has also said that the nonce has ended, both methods give error 8: the nonce is used, so the transaction has run or never will.
While history is only away, or has a gap that nobody has given up, the answer stays "unknown". A rival of a dropped transaction still gets "nonce too low", as long as the indexes are kept.

| Other answer | Why not |
|---|---|
| "nonce too low", as go-ethereum gives | Here those words promise that another transaction took the nonce, so a client may sign again and pay twice |
| "already known" | It says to fetch the receipt, which is gone. And an index keeps only a part of each hash, so it can't prove that this transaction ran |

## Tests
`TestAResendOfWhatHistoryHasDroppedIsToldSo`, in `gateway/txpool`; `TestBlocksAreGoneForGoodOnlyIfTheOperatorHasGivenThemUp`, in `history/catalog`; and `TestANetworkIsRecoveredAfterTheCommandHasDroppedHistory`, which resends after a real drop.
