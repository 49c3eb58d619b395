# Bug 146: the first to deploy a shared contract can stop its wallets

**Open.**

## How it showed

A reviewer of quotas saw it, and docs/review.md listed it. The developer of the pool reproduced it. A team calls a public factory before a contract's own developers do, becomes the sponsor, and uses its quota up. Wallets that call the contract are then refused.
The promise holds as it is worded, since that team did deploy the contract.

## Why no rule on who may sponsor can mend it

A developer who deploys through a public factory, or sends a published deployment, makes the same calls as a stranger who gets there first. Nothing that a node sees tells them apart.

## What was tried

These were worked through, and not built. [The page on wallets](wallets.md) has the first choice.

- **Only contracts that a team's transaction creates directly.** Every deployment by `CREATE2` would need the operator, and a published deployment could still be taken.
- **To fall back on `anonymous` when the sponsor's quota is used up.** That ends the attack. But then any popular dapp that runs out spills its users onto the quota of all other wallets, with no attacker and no way for the operator to stop it.
  Here it takes a team that the operator has admitted, it is seen in `weft team list --json`, and one command ends it.

## Tests

`TestTheFirstToCallAFactoryCannotStopItsContractsWallets`, in `ops/teamadmin`, shows it, and is expected to fail.

## Review
