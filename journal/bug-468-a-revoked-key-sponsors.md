# Bug 468: `weft_sponsor` was saved after its key's revocation

**Fixed.** A tester of teams found it.

## How it showed
A call of `weft_sponsor` waited for its contract to be deployed. Its key was revoked meanwhile, and the call succeeded over a second after `weft team revoke` had.

## Cause
The request named the team, and not the key.

## Fix
It names the key, and rules 3 refuse it if the team no longer has that, as they refuse a transaction. That costs a few bytes.

`TestASponsorshipThatArrivesAfterItsKeysRevocationIsRefused` fails without the fix.
