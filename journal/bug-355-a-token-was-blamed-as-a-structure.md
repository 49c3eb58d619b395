# Bug 355: one void sent all transfers of the stablecoin through the lane

## How it showed
Like runs of `market` at 16,000 tx/s sent either 38 to 40% of their transactions through the lane, or 62 to 63%. We first credited [the new rule for heat](hot-keys.md), which the lower two happened to have.
But the model gave that rule no such gain, and the gap was the stablecoin's share of the traffic. `peak` at 3,000 tx/s with `--rtt 20ms` has as many transactions in flight as a far busier network.
There we printed every blame. One named the stablecoin, and all 12,842 of its transfers went through the lane. No answer was wrong.

## Cause
A chain's first void blamed a whole contract, for two minutes, if [several of its slots](structures.md) had been written from outside the lane. On a busy network two balances of a popular token often have been, whatever caused the void.

## Fix
- The finisher tests the suspicion. It runs the entry on that contract's real inputs and the others' predicted inputs, and blames the contract only if that run is void too. That is at most four runs for each first void. A heavy entry is not run, and blames no whole contract.
- Mistakes remain possible, as when a payment finds funds that it was predicted to lack. In sixty million transactions every rare thing happens. So one blame now diverts at most 10,000 of a gateway's transactions that have no hot key of their own.

## What is left
Afterwards two of six runs of `market` at 18,000 tx/s still sent 60 and 64% through the lane. They were measured over 4 s, which is about what two gateways' bounds last there, so they do not show whether the bound works.
Mistaken blames seem to be still common. Those runs did not print them. The lane's own rule, `structureOf`, makes no such test.

A reviewer printed every blame in one run each of `market` at 2,000 tx/s and `peak` at 2,500. Judging by the calls' selectors and slots, `structureOf` named no plain token. It did name Safes, whose nonce changes the signer that they look up.
The finisher's test passed once for two changed amounts in a V2 swap, which may have been a token's balances. Such a mix of real and predicted inputs may be a state that never existed. Neither rule was changed.

## Cost
A real structure whose quiet calls number over 10,000 in two minutes at one gateway has to be blamed again. By reasoning, that is one cascade of 20 to 100 voids for each 10,000 such calls.

## Tests
`finish.TestAVoidBlamesNoWholeContractThatOnlyStoodBy` and `cache.TestOneBlameOfAContractDivertsOnlySoManyTransactions`.
