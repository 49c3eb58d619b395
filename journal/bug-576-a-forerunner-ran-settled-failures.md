# Bug 576: a forerunner ran settled failures, and fell five seconds behind

**Fixed.** It cost time, and no wrong answer.

## How it showed
`weft-lab sim --trace --seed 4514` at `6679d5ed`: a sound forerunner skipped eight entries. We guessed at a writer that was older than the 5 s for which a forerunner keeps its runs. It was not: every writer was in the window.

## Cause
One sender made a thousand deployments that reverted, each following the one before. A lane runs such a chain side by side, on its predictions. A forerunner runs it link by link, here at about 130 links a second.

1. A forerunner that lags should catch up by leaving out what is settled. But a settlement has no code, so it ran every entry that *claimed* to write any. It fell further behind, and no check saw that, since no entry was ready and waiting.
2. After 5 s it forgot an entry that still waited, and ended it with no effects, although its settlement was at hand. Its reader was then skipped.

## Fix
- A failed call without authorizations leaves all code as it was. Once it is settled, it needs only its inputs, and no run.
- An entry that is forgotten gives what its settlement tells.

We first ended any settled entry after 250 ms. That made the seed skip 224 entries, since each link also read a key of code from the one before.

A chain of deployments that succeed is still run link by link, since its readers may need the code. If that is too much for one core, its own entries get their second runs from other nodes.

## Tests
`TestSettledFailuresThatClaimCodeAreNotRun` and `TestAnEntryThatIsForgottenBeforeItsTurnGivesWhatItsSettlementTells`, in `internal/forerunner/ahead`. The seed passed with this change alone.
