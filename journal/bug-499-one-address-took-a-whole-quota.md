# Bug 499: through several gateways, one address took a small quota whole

## How it showed
A tester of quotas had one address store data in a sponsored contract, with 1 MiB of room. Through one gateway it took half. Through four it took 1.5 MB, and other wallets were refused.

## Cause
Each gateway gave it half of what was free in its own copy of the account, for the 0.5 s until the next reading.

## Fix
What an address has added at a gateway, and the accounts do not have yet, may be only a part of what is left of its share: that divided by twice the number of gateways (`isAheadOfAccounts`). The rest waits. One transaction may always go.

## Test
`TestOneAddressGetsOneShareThroughAllGateways`, in `gateway/quota`, takes twice the quota without the fix.

## Cost
Near its share, an address gets two transactions a second that add state through each gateway, and none while an earlier one waits there for a group. It can still pass its share by one transaction for each gateway.

## A regression: a call that waits for a group
A tester of this fix paused a group while an address had a saved call in it. That address could then add no slot in any other group, since it waited for accounts that can't have the call until the group returns.
One transaction may now always go beside charges that are over a second old (`team.lingering`). Those still count against the share at their gateway.
`TestStateThatLingersHoldsUpNoOtherTransactionOfItsAddress` fails without that. In an outage an address can get one more transaction a second ahead of the accounts at each gateway, within its stake.
