# Bug 502: code was asked of only the first relay

## How it showed
A tester read it in the code, and a test then showed it. A contract's group and the first relay were both down. A gateway or lane that lacked the contract's code never got it, though the other relays had it.
So a transaction that only ran that code waited for a group whose state it did not touch.

## Cause
The question went to the group's hosts and to one relay, whatever that relay's health.

## Fix
It goes to up to 32 relays, each in its turn, as a question for old code already did (`relaysForCode`, in `platform/peers/code.go`).

## Test
`TestCodeComesFromAnotherRelayWhileItsGroupAndTheFirstAreDown` fails without the fix. It was not tried on real processes.

## Cost
While a group is down, each question for code that was never called goes to every relay in vain.
