# Bug 530: a sender's bound was a distance between nonces

## How it showed
A tester of clients paused a group, and sent 13,000 nonces of one account, the highest first. The gateway kept 10,985, not 8,192, refused 20 other accounts of that client, and ran none of the 13,000.
And a sender that resent its nonce 0, long after it had run, was told that too many were waiting when it sent nonce 8,300.

## Cause
A transaction was beyond the bound if its nonce was 8,192 past the sender's lowest at the gateway. That was asked once, so lower nonces that came later changed nothing. [Bug 522](bug-522-a-sender-passed-its-bound.md) was another hole in it.

## Fix
The bound counts the sender's transactions with lower nonces. Each that is given room displaces the sender's furthest, if that is now beyond the bound.

## Tests and cost
`TestASendersBoundHoldsThoughItsFurthestNoncesComeFirst` and `TestASendersBoundCountsTransactionsAndNotTheNoncesBetweenThem`, in `gateway/txpool`, fail without the fix.
The tester's scripts now show 8,192 kept and run in each of three orders, with all 20 others, and no false refusal. It costs a few binary searches for each transaction that waits for over a second.
