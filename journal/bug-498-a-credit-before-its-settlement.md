# Bug 498: a wallet got no share back for its own clearing, if its gateway died

## How it showed
A tester of quotas killed a gateway while a wallet's clearing was saved and not settled. The team's account was exact. But the wallet, which held nothing, was refused from then on for having had its share.

## Cause
A host's credit goes to the addresses that are known to have cleared state, and the settlement is what names the address. With the gateway dead, the credit came first, and found nobody.

## Fix
Under rules 3 the sequencers keep the last 4,096 credits that no address has claimed, with the positions that each covers. A late settlement takes its part of the one that covers it.
To believe a late settlement's clearing outright was not built: the state may have been another team's.

## Test
`TestAnAddressGetsACreditThatCameBeforeItsSettlement`, in `sequencer/order`, fails without the fix.

## Cost
Up to about 100 KB in a snapshot. A recovery still knows no addresses, so one that cleared state after the backup keeps its old count, as in [bug 466](bug-466-a-share-is-not-given-back.md).
