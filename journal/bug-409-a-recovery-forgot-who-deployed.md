# Bug 409: a recovery forgot which contracts a team had deployed

## How it showed
A tester of backups deployed a contract with a team's key after the last backup, and recovered from a relay. `weft_sponsor` then said that the contract "is not among the last 256" that the team had deployed.

## Cause
The recovery counted the entries since the saved teams only for the totals. History's records don't name the contracts that an entry created.

## Fix
The recount runs each entry again that may have created a contract, and fills the team's lists by the sequencers' own function. It begins from the lists of the export that it takes the accounts from, so lost deployments are forgotten.

History does not say whether a client had a key. A team pays for a creation only if so. But it also pays for keyless calls of a factory that it sponsors.

## Test
`TestATeamCanSponsorWhatItDeployedJustBeforeARecovery`, on real processes, fails without the fix. The tester's case passes.

## What strangers create with a sponsored factory
The recount now leaves out what a call has created if its team sponsors the called contract, or has been changed since the saved teams, and so may have. `TestARecoveryGivesATeamNoContractThatAStrangerMadeWithItsFactory` fails without that.

That left out the team's own calls of such a factory too. The two calls gave the same entry, and an entry had no spare bit: up to 50,000 teams fill its 16 bits of `Payer`.

## The entry says it
A packed entry has a byte of flags with room to spare. So from rules 4 on, `Entry.HasKey` says whether the client showed a key, as of the first attempt. It costs nothing there, and one byte in history's record of such an entry.
The recount goes by it. The guess above remains only for entries of older rules, which a recovery meets only if its backup is from before the upgrade.

`TestARecoveryTellsATeamsOwnCreationsFromThoseThatItHasSponsored` and, on real processes, `TestARecoveryLeavesATeamWhatItMadeWithAFactoryThatItSponsors` cover it.
