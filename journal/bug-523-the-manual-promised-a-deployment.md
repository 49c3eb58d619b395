# Bug 523: the manual promised a deployment that the anonymous quota forbids

## How it showed
Two testers of clients used up a tentative sponsor's gas. Its wallets went on at the cost of `anonymous`, but one that deployed was refused, though the sponsor may deploy. The manual said: "Its wallets may deploy if either team may."

## Cause
That sentence holds only while the sponsor pays. Afterwards it contradicts another promise, that `anonymous` deploys nothing unless the operator allows it. The second release keeps the latter on purpose, and has a test which demands the refusal.

## What was done
Only the manual changed, so **this promise is weaker than it read.** No release has kept the sentence, so no program that worked has stopped.
Both promises can't be kept. With the first, any team could use up its own quota, and then deploy through its factory at the cost of all wallets without a key.

## Test
`TestALaneGetsTheAnonymousQuotasLeaveInPlaceOfATentativeSponsors` shows the refusal, and `TestATentativeSponsorBarsNoDeploymentThatTheAnonymousTeamMayMake` what holds while the sponsor pays. Both are in `gateway/quota`.
