# Bug 518: a key that fills its team's quota starves the team's wallets

**Open.** A tester of clients saw it.

## How it showed
On the scripted meters, a team's key sent more than its quota of gas for a minute. None of 582 sponsored wallets' calls got in, though each came from a new address.

## Cause
Both need room in one bucket, and the key takes it the moment that there is any. Only IP addresses must leave some.

## What was considered
Neither was built. If keys had to leave room, or wallets got extra room, a crowd of wallets could starve the key instead.
Equal parts need the keys' debt apart from that of small addresses. The sequencers keep both in `GasDebt.Rest`, so that changes their rules.

`TestAGreedyKeyLeavesItsTeamsWalletsSomeGas`, in `gateway/quota`, is expected to fail.
