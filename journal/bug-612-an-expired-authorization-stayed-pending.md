# Bug 612: an expired authorization left a wallet's `pending` nonce too high

**Fixed.** Two models found it on real processes: one that tested a transaction's path, and one that tested execution.

## How it showed
A sponsor sent a wallet's authorization (EIP-7702) with a deadline. The first attempt was void, and the retry expired, so the authorization rightly had no effect.
The wallet's `latest` nonce was then 0, and its `pending` nonce 1, also after pruning and restarts. Libraries sign with `pending`, so each send got "nonce too high", and a second authorization was skipped without a word.
It needs no fault: 5 and 8 of 96 such transactions with short deadlines met it.

## Cause
A relay keeps, for each account, the highest nonce that any attempt has tried, and gateways gave that as `pending`. It never falls, and pruning and a recovery's seed store it.
That was right until deadlines came: every saved nonce was used in the end. A void attempt still keeps its sender's nonce, but lets go of its authorities'.

## Options
| Option | |
|---|---|
| Count only the sender's own nonce in the relay's index | It mends no stored count. The index, the pruned counts and the seeds would each need a repair, and a pruned count does not say where it came from |
| Always ask the sequencers | Right, but it adds a question to the leader before most libraries' every send |
| **Take the relay's count as a bound, and ask the sequencers only if it is above what has run** | Chosen. Nothing stored changes, so the counts that the fourth release left are harmless, and that release can still read all |

The sequencers count exactly the nonces that saved transactions hold. An authorization that is not settled counts once its verdict is known, as before.

## Cost
One more round trip to the leader, for an account that has a void attempt, has sent during the question, or has such a stale count.
While an attempt is void, its authorizations no longer count as pending. go-ethereum does not count those of waiting transactions either, and until the retry the wallet is free to use that nonce.

## Test
`TestThePendingNonceCountsNoAuthorizationThatHasExpired`, in `internal/ops/roles`. It has another's and the sender's own authorization, and a void attempt of the wallet that must still count. Before the fix it got 2 in place of 0 and 1.
