# Bug 146: the first to deploy a shared contract could stop its wallets

## How it showed

A reviewer of quotas saw it, and docs/review.md listed it. The developer of the pool reproduced it. A team calls a public factory before a contract's own developers do, becomes the sponsor, and uses its quota up. Wallets that call the contract were then refused.

## Cause

Any sponsor had the power to stop a contract's wallets, and to have created the contract was taken as proof of owning it. But a developer who deploys through a public factory, or sends a published deployment, makes the same calls as a stranger who gets there first.

## Fix

No rule can tell those two apart, so both may still sponsor, and neither gets that power.

A gateway reports a contract as *indirect* unless it is the very one that a creation transaction makes, and that was signed for this chain (`isIndirect`, in `gateway/quota`). A team's own sponsorship of an indirect contract is *tentative*.
The team pays while its quota admits a transaction. What it refuses is put to the quota of `anonymous` (`choose`). So **a wallet that would be admitted without a sponsor is admitted with a tentative one.**
The lane's bounds come from the quota that admitted the transaction, so nobody deploys at the cost of `anonymous` by a sponsor's leave.

`weft team sponsor` confirms a sponsorship, which is then like any other.

A tentative sponsor with a small quota still lowers how much signed gas one address may have under way, to 2²³ at worst. Further transactions wait, and are not refused. The contract's developers need the operator if they want to sponsor it themselves.
And whoever is given a creation that was signed for this chain, and sends it first, counts as its deployer: see [bug 69](bug-69-sponsor-of-anothers-contract.md).

## Tests

`TestTheFirstToCallAFactoryCannotStopItsContractsWallets`, in `ops/teamadmin`, has real nodes, and fails without the fix. In `gateway/quota`: `TestOnlyAContractsOwnDeployerCanStopItsWallets` and `TestALaneGetsTheAnonymousQuotasLeaveInPlaceOfATentativeSponsors`.

## Cost

- The wallets of a factory's contract spill onto the quota of `anonymous` when their sponsor's runs out, each address within its share, until the operator confirms the sponsorship.
- Protocol and format: one more list in a team's settings, in a gateway's report, and in the teams' part of a sequencer's snapshot and of a backup. Older ones are still read, but an older binary can't read the new. Sponsorships and contracts from before count as direct.

## What else was considered

- **Only contracts that a team's transaction creates directly.** Every deployment by `CREATE2` would need the operator.
- **To fall back on `anonymous` for every sponsor.** The operator could then not keep a popular dapp's users off the quota of all other wallets. Now one command does. [The page on wallets](wallets.md) has the first choice.

## Review
A tester had a rival sponsor a factory's contract, on real processes, and then gave it no gas, one unit a second, no state, and no right to deploy. A wallet's calls ran each time, also with a gas limit of 16 million.
So they did after the rival had asked to sponsor it again, after a restart of each sequencer and the gateway, and after a recovery from a backup. Once the operator had confirmed it, the wallet was refused.
The test in `ops/teamadmin` fails without the fix. The lane's bounds, and creations that were signed for no chain, were only read.
