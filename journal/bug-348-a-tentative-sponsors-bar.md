# Bug 348: a tentative sponsor barred a wallet's deployment

A tentative sponsor must stop no wallet that would pass without it. But the sequencers took [`NoDeploy`](bug-62-a-misled-quota.md) from the payer's quota alone.

Say that the sponsor may not deploy, and `anonymous` may. If the gateway's prediction deploys, `anonymous` becomes the payer, and all is well. If only the lane's run or a retry deploys, the sponsor is still the payer.
The lane was given the leave of `anonymous`, and the transaction then failed with all its gas. The first release ran it. This was found by reading.

The payer now says that its sponsorship is tentative, and such a transaction may deploy if either team may. The sponsor pays for that code, as it pays for any state that its wallets add.
To change the payer when the lane asks for leave would have missed the retries, whose payer is fixed.

`TestATentativeSponsorBarsNoDeploymentThatTheAnonymousTeamMayMake` fails without the fix. It was not tried on real processes.
