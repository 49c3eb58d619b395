# Bug 466: a wallet does not get its share back when others clear its state

**Open.** A tester of teams found it.

## How it showed
A sponsor's own data filled just over half of its quota. A wallet placed orders, and the sponsor's keeper cleared them. After 65 rounds the wallet held nothing, and was refused one slot for having had its share.

## Cause
Hosts know which team paid for a slot, and not which IP address. The sequencers lower an address's count only by what it has cleared itself, and to the team's total.

## What was considered
None of these was built.

- **Share a credit in proportion to the counts.** The wallet's count still grows to the team's total.
- **Give the addresses every credit that none has claimed.** A team that keeps replacing its own state would then wipe every count, and one address could take the whole quota.
- **Store the address with the slot.** That is exact, but puts every wallet's IP address in the log and in history for good.

`TestAnAddressGetsItsShareBackBesideItsSponsorsOwnState` is expected to fail.
