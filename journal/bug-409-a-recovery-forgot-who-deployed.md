# Bug 409: a recovery forgot which contracts a team had deployed

## How it showed
A tester of backups deployed a contract with a team's key after the last backup, and recovered from a relay. `weft_sponsor` then said that the contract "is not among the last 256" that the team had deployed.

## Cause
The recovery counted the entries since the saved teams only for the totals. History's records don't name the contracts that an entry created.

## Fix
The recount runs each entry again that may have created a contract, and fills the team's lists by the sequencers' own function. It begins from the lists of the export that it takes the accounts from, so lost deployments are forgotten.

History does not say whether a client had a key. A team pays for a creation only if so. But it also pays for keyless calls of a factory that it sponsors, and after a recovery it may sponsor what those created.
Such a sponsorship is tentative, and stops nobody. To tell exactly would take a new field in every entry, and do nothing for old ones.

## Test
`TestATeamCanSponsorWhatItDeployedJustBeforeARecovery`, on real processes, fails without the fix. The tester's case passes.

## Still open
The fix does not cover what strangers create with a sponsored factory. `TestARecoveryGivesATeamNoContractThatAStrangerMadeWithItsFactory` shows that, and is expected to fail.
